package main

import (
	"errors"
	"os"
	"syscall"
	"unsafe"
)

// syncs has each of [chain.SyncMeans]. Each names one file, since any sync is promised to cover the whole state.
var syncs = map[string]func(*store) error{
	"fsync":     onDescriptor("log", syscall.Fsync),
	"fdatasync": onDescriptor("log", syscall.Fdatasync),
	"directory": onDescriptor(".", syscall.Fsync),
	"sync_file_range": onDescriptor("log", func(fd int) error {
		const writeAndWait = 7
		return syscall.SyncFileRange(fd, 0, 0, writeAndWait)
	}),
	"msync": onDescriptor("count", func(fd int) error {
		page := must(syscall.Mmap(fd, 0, countSize, syscall.PROT_READ, syscall.MAP_SHARED))
		defer func() { check(syscall.Munmap(page)) }()
		_, _, errno := syscall.Syscall(syscall.SYS_MSYNC, uintptr(unsafe.Pointer(&page[0])), countSize, syscall.MS_SYNC)
		if errno != 0 {
			return errno
		}
		return nil
	}),
	"O_DSYNC": func(s *store) (err error) {
		with(s.path("synced"), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, func(f *os.File) {
			_, hash := s.head()
			_, err = f.WriteString(hash)
		})
		return err
	},
}

func onDescriptor(name string, sync func(fd int) error) func(*store) error {
	return func(s *store) (err error) {
		with(s.path(name), os.O_RDONLY, func(f *os.File) { err = sync(int(f.Fd())) })
		return err
	}
}

// sync uses the means whose turn it is, if the store has any.
func (s *store) sync(turn int) {
	if len(s.syncs) > 0 {
		s.syncBy(s.syncs[turn%len(s.syncs)])
	}
}

func (s *store) syncBy(means string) {
	err := error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		err = syncs[means](s)
	}
	check(err)
}
