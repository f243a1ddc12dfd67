package capture

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Under the writeback cache a write succeeds before the server hears of it, so
// it cannot be refused when it arrives. But the kernel begins each write by
// refreshing the file's attributes if they have expired, and gives the app any
// error in that. So once there is no room, the attributes of a file that grows
// are expired, and the refresh is answered with ENOSPC. What was in the cache by
// then is let in as an overdraft. Only past that does the mount fail.
const (
	// UsualOverdraftBytes covers all that the kernel may have cached.
	UsualOverdraftBytes = 2 * maxDirtyBytes
	// roomCheckBytes is how much is written between two looks at the room that is left.
	roomCheckBytes = 256 << 10
)

// stillFull reports whether the app's files may grow no more. It costs nothing
// until [fileSystem.watchRoom] has found them so.
func (fs *fileSystem) stillFull() bool { return fs.full.Load() && fs.checkRoom() }

func (fs *fileSystem) checkRoom() (full bool) {
	used, quota, _ := fs.view.Usage()
	full = quota > 0 && used >= quota || fs.opts.Crowded != nil && fs.opts.Crowded(used)
	fs.full.Store(full)
	return full
}

// watchRoom is told of each writeback, and of how much has been written with it.
func (fs *fileSystem) watchRoom(inode volume.Inode, bytes, totalBytes uint64) {
	if due := totalBytes%roomCheckBytes < bytes; (due || fs.full.Load()) && fs.checkRoom() {
		fs.server.InodeNotify(uint64(inode), attributesOnly, 0) // it fails only if the kernel has forgotten the file
	}
}

// refreshAnswer returns how long attributes may be cached, or why they are refused.
func (fs *fileSystem) refreshAnswer(in *fuse.GetAttrIn) (time.Duration, fuse.Status) {
	if !fs.stillFull() {
		return cacheTime, fuse.OK
	}
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 && fs.mayGrow(in) {
		return 0, fuse.Status(syscall.ENOSPC)
	}
	return 0, fuse.OK
}

// mayGrow reports whether the thread that asks is in a call that can make the file longer.
// Reads and seeks refresh attributes too, and the request does not say which it is for.
func (fs *fileSystem) mayGrow(in *fuse.GetAttrIn) bool {
	call, args := callOf(in.Pid)
	switch call {
	case unix.SYS_PWRITE64:
		attr, err := fs.view.GetAttr(volume.Inode(in.NodeId))
		count, offset := args[2], args[3]
		return err == nil && offset+count > uint64(attr.Size)
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return true
	case unix.SYS_SPLICE, unix.SYS_SENDFILE, unix.SYS_COPY_FILE_RANGE: // which read one file and write another
		writable := false
		fs.nodes.withHandle(in.Fh(), func(h *handle) { writable = h.writable })
		return writable
	}
	return false
}

// callOf returns the system call in which a thread waits for us, or -1.
func callOf(thread uint32) (call int, args [6]uint64) {
	const tries = 100 // it may not have gone to sleep yet
	for range tries {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if err != nil {
			break
		}
		if fields := strings.Fields(string(text)); len(fields) > len(args) {
			for i := range args {
				args[i], _ = strconv.ParseUint(fields[1+i], 0, 64)
			}
			call, _ = strconv.Atoi(fields[0])
			return call, args
		}
		time.Sleep(50 * time.Microsecond)
	}
	return -1, args
}
