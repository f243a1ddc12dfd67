package datadir

// A node that is killed while one of its threads waits for its own mount cannot end, since that wait outlasts
// SIGKILL, and so it keeps its lock and its ports. Its flusher aborts the mount, unless that was killed too.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// AbortDeadMounts frees dir from a node that was killed and hangs, by aborting that node's mounts within dir.
// It does nothing to one that is alive. It must be called while /proc still shows the machine's processes.
func AbortDeadMounts(dir string) error {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil || !IsHeld(dir) {
		return nil //nolint:nilerr // a directory that cannot be found has no holder
	}
	var errs []error
	for _, thread := range threadsOfHolders(dir) {
		if wasKilled(thread) {
			for _, connection := range connectionsWithin(dir, thread) {
				errs = append(errs, abort(connection, func() bool { return slices.Contains(connectionsWithin(dir, thread), connection) }))
			}
		}
	}
	return errors.Join(errs...)
}

// fieldsOf reads a file in /proc. It is empty if its thread has ended.
func fieldsOf(path string) (lines [][]string) {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		lines = append(lines, strings.Fields(line))
	}
	return lines
}

// maxLockListings allows for listings that miss a lock, as one does if another lock goes while it is being read.
const maxLockListings = 64

// threadsOfHolders returns directories in /proc.
func threadsOfHolders(dir string) (threads []string) {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return nil
	}
	// As in "1: FLOCK ADVISORY WRITE 4711 08:01:1234 0 EOF". Some file systems show another device there than to stat.
	inode := fmt.Sprint(":", stat.Ino)
	for try := 0; try < maxLockListings && len(threads) == 0; try++ {
		for _, lock := range fieldsOf("/proc/locks") {
			if len(lock) > 5 && lock[1] == "FLOCK" && lock[3] == "WRITE" && strings.HasSuffix(lock[5], inode) {
				found, _ := filepath.Glob(filepath.Join("/proc", lock[4], "task", "*")) // the pattern is sound
				threads = append(threads, found...)
			}
		}
	}
	return threads
}

func wasKilled(thread string) bool {
	return slices.ContainsFunc(fieldsOf(filepath.Join(thread, "status")), func(line []string) bool {
		if len(line) != 2 || line[0] != "SigPnd:" && line[0] != "ShdPnd:" {
			return false
		}
		pending, _ := strconv.ParseUint(line[1], 16, 64)
		return pending&(1<<(unix.SIGKILL-1)) != 0
	})
}

// connectionsWithin returns the numbers of Driftwell's FUSE connections that a thread has mounted within dir.
func connectionsWithin(dir, thread string) (connections []string) {
	prefix := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(dir) + "/"
	// As in "90 25 0:57 / /var/lib/driftwell/mounts/shop@1/primary rw - fuse.driftwell driftwell rw".
	for _, mount := range fieldsOf(filepath.Join(thread, "mountinfo")) {
		if n := len(mount); n > 8 && strings.HasPrefix(mount[4], prefix) && mount[n-3] == "fuse.driftwell" {
			connections = append(connections, strings.TrimPrefix(mount[2], "0:"))
		}
	}
	return connections
}

// abort uses a mount of fusectl that is attached nowhere. Numbers are used again, so it
// opens the connection first, and only then makes sure that it is still the one that was meant.
func abort(connection string, stillMounted func() bool) error {
	config, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("open fusectl: %w", err)
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return fmt.Errorf("create fusectl: %w", err)
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("mount fusectl: %w", err)
	}
	defer unix.Close(root)
	file, err := unix.Openat(root, connection+"/abort", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(file)
		if stillMounted() {
			_, err = unix.Write(file, []byte("1"))
		}
	}
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("abort FUSE connection %s: %w", connection, err)
	}
	return nil
}
