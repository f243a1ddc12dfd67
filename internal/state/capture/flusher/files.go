package flusher

import (
	"errors"

	"golang.org/x/sys/unix"
)

const notOpen = -1

// fileSet is the files of one mount that a process keeps open, by node ID.
type fileSet map[uint64]*file

// file stays open while the app has it open or a Locker has locks on it.
type file struct {
	fd                int
	tracked, writable bool
	locked            bool
}

func (s fileSet) get(node uint64) *file {
	if s[node] == nil {
		s[node] = &file{fd: notOpen}
	}
	return s[node]
}

// opened iterates over the files that are open.
func (s fileSet) opened(yield func(node uint64, f *file) bool) {
	for node, f := range s {
		if f.fd != notOpen && !yield(node, f) {
			return
		}
	}
}

func (s fileSet) track(files []File) {
	for _, f := range s {
		f.tracked, f.writable = false, false
	}
	for _, wanted := range files {
		f := s.get(wanted.Node)
		f.tracked, f.writable = true, wanted.Writable
	}
	s.closeUnused()
}

func (s fileSet) closeUnused() {
	for node, f := range s {
		if f.tracked || f.locked {
			continue
		}
		if f.fd != notOpen {
			_ = unix.Close(f.fd) // the server knows of any write that it failed
		}
		delete(s, node)
	}
}

func (s fileSet) close() {
	for _, f := range s.opened {
		_ = unix.Close(f.fd)
	}
	clear(s)
}

// openAll passes over a file that the kernel does not have, yet or any longer:
// it has neither pages nor locks.
func (s fileSet) openAll(open func(node uint64) (int, error)) error {
	for node, f := range s {
		if f.fd != notOpen {
			continue
		}
		switch fd, err := open(node); {
		case err == nil:
			f.fd = fd
		case errors.Is(err, unix.ETXTBSY): // a running program, which is no store
		case !errors.Is(err, unix.ESTALE):
			return err
		}
	}
	return nil
}
