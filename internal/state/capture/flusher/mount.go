package flusher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

const notOpen = -1

// mount is the flusher's side of a link.
type mount struct {
	files map[uint64]*file

	mu   sync.Mutex // keeps abort from using root's number after it is closed
	root int
}

// file stays open while the app has it open or the flusher has locks on it.
type file struct {
	fd                int
	tracked, writable bool
	locked            bool
}

func (m *mount) do(r request) ([]locks.Lock, error) {
	switch r.op {
	case opStat:
		return nil, m.stat(r.files)
	case opHold:
		return nil, m.hold(r.locks, r.mode)
	case opPrefetch:
		return nil, m.prefetch(r.files[0].Node, r.spans)
	case opTrack:
		m.track(r.files)
	}
	if err := m.openAll(r.mode); err != nil {
		return nil, err
	}
	held, err := m.listLocks(r.mode)
	if err != nil {
		return nil, err
	}
	return held, m.flush()
}

func (m *mount) file(node uint64) *file {
	if m.files[node] == nil {
		m.files[node] = &file{fd: notOpen}
	}
	return m.files[node]
}

// opened iterates over the files that are open.
func (m *mount) opened(yield func(node uint64, f *file) bool) {
	for node, f := range m.files {
		if f.fd != notOpen && !yield(node, f) {
			return
		}
	}
}

func (m *mount) track(files []File) {
	for _, f := range m.files {
		f.tracked, f.writable = false, false
	}
	for _, wanted := range files {
		f := m.file(wanted.Node)
		f.tracked, f.writable = true, wanted.Writable
	}
	m.closeUnused()
}

func (m *mount) closeUnused() {
	for node, f := range m.files {
		if f.tracked || f.locked {
			continue
		}
		if f.fd != notOpen {
			_ = unix.Close(f.fd) // the server knows of any write that it failed
		}
		delete(m.files, node)
	}
}

// openAll passes over a file that the kernel does not have, yet or any longer:
// it has neither pages nor locks.
func (m *mount) openAll(mode Mode) error {
	flags := unix.O_RDONLY
	if mode == FenceLocks {
		flags = unix.O_RDWR // only so that it may take write locks
	}
	for node, f := range m.files {
		if f.fd != notOpen {
			continue
		}
		switch fd, err := m.open(node, flags); {
		case err == nil:
			f.fd = fd
		case errors.Is(err, unix.ETXTBSY): // a running program, which is no store
		case !errors.Is(err, unix.ESTALE):
			return err
		}
	}
	return nil
}

// open finds a file by its node ID, whatever it is called by now.
func (m *mount) open(node uint64, flags int) (int, error) {
	const fileIDIno64Gen = 0x81 // high word, low word, generation
	var handle [12]byte
	binary.NativeEndian.PutUint32(handle[0:], uint32(node>>32))
	binary.NativeEndian.PutUint32(handle[4:], uint32(node))
	return unix.OpenByHandleAt(m.root, unix.NewFileHandle(fileIDIno64Gen, handle[:]), flags|unix.O_CLOEXEC)
}

// flush uses fsync because nothing else does the whole job: syncfs does not wait
// on FUSE, nor does sync_file_range before Linux 6.16, and it leaves out times.
func (m *mount) flush() error {
	// Starting all the writes first lets their round trips overlap.
	for _, f := range m.opened {
		if f.writable {
			f.startWriteback()
		}
	}
	for _, f := range m.opened {
		if !f.writable {
			continue
		}
		if err := unix.Fsync(f.fd); err != nil {
			return err
		}
	}
	return nil
}

func (f *file) startWriteback() {
	_ = unix.SyncFileRange(f.fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) // fsync makes up for a failure
}

const (
	// A shorter trickleGap would send the pages that every write touches more often,
	// and a longer one would leave more for the pass.
	trickleGap, maxTrickles = 700 * time.Microsecond, 64
	// A small file cannot hold a pass up. It is often one that is mapped and always
	// changing, and a store to a mapped page waits while the page is on its way.
	minTrickledBytes = 1 << 20
)

func (m *mount) trickle(c conn) {
	for range maxTrickles {
		if c.readable(trickleGap) {
			return
		}
		for _, f := range m.opened {
			if f.writable && sizeOf(f.fd) >= minTrickledBytes {
				f.startWriteback()
			}
		}
	}
}

// sizeOf asks the server nothing, and returns zero on failure.
func sizeOf(fd int) uint64 {
	var stat unix.Statx_t
	_ = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	return stat.Size
}

// prefetch works on a goroutine of its own, because the kernel takes only so many
// reads at a time, and passes must not wait their turn. An abort cuts it short.
func (m *mount) prefetch(node uint64, spans []Span) error {
	const maxAdviceBytes = 128 << 10 // the kernel ignores what is beyond its readahead
	f := m.files[node]
	if f == nil || f.fd == notOpen {
		return nil
	}
	fd, err := unix.FcntlInt(uintptr(f.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	go func() {
		defer func() { _ = unix.Close(fd) }()
		for _, s := range spans {
			for done := int64(0); done < s.Length; done += maxAdviceBytes {
				_ = unix.Fadvise(fd, s.Offset+done, min(s.Length-done, maxAdviceBytes), unix.FADV_WILLNEED) // only advice
			}
		}
	}()
	return nil
}

func (m *mount) stat(files []File) error {
	for _, f := range files {
		fd, err := m.open(f.Node, unix.O_PATH)
		if errors.Is(err, unix.ESTALE) {
			continue
		} else if err != nil {
			return err
		}
		var st unix.Stat_t
		if err := errors.Join(unix.Fstat(fd, &st), unix.Close(fd)); err != nil {
			return err
		}
	}
	return nil
}

// abort fails all requests to the mount, present and future, and detaches it.
// Going by descriptor spares a newer mount at the same path.
func (m *mount) abort() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.root != notOpen {
		// This fails if the node has done it already.
		_ = unix.Unmount(fmt.Sprintf("/proc/self/fd/%d", m.root), unix.MNT_FORCE|unix.MNT_DETACH)
	}
}

func (m *mount) close() {
	m.abort()
	for _, f := range m.opened {
		_ = unix.Close(f.fd)
	}
	m.mu.Lock()
	root := m.root
	m.root = notOpen
	m.mu.Unlock()
	_ = unix.Close(root) // may take a while: the last reference frees the page cache
}
