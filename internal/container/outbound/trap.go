package outbound

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Trap stands in for a [Relay] in a container that must reach nothing. The container has the same routes and
// resolver, so its app cannot tell the two apart without calling out. Such a call gets no reply, and springs the trap.
//
// Nothing is ever taken from the trap's sockets, so the kernel's queues are the record.
type Trap struct {
	ports
	// files are duplicates of the sockets, since a listener cannot be waited on without accepting.
	files   []*os.File
	sockets []syscall.RawConn

	sprung  chan struct{}
	running sync.WaitGroup
}

// OpenTrap makes a trap for the network namespace that the calling thread is in.
func OpenTrap() (_ *Trap, err error) {
	t := &Trap{sprung: make(chan struct{})}
	t.ports, err = openPorts(true)
	if err != nil {
		return nil, err
	}
	spring := sync.OnceFunc(func() { close(t.sprung) })
	for _, duplicate := range []func() (*os.File, error){t.streams.File, t.queries.File} {
		file, err := duplicate()
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		socket, _ := file.SyscallConn() // It fails only for nil.
		t.files, t.sockets = append(t.files, file), append(t.sockets, socket)
		t.running.Go(func() {
			if socket.Read(hasArrivals) == nil {
				spring()
			}
		})
	}
	return t, nil
}

// hasArrivals errs towards yes.
func hasArrivals(fd uintptr) bool {
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return ready != 0
		}
	}
}

// IsSprung reports whether the container had called out before this call. A trap that is closed counts as sprung.
func (t *Trap) IsSprung() (sprung bool) {
	if t == nil {
		return false
	}
	for _, socket := range t.sockets {
		if socket.Control(func(fd uintptr) { sprung = hasArrivals(fd) }) != nil || sprung {
			return true
		}
	}
	return false
}

// Sprung is closed soon after the container has called out. A nil trap never springs.
func (t *Trap) Sprung() <-chan struct{} {
	if t == nil {
		return nil
	}
	return t.sprung
}

// Close returns once the trap's goroutines have ended.
func (t *Trap) Close() (err error) {
	for _, file := range t.files {
		err = errors.Join(err, file.Close())
	}
	t.running.Wait()
	return errors.Join(err, t.close())
}
