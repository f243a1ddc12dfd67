package flusher

import (
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// MaxCopyBytes is the size of the largest file that a pass copies.
const MaxCopyBytes = 256 << 10

// A Copy is a whole file as the app sees it. Its pages are read one after another, and stay dirty if they were.
type Copy struct {
	Times
	Data []byte
}

// copies leaves out the files that it cannot read whole, such as one that has grown, or one that is leased.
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
		f.copy = slices.Grow(f.copy[:0], int(size))[:size]
		n, err := unix.Pread(f.fd, f.copy, 0)
		if err != nil || n < len(f.copy) {
			continue
		}
		if times, err := timesOf(wanted.Node, f.fd); err == nil {
			all = append(all, Copy{times, f.copy[:n]})
		}
	}
	return all
}
