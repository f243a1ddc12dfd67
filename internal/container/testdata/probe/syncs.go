package main

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// syncBy syncs a new file in one way, and prints the result.
func syncBy(way string) {
	sync, page := prepareSync(way)
	err := sync()
	if _, writes := writeFlags[way]; writes {
		fmt.Println(page[0])
	}
	fmt.Println(err)
}

// syncAmidSignals syncs many times while its thread gets signals, and prints the first error.
func syncAmidSignals(way string) {
	sync, _ := prepareSync(way)
	runtime.LockOSThread()
	thread := unix.Gettid()
	interrupt := func() { check(unix.Tgkill(os.Getpid(), thread, unix.SIGUSR1)) }
	interrupt()
	go func() {
		for range time.Tick(10 * time.Microsecond) {
			interrupt()
		}
	}()
	var err error
	for i := 0; i < 2000 && err == nil; i++ {
		err = sync()
	}
	fmt.Println(err)
}

var writeFlags = map[string]int{"plain-write": 0, "RWF_SYNC": unix.RWF_SYNC, "RWF_DSYNC": unix.RWF_DSYNC}

// prepareSync makes a file and maps it. SIGUSR1 would then end an interruptible wait with EINTR.
func prepareSync(way string) (sync func() error, page []byte) {
	const restartFlag = 0x10000000
	signal.Notify(make(chan os.Signal, 1), unix.SIGUSR1)
	action := swapAction(unix.SIGUSR1, nil)
	action.flags &^= restartFlag
	swapAction(unix.SIGUSR1, &action)

	file, err := os.CreateTemp("/tmp", "")
	check(err)
	kept = append(kept, file)
	check(file.Truncate(4096))
	fd := int(file.Fd())
	page, err = unix.Mmap(fd, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(err)
	return func() error { return syncOnce(way, fd, page) }, page
}

func syncOnce(way string, fd int, page []byte) (err error) {
	switch way {
	case "fsync":
		err = unix.Fsync(fd)
	case "fdatasync":
		err = unix.Fdatasync(fd)
	case "directory":
		fd, err = unix.Open("/tmp", unix.O_DIRECTORY, 0)
		check(err)
		err = unix.Fsync(fd)
	case "sync":
		if _, _, errno := unix.Syscall(unix.SYS_SYNC, 0, 0, 0); errno != 0 {
			err = errno
		}
	case "syncfs":
		err = unix.Syncfs(fd)
	case "sync_file_range":
		err = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	case "range-hint":
		err = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	case "msync":
		err = unix.Msync(page, unix.MS_SYNC)
	case "map-hint":
		err = unix.Msync(page, unix.MS_ASYNC)
	case "plain-write", "RWF_SYNC", "RWF_DSYNC":
		_, err = unix.Pwritev2(fd, [][]byte{{1}}, 0, writeFlags[way])
	default:
		err = unix.EINVAL
	}
	return err
}
