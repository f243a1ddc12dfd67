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
	"bytes"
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

// A buffer holds any request or answer, with its headers.
type buffer [MaxDataBytes + 4<<10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Op is the kind of a request.
type Op uint32

// The kinds that a file system may want to tell apart, with the kernel's numbers.
const (
	OpOpen    Op = 14
	OpRead    Op = 15
	OpWrite   Op = 16
	OpReadDir Op = 28
	OpSetLk   Op = 32
	OpSetLkw  Op = 33

	opUnlink, opRename, opCreate Op = 10, 12, 35
)

// FileSystem answers requests.
type FileSystem interface {
	fuse.RawFileSystem
	// MayWait reports whether such a request, if it began now, could hold up others.
	MayWait(Op) bool
	// AwaitTurn is called before a request that may wait.
	AwaitTurn(Op)
}

// Device is one connection to the kernel. It is safe for concurrent use.
type Device struct {
	file *os.File
	raw  syscall.RawConn
}

// Mount mounts a file system at dir. Whoever uses it waits until [Device.Serve] is called.
func Mount(dir, options string, flags uintptr) (*Device, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse (Driftwell needs root, and a kernel with FUSE): %w", err)
	}
	options = fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,%s", fd, unix.S_IFDIR, os.Geteuid(), os.Getegid(), MaxDataBytes, options)
	if err := unix.Mount("driftwell", dir, "fuse.driftwell", flags, options); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	// Only now may it join the poller: until it is mounted it has no queue to wait on.
	d := &Device{file: os.NewFile(uintptr(fd), "/dev/fuse")}
	d.raw, _ = d.file.SyscallConn() // fails only for a nil file
	return d, nil
}

// Serve answers requests until the mount is aborted or the Device closed. It then
// calls fs.OnUnmount, which must end all waits for locks, and returns when every request has.
func (d *Device) Serve(fs FileSystem, options fuse.MountOptions) {
	options.MaxWrite = MaxDataBytes
	s := &server{Device: d, fs: fs, protocol: fuse.NewProtocolServer(fs, &options)}
	defer s.goroutines.Wait()
	defer fs.OnUnmount()
	// Either kind of end is for good, and Connected tells of it.
	_ = d.raw.Read(func(fd uintptr) bool { return !errors.Is(s.converse(int(fd)), unix.EAGAIN) })
}

// A burst of more than longBurst requests is shared with up to maxHelpers more
// goroutines. A write holds the view's lock for about a third of its time, so
// more than that would only queue for it.
const longBurst, maxHelpers = 24, 2

var epoch = time.Now()

type server struct {
	*Device
	fs         FileSystem
	protocol   *fuse.ProtocolServer
	goroutines sync.WaitGroup
	helpers    atomic.Int32
	renamedAt  atomic.Int64 // when a name last changed, since the epoch
}

// An app that makes or removes a file waits for some ten answers in a row, each
// of which takes less time than going to sleep and being woken. So for
// conversationTime after a name has changed, the next request is waited for awake.
const conversationTime, maxAwakeTime = 2 * time.Millisecond, 150 * time.Microsecond

// converse is drain, but does not give up at once if another request is likely.
func (s *server) converse(fd int) error {
	for heardAt := time.Since(epoch); ; {
		taken, err := s.drain(fd)
		now := time.Since(epoch)
		if taken > 0 {
			heardAt = now
		}
		if !errors.Is(err, unix.EAGAIN) || now-heardAt > maxAwakeTime || now-time.Duration(s.renamedAt.Load()) > conversationTime {
			return err
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the app may have been woken on this CPU
	}
}

// drain takes requests until there is none, or reading fails, and returns which.
func (s *server) drain(fd int) (taken int, _ error) {
	in := buffers.Get().(*buffer)
	defer buffers.Put(in)
	for {
		n, err := unix.Read(fd, in[:])
		switch {
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ENOENT): // the request was withdrawn
			continue
		case err != nil:
			return taken, err
		}
		if taken++; taken%longBurst == 0 {
			s.addHelper()
		}
		op := Op(headerOf(in[:]).Opcode)
		if op == opUnlink || op == opRename || op == opCreate {
			s.renamedAt.Store(int64(time.Since(epoch)))
		}
		if !s.fs.MayWait(op) {
			s.answer(in[:n])
			continue
		}
		request := bytes.Clone(in[:n])
		s.goroutines.Go(func() {
			s.fs.AwaitTurn(op)
			s.answer(request)
		})
	}
}

func (s *server) addHelper() {
	if n := s.helpers.Load(); n < maxHelpers && s.helpers.CompareAndSwap(n, n+1) {
		s.goroutines.Go(func() {
			defer s.helpers.Add(-1)
			_ = s.raw.Control(func(fd uintptr) { _, _ = s.drain(int(fd)) }) // Serve meets the same end
		})
	}
}

func headerOf(request []byte) *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&request[0])) }

func (s *server) answer(request []byte) {
	out := buffers.Get().(*buffer)
	defer buffers.Put(out)
	n, status := s.protocol.HandleRequest([][]byte{request}, [][]byte{out[:]})
	// The kernel refuses an answer only if it no longer waits for one.
	if !status.Ok() {
		s.send(int32(-status), headerOf(request).Unique)
	} else if n > 0 {
		s.write(out[:n])
	}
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
func (d *Device) Connected() (connected bool) {
	_ = d.raw.Control(func(fd uintptr) { // a closed Device is not connected
		fds := []unix.PollFd{{Fd: int32(fd)}}
		for {
			if _, err := unix.Poll(fds, 0); !errors.Is(err, unix.EINTR) {
				connected = err == nil && fds[0].Revents == 0
				return
			}
		}
	})
	return connected
}

// Close lets go of the connection, which aborts the mount if nothing else has.
func (d *Device) Close() error { return d.file.Close() }
