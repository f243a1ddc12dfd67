package flusher

import (
	"cmp"
	"errors"
	"maps"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

const notOpen = -1

// fileSet is the files of one mount that a process keeps open, by node ID.
type fileSet map[uint64]*file

// file stays open while the app has it open or a Locker has locks on it.
type file struct {
	fd                int
	tracked, writable bool
	// locked says that a Locker has locks on it, which are held, and fenced that it may have others too.
	locked, fenced bool
	held           []locks.Lock
	// others are the locks that the flusher has last found, if isListed.
	others   []locks.Lock
	isListed bool
	copy     []byte      // a buffer for [mount.copies]
	isAtRest func() bool // for [Locker.Flush]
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

// tracking is track, and returns the set. A map never shrinks, so one that is left with few is made anew.
func (s fileSet) tracking(files []File) fileSet {
	before := len(s)
	s.track(files)
	if len(s) < ownDescriptors && before > len(s) {
		return maps.Collect(maps.All(s))
	}
	return s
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

// errNoDescriptor reports that a set has all the descriptors that it may have.
const errNoDescriptor = unix.EMFILE

type opener func(node uint64) (fd int, err error)

// try passes over a file that the kernel does not have, yet or any longer:
// it has neither pages nor locks.
func (open opener) try(node uint64) (fd int, err error) {
	fd, err = open(node)
	if errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ETXTBSY) { // a running program is no store
		return notOpen, nil
	}
	return fd, err
}

// openAll opens files until it fails with errNoDescriptor.
func (s fileSet) openAll(open opener) error {
	held := 0
	for range s.opened {
		held++
	}
	for node, f := range s {
		if f.fd != notOpen {
			continue
		}
		switch fd, err := open.try(node); {
		case err != nil:
			return err
		case fd == notOpen:
		case forSpeed.allows(fd, held):
			f.fd = fd
			held++
		default:
			_ = unix.Close(fd)
			return errNoDescriptor
		}
	}
	return nil
}

// visit calls use with each file that wanted chooses. If open is set, one that is not open is opened just for that.
func (s fileSet) visit(open opener, wanted func(*file) bool, use func(node uint64, fd int) error) error {
	for node, f := range s {
		var err error
		switch {
		case !wanted(f):
		case f.fd != notOpen:
			err = use(node, f.fd)
		case open != nil:
			var fd int
			if fd, err = open.try(node); err == nil && fd != notOpen {
				err = use(node, fd)
				_ = unix.Close(fd) // the server knows of any write that it failed
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitEach is visit for a list of files, which need not be in the set.
func (s fileSet) visitEach(files []File, open opener, use func(node uint64, fd int) error) error {
	wanted := make(fileSet, len(files))
	for _, f := range files {
		wanted[f.Node] = cmp.Or(s[f.Node], &file{fd: notOpen})
	}
	return wanted.visit(open, func(*file) bool { return true }, use)
}
