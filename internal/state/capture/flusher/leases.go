package flusher

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// errLeased reports that a file cannot be opened until its app gives up a lease. The app has now been
// asked to, and has 45 s. No answer may wait for that.
const errLeased = unix.EWOULDBLOCK

// openOrShare opens a file to read. If a lease is in the way it duplicates the holder's own descriptor, which breaks no
// lease. That keeps the holder's locks alive, so it must be closed again at once.
func (m *mount) openOrShare(node uint64) (int, error) {
	for {
		fd, err := m.openUnlessLeased(node)
		if !errors.Is(err, errLeased) {
			return fd, err
		}
		if fd = m.shareLeased(node); fd != notOpen {
			return fd, nil
		}
		if err := unix.Fstatfs(m.root, new(unix.Statfs_t)); errors.Is(err, unix.ENOTCONN) { // a lease outlasts an abort
			return notOpen, err
		}
		time.Sleep(50 * time.Millisecond) // until the holder is found, or the lease has gone
	}
}

func (m *mount) openUnlessLeased(node uint64) (int, error) {
	return m.open(node, unix.O_RDONLY|unix.O_NONBLOCK)
}

// shareLeased returns notOpen unless the process that took the lease still has a descriptor with it.
func (m *mount) shareLeased(node uint64) int {
	path, err := m.open(node, unix.O_PATH)
	if err != nil {
		return notOpen
	}
	defer func() { _ = unix.Close(path) }()
	name := nameInLocks(path)
	pid := leaseHolder("/proc/locks", name)
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return notOpen
	}
	defer func() { _ = unix.Close(process) }()
	dir := fmt.Sprintf("/proc/%d/fdinfo/", pid)
	entries, _ := os.ReadDir(dir) // it may have ended
	for _, entry := range entries {
		theirs, err := strconv.Atoi(entry.Name())
		if err != nil || leaseHolder(dir+entry.Name(), name) == 0 {
			continue
		}
		if fd, err := unix.PidfdGetfd(process, theirs, 0); err == nil {
			if nameInLocks(fd) == name { // the number may have been used again
				return fd
			}
			_ = unix.Close(fd)
		}
	}
	return notOpen
}

// nameInLocks returns what the kernel's lists of locks call a file, or nothing.
func nameInLocks(fd int) string {
	var stat unix.Statx_t
	if unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%02x:%02x:%d", stat.Dev_major, stat.Dev_minor, stat.Ino)
}

// leaseHolder looks in a list of locks for a line such as "1: LEASE BREAKING READ 812 00:4a:17 0 EOF", and returns its process, or zero.
func leaseHolder(list, name string) (pid int) {
	text, _ := os.ReadFile(list) // one that cannot be read has no such line
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if at := slices.Index(fields, name); at > 0 && slices.Contains(fields, "LEASE") {
			pid, _ = strconv.Atoi(fields[at-1])
			return pid
		}
	}
	return 0
}
