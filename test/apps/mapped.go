package apps

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const recordsPerSegment = 1024

// mappedFiles is a medium that never calls write, msync or fsync. It closes each
// file as soon as it is mapped, so only the mapping shows that it is in use.
type mappedFiles struct {
	dir         string
	last, heads []byte

	mu       sync.Mutex
	segments map[int64][]byte
}

func openMapped(dir string) (store, error) {
	last, errLast := mapFile(dir, "last", 8)
	heads, errHeads := mapFile(dir, "heads", 8*(stallCount+1))
	m := &mappedFiles{dir: dir, last: last, heads: heads, segments: map[int64][]byte{}}
	return orderedStore{m}, errors.Join(errLast, errHeads)
}

func mapFile(dir, name string, size int) (_ []byte, err error) {
	f, err := openOrCreate(dir, name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err == nil && info.Size() < int64(size) {
		err = f.Truncate(int64(size))
	}
	if err != nil {
		return nil, err
	}
	return syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

func (m *mappedFiles) word(n int64) *atomic.Int64 {
	if n == lastCounter {
		return (*atomic.Int64)(unsafe.Pointer(&m.last[0]))
	}
	return (*atomic.Int64)(unsafe.Pointer(&m.heads[8*n]))
}

func (m *mappedFiles) counter(n int64) (int64, error) { return m.word(n).Load(), nil }

func (m *mappedFiles) setCounter(n, value int64) error {
	m.word(n).Store(value)
	return nil
}

func (m *mappedFiles) slot(ticket int64) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := ticket / recordsPerSegment
	if m.segments[n] == nil {
		segment, err := mapFile(m.dir, fmt.Sprintf("records-%06d", n), recordsPerSegment*maxRecordBytes)
		if err != nil {
			return nil, err
		}
		m.segments[n] = segment
	}
	return m.segments[n][ticket%recordsPerSegment*maxRecordBytes:][:maxRecordBytes], nil
}

func (m *mappedFiles) record(ticket int64) ([]byte, error) {
	slot, err := m.slot(ticket)
	return bytes.Clone(slot), err
}

func (m *mappedFiles) setRecord(ticket int64, record []byte) error {
	slot, err := m.slot(ticket)
	clear(slot[copy(slot, record):])
	return err
}
