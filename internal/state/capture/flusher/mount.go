package flusher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// mount is the flusher's side of a link.
type mount struct {
	files, pinned fileSet

	mu   sync.Mutex // keeps abort from using root's number after it is closed
	root int
}

func (m *mount) do(c conn, r request) (answer reply, err error) {
	switch r.op {
	case opStat:
		err = m.stat(r.files)
	case opLend:
		err = m.lend(c, r.files[0].Node, unix.O_RDWR|unix.O_NONBLOCK) // so that it may take write locks; a lease fails it
	case opLendPath:
		err = m.lend(c, r.files[0].Node, unix.O_PATH)
	case opList:
		err = m.list(r.files[0].Node, r.spans[0].Offset)
	case opPrefetch:
		err = m.prefetch(r.files[0].Node, r.spans)
	case opPin:
		err = m.pin(r.files)
	case opTryPin:
		answer.files = m.tryPin(r.files)
	case opUnpin:
		err = m.unpin(r.files)
	case opSetMtime:
		answer.time, err = m.setMtime(r.files[0].Node, r.time)
	case opCached:
		answer, err = m.cached(r.files[0].Node, r.spans, m.openPastLease)
	case opCachedAfterLease:
		answer, err = m.cached(r.files[0].Node, r.spans, m.openAfterLease)
	case opTimes:
		answer.times, err = m.times(r.files)
	case opResident:
		answer.spans, err = m.resident(r.files[0].Node, r.spans[0])
	case opPing:
		err = unix.Fstatfs(m.root, new(unix.Statfs_t))
	case opOpenAndClose:
		err = m.openAndClose(r.files[0].Node)
	case opTrack:
		m.files = m.files.tracking(r.files)
		fallthrough
	default:
		answer, err = m.pass(r)
	}
	return answer, err
}

func (m *mount) pass(r request) (answer reply, err error) {
	var openRest opener
	if err := m.files.openAll(m.openUnlessLeased); errors.Is(err, errNoDescriptor) || errors.Is(err, errLeased) {
		openRest = m.openPastLease
	} else if err != nil {
		return answer, err
	}
	answer.locks, err = m.listLocks(r, openRest)
	if err != nil {
		return answer, err
	}
	// The flush comes last. If it finds nothing, the other files stood still while these were copied.
	answer.copies = m.copies(r.copied)
	return answer, m.flush(openRest)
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
func (m *mount) flush(openRest opener) error {
	// Starting all the writes first lets their round trips overlap.
	for _, f := range m.files.opened {
		if f.writable {
			f.startWriteback()
		}
	}
	writable := func(f *file) bool { return f.writable }
	return m.files.visit(openRest, writable, func(_ uint64, fd int) error { return syncFile(fd) })
}

func (f *file) startWriteback() {
	_ = unix.SyncFileRange(f.fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) // fsync makes up for a failure
}

// prefetchedAtOnce is enough to overlap the round trips and the disk's reads. With more,
// the app's own misses and its writeback would queue behind them.
const prefetchedAtOnce = 16

// prefetch works on a goroutine of its own, because the kernel takes only so many
// reads at a time, and passes must not wait their turn. An abort cuts it short.
func (m *mount) prefetch(node uint64, spans []Span) error {
	f := m.files[node]
	if f == nil || f.fd == notOpen {
		return nil
	}
	fd, err := unix.FcntlInt(uintptr(f.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if !forSpeed.allows(fd, ownDescriptors) {
		return unix.Close(fd)
	}
	go func() {
		takeThread()
		defer func() { _ = unix.Close(fd) }()
		var last [1]byte
		for some := range slices.Chunk(spans, prefetchedAtOnce) {
			for _, s := range some {
				_ = unix.Fadvise(fd, s.Offset, s.Length, unix.FADV_WILLNEED) // only advice
			}
			s := some[len(some)-1]
			if _, err := unix.Pread(fd, last[:], s.Offset+s.Length-1); err != nil {
				return
			}
		}
	}()
	return nil
}

func (m *mount) list(dir uint64, offset int64) error {
	fd, err := m.open(dir, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	entries := make([]byte, 128<<10) // from Linux 6.16 on, the kernel asks the server for as much
	for {
		if _, err := unix.Seek(fd, offset, io.SeekStart); err != nil {
			return err
		}
		if n, err := unix.Getdents(fd, entries); n == 0 || err != nil {
			return err
		}
	}
}

func (m *mount) openAndClose(node uint64) error {
	fd, err := m.open(node, unix.O_RDONLY)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

func (m *mount) stat(files []File) error {
	for _, f := range files {
		fd, err := m.open(f.Node, unix.O_PATH)
		if errors.Is(err, unix.ESTALE) {
			continue
		} else if err != nil {
			return err
		}
		// A plain stat could return while another thread is still storing them.
		err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t))
		if err := errors.Join(err, unix.Close(fd)); err != nil {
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
	m.files.close()
	m.pinned.close()
	m.mu.Lock()
	root := m.root
	m.root = notOpen
	m.mu.Unlock()
	_ = unix.Close(root) // may take a while: the last reference frees the page cache
}
