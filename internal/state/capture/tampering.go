package capture

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxRemnantBytes is the most that a truncation may leave of a file and still count as
// discarding it. Some stores leave a few bytes, to tell their own truncation from others.
const maxRemnantBytes = 3

// storedVerb describes a change through a shared mapping.
const storedVerb = "stored through mmap into"

// displacedVerb describes the loss of a name.
const displacedVerb = "removed or renamed"

// The log's entries and their paths may take maxLoggedBytes. All later changes are
// reported as one, under overflowInode, which is never accepted.
const (
	maxLoggedBytes, loggedEntryBytes = 16 << 20, 128
	overflowInode                    = volume.Inode(0)
	overflowVerb                     = "changed too many files to keep track of, among them"
)

// digestSeed is shared, so that the digests of two mounts can be compared.
var digestSeed = maphash.MakeSeed()

// A Tampering is what the app on a following mount has done to one file.
type Tampering struct {
	// Inode identifies the file, whatever it has been called since.
	Inode volume.Inode
	// Path is relative to the mount.
	Path string
	// Verb names the first change by a system call, as in "wrote to". It is empty if there was none.
	Verb string
	// Written is a digest of the bytes that it wrote by system calls, and of their offsets.
	Written uint64
	// Mapped means that the app stored to the file through mmap, even if it changed no byte.
	Mapped bool
	// Stores says where and what it stored.
	Stores Stores
	// Created means that the app made the file. Discarded means that, while starting, it
	// truncated the file to next to nothing before it had read any of it.
	Created, Discarded bool
	// Removed means that the app took the file's last name.
	Removed bool
	// Renamed means that Path may not be the file's name, or not its only one: the app
	// has renamed or linked the file, or has renamed some directory.
	Renamed bool
}

// String describes the change, as in `wrote to "app.db"`.
func (t Tampering) String() string {
	if t.Verb == "" {
		return fmt.Sprintf("%s %q", storedVerb, t.Path)
	}
	return fmt.Sprintf("%s %q", t.Verb, t.Path)
}

// tamperLog records every change that the app on a following mount makes.
type tamperLog struct {
	mu          sync.Mutex
	started     bool                  // Settle has been called
	read        map[volume.Inode]bool // the files that were read before that
	files       map[volume.Inode]*Tampering
	changed     []volume.Inode          // the keys of files that have a change to report, oldest first
	excused     map[volume.Inode]bool   // the files whose mapped pages are not watched
	mayCopy     map[volume.Inode]Stores // the ranges of other files into which words may be copied
	loggedBytes int                     // of all entries ever made

	renamedDirectory bool // the app has renamed one, so any file's path may have changed
}

func newTamperLog() *tamperLog {
	return &tamperLog{
		read: map[volume.Inode]bool{}, files: map[volume.Inode]*Tampering{},
		excused: map[volume.Inode]bool{}, mayCopy: map[volume.Inode]Stores{},
	}
}

// watchesReads reports whether the kernel must get no bytes that it has not asked for.
func (l *tamperLog) watchesReads() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.started
}

// watches reports whether stores through mmap into a file matter.
func (l *tamperLog) watches(node uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.excused[volume.Inode(node)]
}

// expectsStores reports whether the app is known to store into a file that is still watched.
func (l *tamperLog) expectsStores() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.mayCopy) > 0
}

func (l *tamperLog) noteRead(inode volume.Inode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.started {
		l.read[inode] = true
	}
}

// noteRemoved forgets a file that the app made and removed again while it was starting,
// as many do to see whether they can write. No answer can have come from it.
func (l *tamperLog) noteRemoved(inode volume.Inode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t := l.files[inode]; !l.started && t != nil && t.Created {
		delete(l.files, inode)
		l.changed = slices.DeleteFunc(l.changed, func(other volume.Inode) bool { return other == inode })
	}
}

// noteRenamed ends a file's excuse, which was given for its old name.
func (l *tamperLog) noteRenamed(inode volume.Inode) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.excused, inode)
	delete(l.mayCopy, inode)
}

// record returns the entry of a file, which the caller is about to mark as changed. The caller holds the log's lock.
func (fs *fileSystem) record(inode volume.Inode) *Tampering {
	l := fs.tampering
	if l.loggedBytes > maxLoggedBytes {
		if l.files[overflowInode] == nil {
			l.files[overflowInode] = &Tampering{Path: fs.nodes.path(inode), Verb: overflowVerb}
			l.changed = append(l.changed, overflowInode)
		}
		return l.files[overflowInode]
	}
	t := l.files[inode]
	if t == nil {
		t = &Tampering{Inode: inode}
		l.files[inode] = t
	}
	if t.Verb == "" && !t.Mapped {
		t.Path = fs.nodes.path(inode)
		l.loggedBytes += loggedEntryBytes + len(t.Path)
		l.changed = append(l.changed, inode)
	}
	return t
}

// noteTampering records a system call that changes a file, before the call returns.
func (fs *fileSystem) noteTampering(verb string, inode volume.Inode, more ...func(*Tampering)) {
	if !fs.opts.Follow {
		return
	}
	fs.tampering.mu.Lock()
	defer fs.tampering.mu.Unlock()
	t := fs.record(inode)
	if t.Verb == "" {
		t.Verb = verb
	}
	for _, add := range more {
		add(t)
	}
}

func (fs *fileSystem) noteWrite(inode volume.Inode, offset uint64, data []byte) {
	fs.noteTampering("wrote to", inode, func(t *Tampering) { t.Written += digest(offset, data) })
}

// noteCreation takes the target of a symbolic link for its bytes.
func (fs *fileSystem) noteCreation(inode volume.Inode, target string) {
	fs.noteTampering("made", inode, func(t *Tampering) { t.Created, t.Written = true, t.Written+digest(0, []byte(target)) })
}

func digest(offset uint64, data []byte) uint64 {
	return maphash.Comparable(digestSeed, [2]uint64{offset, maphash.Bytes(digestSeed, data)})
}

// noteNameChange records a system call that gave a name to a file or took one from it, and left it with at least one.
func (fs *fileSystem) noteNameChange(verb string, attr volume.Attr) {
	fs.noteTampering(verb, attr.Inode, func(t *Tampering) {
		t.Renamed = true
		if attr.Mode&syscall.S_IFMT == syscall.S_IFDIR {
			fs.tampering.renamedDirectory = true
		}
	})
}

// noteStores records a writeback, which on a following mount only stores through mmap can cause.
func (fs *fileSystem) noteStores(inode volume.Inode, stores Stores) {
	l := fs.tampering
	l.mu.Lock()
	defer l.mu.Unlock()
	if allowed, some := l.mayCopy[inode]; l.excused[inode] || some && allowed.Covers(stores) {
		return
	}
	t := fs.record(inode)
	t.Mapped, t.Stores = true, t.Stores.With(stores)
}

// noteUpdate records a change of attributes. Setting one to what it is already is none. A truncation
// to the same size, as when a lock file is opened, is made none by leaving the file's times alone.
func (fs *fileSystem) noteUpdate(inode volume.Inode, u *volume.Update) {
	before, err := fs.view.GetAttr(inode)
	sets := func(field volume.Field) bool { return err == nil && u.Fields&field != 0 }
	if sets(volume.SetSize) && u.Size == before.Size {
		u.Fields &^= volume.SetMtime | volume.SetCtime
	}
	switch {
	case sets(volume.SetSize) && u.Size != before.Size:
		fs.noteTampering("truncated", inode, func(t *Tampering) {
			unread := !fs.tampering.started && !fs.tampering.read[inode]
			t.Discarded = t.Discarded || unread && u.Size < before.Size && u.Size <= maxRemnantBytes
		})
	case sets(volume.SetMode) && u.Mode != before.Mode&0o7777,
		sets(volume.SetUID) && u.UID != before.UID,
		sets(volume.SetGID) && u.GID != before.GID,
		sets(volume.SetAtime | volume.SetMtime):
		fs.noteTampering("changed the mode, owner or times of", inode)
	}
}

func (fs *fileSystem) describe(inode volume.Inode) string {
	return fmt.Sprintf("%q", fs.nodes.path(inode))
}

// Tamperings lists the files that the app on a following mount has changed, by any means,
// before the call. It leaves out what [Mount.Settle] and the methods below it have accepted.
//
// A store through mmap only dirties a page, so this flushes each file that is open for
// writing, which a file with a writable mapping is even after close. A page stays dirty
// if its bytes are put back. The flush also waits for a write that has reached the cache
// and not yet the server. It costs a system call for each such file that is clean.
func (m *Mount) Tamperings() ([]Tampering, error) {
	if err := m.flushWatched(); err != nil {
		return nil, err
	}
	l := m.fs.tampering
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.list(), nil
}

func (l *tamperLog) list() (changes []Tampering) {
	for _, inode := range l.changed {
		change := *l.files[inode]
		change.Renamed = change.Renamed || l.renamedDirectory
		changes = append(changes, change)
	}
	return changes
}

// flushWatched lets callers share a flush, if it began after they did.
func (m *Mount) flushWatched() error {
	before := m.watchFlushes.Load()
	m.flushMu.Lock()
	defer m.flushMu.Unlock()
	if err := m.fs.err(); err != nil || m.watchFlushes.Load() != before {
		return err
	}
	m.watchFlushes.Add(1)
	m.updateTracked()
	var err error
	if m.flushesLeftToFlusher > 0 && m.fs.tampering.expectsStores() {
		err = m.flushExpectedStores()
	} else {
		err = m.locks.locker.Flush(m.fs.tampering.watches)
	}
	if err != nil {
		m.fs.fail(fmt.Errorf("flush the reader's files: %w", err))
	}
	return m.fs.err()
}

// flushesAfterAdvance is how many flushes may pass before the first read of a new version has made its store.
const flushesAfterAdvance = 3

// flushExpectedStores has the flusher make a flush that will probably wait for the server.
func (m *Mount) flushExpectedStores() error {
	// If this thread was the one polling the network, Go would leave nobody to hear the
	// kernel's request for 10 ms. Yielding wakes another thread, which takes over.
	runtime.Gosched()
	before := m.fs.bytesWritten.Load()
	m.flusherBehind = false
	_, err := m.link.Track(m.tracked)
	if m.flushesLeftToFlusher--; m.fs.bytesWritten.Load() != before {
		m.flushesLeftToFlusher = 0
	}
	return err
}

// Settle ends the app's start-up, and returns what [Mount.Tamperings] would. The changes
// that were made by system calls are accepted, and those through mmap are not.
func (m *Mount) Settle() ([]Tampering, error) {
	if err := m.flushWatched(); err != nil {
		return nil, err
	}
	l := m.fs.tampering
	l.mu.Lock()
	defer l.mu.Unlock()
	changes := l.list()
	l.started, l.read = true, nil
	l.accept(func(_ volume.Inode, t *Tampering) { t.Verb = "" })
	return changes, nil
}

// AcceptStores accepts the stores through mmap that have been reported for a file, and no later ones.
func (m *Mount) AcceptStores(path string) {
	l := m.fs.tampering
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accept(func(_ volume.Inode, t *Tampering) { t.Mapped = t.Mapped && t.Path != path })
}

// Excuse accepts all stores through mmap, past and future, into a file that has been
// reported. It lasts until the file loses its name.
func (m *Mount) Excuse(path string) {
	l := m.fs.tampering
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accept(func(inode volume.Inode, t *Tampering) {
		if t.Path == path {
			t.Mapped, l.excused[inode] = false, true
		}
	})
}

// ExcuseCopies accepts only those stores into a reported file, past and future, that allowed covers.
// It replaces any earlier such excuse, and lasts until the file loses its name.
func (m *Mount) ExcuseCopies(path string, allowed Stores) {
	l := m.fs.tampering
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accept(func(inode volume.Inode, t *Tampering) {
		if t.Path == path && allowed.Covers(t.Stores) {
			t.Mapped, l.mayCopy[inode] = false, allowed
		}
	})
}

// accept lets change clear what is to be reported of each file.
func (l *tamperLog) accept(change func(volume.Inode, *Tampering)) {
	l.changed = slices.DeleteFunc(l.changed, func(inode volume.Inode) bool {
		t := l.files[inode]
		if inode != overflowInode {
			change(inode, t)
		}
		return t.Verb == "" && !t.Mapped
	})
}

// FirstUnrepeated returns the first change by system calls that repeat, which is from another mount, lacks or made with other bytes.
func FirstUnrepeated(changes, repeat []Tampering) (_ Tampering, found bool) {
	type content struct {
		path    string
		written uint64
	}
	repeated := map[content]bool{}
	for _, c := range repeat {
		repeated[content{c.Path, c.Written}] = true
	}
	for _, c := range changes {
		if c.Verb != "" && !repeated[content{c.Path, c.Written}] {
			return c, true
		}
	}
	return Tampering{}, false
}
