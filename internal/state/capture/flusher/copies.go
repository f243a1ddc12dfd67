package flusher

import (
	"bytes"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// MaxCopyBytes is the size of the largest file that a pass copies.
const MaxCopyBytes = 256 << 10

// A Copy is a whole file as the app sees it. Its pages stay dirty if they were.
type Copy struct {
	Times
	Data []byte
}

// copies leaves out the files that it cannot read whole, such as one that has grown, or one that is leased.
// It reads each twice, and also leaves out one that a store has torn.
func (m *mount) copies(files []File) (all []Copy) {
	for _, wanted := range files {
		f := m.files[wanted.Node]
		if f == nil || f.fd == notOpen {
			continue
		}
		// Unlike stat, this waits for the file's lock, and so for a truncation that the view has and the cache has not.
		size, err := unix.Seek(f.fd, 0, io.SeekEnd)
		if err != nil || size > MaxCopyBytes {
			continue
		}
		f.copy = slices.Grow(f.copy[:0], 2*int(size))
		first, second := f.copy[:size], f.copy[size:2*size]
		if !f.readWhole(first) || !f.readWhole(second) || !bytes.Equal(first, second) {
			continue
		}
		if times, err := timesOf(wanted.Node, f.fd); err == nil {
			all = append(all, Copy{times, first})
		}
	}
	return all
}

func (f *file) readWhole(into []byte) bool {
	n, err := unix.Pread(f.fd, into, 0)
	return err == nil && n == len(into)
}
