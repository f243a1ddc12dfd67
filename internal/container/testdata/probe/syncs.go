package main

import (
	"fmt"
	"os"
	"os/signal"

	"golang.org/x/sys/unix"
)

// syncBy syncs a new file in one way, and prints the result. SIGUSR1 would end an interruptible wait with EINTR.
func syncBy(way string) {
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
	page, err := unix.Mmap(fd, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(err)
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
		_, _, _ = unix.Syscall(unix.SYS_SYNC, 0, 0, 0)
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
		flags := map[string]int{"RWF_SYNC": unix.RWF_SYNC, "RWF_DSYNC": unix.RWF_DSYNC}
		_, err = unix.Pwritev2(fd, [][]byte{{1}}, 0, flags[way])
		fmt.Println(page[0])
	default:
		err = unix.EINVAL
	}
	fmt.Println(err)
}
