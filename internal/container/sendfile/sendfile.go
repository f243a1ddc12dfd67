// Package sendfile answers other processes' calls of sendfile with a copy.
//
// The kernel's own sendfile puts a file's cached pages in a socket, where they cannot be
// dropped, though someone else may be charged for them. A copy is charged to the socket.
//
// As in Linux before 2.6.33, the destination must be a socket. Programs expect EINVAL for
// anything else, and then copy by themselves. So nothing here writes to a file.
//
// [Serve] reads its callers' files, which may hang, and takes memory and CPU on their
// behalf. It therefore needs a process of its own, with limits. That process must not be
// frozen with its callers, since none of them stops while it waits for an answer.
// It has a goroutine for each call.
package sendfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/intercept"
)

const (
	// buffers bounds both the memory and the threads that reading takes.
	buffers, bufferBytes = 4, 128 << 10
	// maxBytes is the most that the kernel moves in one call.
	maxBytes = math.MaxInt32 &^ 4095
	// A call that waits for room in its socket looks again at intervals, which a freeze has to wait for.
	firstPause, maxPause = 100 * time.Microsecond, 5 * time.Millisecond

	// restartCall is the kernel's ERESTARTSYS. On the way to a signal, it makes the call again or turns into EINTR.
	restartCall = unix.Errno(512)
	// anyThread is PIDFD_THREAD, of Linux 6.9.
	anyThread = unix.O_EXCL
)

// Rule makes a process wait in sendfile for [Serve].
var Rule = intercept.Rule{Number: unix.SYS_SENDFILE}

// Serve answers the calls at a listener that has no other rule, until no process is left that could make one.
func Serve(listener intercept.Listener) error {
	return serve(listener, func() (intercept.Call, error) { return awaitCall(listener) })
}

// ServeRelayed is [Serve] for a listener that another process reads. That one writes each call of sendfile to calls.
func ServeRelayed(listener intercept.Listener, calls io.Reader) error {
	return serve(listener, func() (next intercept.Call, err error) {
		err = binary.Read(calls, binary.NativeEndian, &next)
		return next, err
	})
}

func serve(listener intercept.Listener, next func() (intercept.Call, error)) error {
	free := make(chan []byte, buffers)
	for range buffers {
		free <- make([]byte, bufferBytes)
	}
	for {
		switch received, err := next(); {
		case err == nil:
			go (&call{Call: received, listener: listener, free: free}).answer()
		case errors.Is(err, io.EOF):
			return nil
		case !errors.Is(err, unix.ENOENT): // which means that a signal has withdrawn the call
			return fmt.Errorf("receive a call: %w", err)
		}
	}
}

func awaitCall(listener intercept.Listener) (intercept.Call, error) {
	for {
		state := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(state, -1); err != nil && !errors.Is(err, unix.EINTR) {
			return intercept.Call{}, os.NewSyscallError("poll", err)
		} else if state[0].Revents&unix.POLLHUP != 0 {
			return intercept.Call{}, io.EOF
		} else if state[0].Revents&unix.POLLIN != 0 {
			return listener.Receive()
		}
	}
}

// call is one thread's wait in sendfile.
type call struct {
	intercept.Call
	listener intercept.Listener
	free     chan []byte

	socket, file int // copies of the caller's descriptors
}

func (c *call) answer() {
	sent, err := c.perform()
	var errno unix.Errno
	if sent == 0 && err != nil {
		errno = unix.EIO
		errors.As(err, &errno)
	}
	c.listener.Answer(c.Call, sent, errno)
}

// perform has closed its descriptors when it returns, so that the caller's own close is the last.
func (c *call) perform() (sent int64, err error) {
	thread, err := unix.PidfdOpen(int(c.Thread), anyThread)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(thread) }()
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", c.Thread), os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = memory.Close() }()
	if !c.waits() { // so the thread's ID may have been another's
		return 0, unix.ESRCH
	}
	c.socket, err = unix.PidfdGetfd(thread, int(int32(c.Args[0])), 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(c.socket) }()
	c.file, err = unix.PidfdGetfd(thread, int(int32(c.Args[1])), 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(c.file) }()
	count := int64(c.Args[3])
	if count < 0 || !isStream(c.socket) || !isOrdinary(c.file) {
		return 0, unix.EINVAL
	}
	count = min(count, maxBytes)
	defer func() {
		if sent > 0 {
			c.hold()
		}
	}()

	address := int64(c.Args[2])
	if address == 0 {
		offset, err := unix.Seek(c.file, 0, io.SeekCurrent)
		if err != nil {
			return 0, err
		}
		if sent, err = c.send(offset, count); sent > 0 {
			_, _ = unix.Seek(c.file, offset+sent, io.SeekStart) // it has just been read up to there
		}
		return sent, err
	}
	word := make([]byte, 8)
	if _, err := memory.ReadAt(word, address); err != nil {
		return 0, unix.EFAULT
	}
	offset := int64(binary.NativeEndian.Uint64(word))
	sent, err = c.send(offset, count)
	binary.NativeEndian.PutUint64(word, uint64(offset+sent))
	if _, err := memory.WriteAt(word, address); err != nil {
		return 0, unix.EFAULT
	}
	return sent, err
}

// isStream and isOrdinary leave out whatever judges a read or a write by who makes it, since this process is the host's root.
func isStream(socket int) bool {
	kind, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE)
	return err == nil && kind == unix.SOCK_STREAM
}

func isOrdinary(file int) bool {
	var stat unix.Statx_t
	var system unix.Statfs_t
	kernels := []int64{unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC}
	return unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG &&
		unix.Fstatfs(file, &system) == nil && !slices.Contains(kernels, system.Type)
}

// send stops where the kernel would: at the file's end, at a signal, and at a full socket unless that blocks.
func (c *call) send(offset, count int64) (sent int64, err error) {
	for sent < count {
		if sent > 0 && c.interrupted() {
			break
		}
		n, err := c.sendSome(offset+sent, count-sent)
		if errors.Is(err, unix.EAGAIN) {
			if err = c.awaitRoom(); err == nil {
				continue
			}
		}
		if err != nil || n == 0 {
			return sent, err
		}
		sent += int64(n)
	}
	return sent, nil
}

func (c *call) sendSome(offset, count int64) (n int, err error) {
	buffer := <-c.free
	defer func() { c.free <- buffer }()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		n, err = unix.Pread(c.file, buffer[:min(count, bufferBytes)], offset)
	}
	if err != nil || n == 0 {
		return 0, err
	}
	return unix.SendmsgN(c.socket, buffer[:n], nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func (c *call) awaitRoom() error {
	if flags, err := unix.FcntlInt(uintptr(c.socket), unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK != 0 {
		return unix.EAGAIN
	}
	timeout, err := unix.GetsockoptTimeval(c.socket, unix.SOL_SOCKET, unix.SO_SNDTIMEO)
	if err != nil {
		return err
	}
	start := time.Now()
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		if c.interrupted() {
			return restartCall
		} else if timeout.Nano() > 0 && time.Since(start) > time.Duration(timeout.Nano()) {
			return unix.EAGAIN
		}
		time.Sleep(pause)
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.socket), Events: unix.POLLOUT}}, 0); ready > 0 {
			return nil
		}
	}
}

// hold returns once no signal can make the caller miss its answer. A caller begins in a wait that a signal ends, and moves to
// one that only death ends when it is next woken. In older kernels, if the answer comes between the signal and that move,
// the call is made again. So this wakes it.
func (c *call) hold() {
	buffer := <-c.free // for the thread that this takes
	defer func() { c.free <- buffer }()
	c.listener.Wake(c.Call, c.socket)
}

func (c *call) waits() bool { return c.listener.Waits(c.Call) }

// interrupted reports whether the caller is dead, or is wanted by a signal or a freeze. Those wake it, and it goes on waiting in the state D.
func (c *call) interrupted() bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.Thread)) // it is empty if the caller is dead
	afterName := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(afterName, []byte(" D")) || !c.waits()
}
