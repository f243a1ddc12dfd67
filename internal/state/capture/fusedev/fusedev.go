// Package fusedev carries one mount's requests between /dev/fuse and a file
// system. go-fuse parses them; this package decides where they run.
//
// One goroutine reads all requests, and itself answers those that cannot wait on
// anything slow. A flush is hundreds of small writes that all need one lock, and
// a thread for each spends longer waking the next than writing. The goroutine
// waits in the runtime's poller, so an idle mount holds no thread and no buffer.
//
// [Device.Serve] runs on its caller's goroutine. It starts two more to share a long
// burst, and one for each request that may wait. The kernel bounds those: it sends
// one for each thread of the app, and a fixed number in the background.
package fusedev

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// MaxDataBytes is the most that one request may read or write.
const MaxDataBytes = 128 << 10

// Device is one connection to the kernel. It is safe for concurrent use.
type Device struct {
	file   *os.File
	raw    syscall.RawConn
	poller *poller
	// opening is shared by each open, from before it is judged until it is answered or has a goroutine.
	opening  sync.RWMutex
	requests opCounts
	// begun and ended count the work that [Device.Idle] waits for.
	begun, ended atomic.Int64
	taken        taken
	tally        tally
	retrieved    chan []byte
	// waiting has the numbers of the requests that may be awaiting their turn, and that no signal ends.
	waiting sync.Map
}

// Mount mounts a file system at dir. Whoever uses it waits until [Device.Serve] is called.
func Mount(dir, options string, flags uintptr) (*Device, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse (Driftwell needs root, and a kernel with FUSE): %w", err)
	}
	options = fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,%s", fd, unix.S_IFDIR, os.Geteuid(), os.Getegid(), MaxDataBytes, options)
	if err := unix.Mount("driftwell", dir, "fuse.driftwell", flags, options); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	poller, err := newPoller(fd)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd), unix.Unmount(dir, unix.MNT_DETACH))
	}
	// A file that blocks when it is made stays out of the runtime's poller.
	d := &Device{file: os.NewFile(uintptr(fd), "/dev/fuse"), poller: poller, retrieved: make(chan []byte, 1)}
	d.raw, _ = d.file.SyscallConn() // fails only for a nil file
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, d.Close(), unix.Unmount(dir, unix.MNT_DETACH))
	}
	return d, nil
}

func (d *Device) read(p []byte) (n int, err error) {
	if closed := d.raw.Control(func(fd uintptr) { n, err = unix.Read(int(fd), p) }); closed != nil {
		return 0, closed
	}
	return n, err
}

func (d *Device) send(code int32, unique uint64, parts ...[]byte) fuse.Status {
	header := fuse.OutHeader{Status: code, Unique: unique}
	parts = append([][]byte{bytesOf(&header)}, parts...)
	for _, part := range parts {
		header.Length += uint32(len(part))
	}
	return d.write(parts...)
}

// write takes no lock, because a notification can wait for the answer to a request.
func (d *Device) write(parts ...[]byte) (status fuse.Status) {
	if err := d.raw.Control(func(fd uintptr) {
		_, err := unix.Writev(int(fd), parts)
		status = fuse.ToStatus(err)
	}); err != nil {
		return fuse.EBADF
	}
	return status
}

func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

// EntryNotify makes the kernel forget what a name in a directory leads to.
func (d *Device) EntryNotify(dir uint64, name string) fuse.Status {
	return d.send(-fuse.NOTIFY_INVAL_ENTRY, 0, bytesOf(&fuse.NotifyInvalEntryOut{Parent: dir, NameLen: uint32(len(name))}), append([]byte(name), 0))
}

// InodeNotify makes it forget a file's attributes and, unless offset is negative, some of its pages.
func (d *Device) InodeNotify(node uint64, offset, length int64) fuse.Status {
	return d.send(-fuse.NOTIFY_INVAL_INODE, 0, bytesOf(&fuse.NotifyInvalInodeOut{Ino: node, Off: offset, Length: length}))
}

// InodeNotifyStoreCache puts bytes of a file into the kernel's cache.
func (d *Device) InodeNotifyStoreCache(node uint64, offset int64, data []byte) fuse.Status {
	return d.send(-fuse.NOTIFY_STORE_CACHE, 0, bytesOf(&fuse.NotifyStoreOut{Nodeid: node, Offset: uint64(offset), Size: uint32(len(data))}), data)
}

// Connected reports whether the kernel still talks to the Device. After an
// abort, cached writes succeed and so can a flush, though it delivers nothing.
func (d *Device) Connected() bool { return d.poll(0, 0) == 0 }

// Idle reports whether, at some instant during the call, the kernel had no request
// queued and none was being answered, apart from those that wait for a lock or a large listing.
//
// The kernel queues the release of a file before close returns, or else when the last
// read or write of it is answered. So by then every earlier close has been heard of.
func (d *Device) Idle() bool {
	ended := d.ended.Load()
	return d.poll(unix.POLLIN, 0)&unix.POLLIN == 0 && d.begun.Load() == ended
}

// Answered counts the requests that have been answered so far, of those that [Device.Idle] waits for.
func (d *Device) Answered() int64 { return d.ended.Load() }

// poll returns those of the events that have come about, and any failure. It waits for at most so long.
func (d *Device) poll(events int16, wait time.Duration) (happened int16) {
	happened = unix.POLLERR
	_ = d.raw.Control(func(fd uintptr) { // a closed Device has failed
		fds := []unix.PollFd{{Fd: int32(fd), Events: events}}
		_, err := unix.Poll(fds, int(wait.Milliseconds()))
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Poll(fds, int(wait.Milliseconds()))
		}
		if err == nil {
			happened = fds[0].Revents
		}
	})
	return happened
}

// Close lets go of the connection, which aborts the mount if nothing else has.
func (d *Device) Close() error { return errors.Join(d.poller.close(), d.file.Close()) }
