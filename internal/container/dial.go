package container

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// Dial connects to a TCP port on the container's loopback, over IPv4 or else IPv6.
func (c *Container) Dial(ctx context.Context, port int) (net.Conn, error) {
	var conn net.Conn
	err := inNetwork(c.network, func() (err error) {
		// Given one literal address, the dialer makes its socket on this thread.
		var dialer net.Dialer
		conn, err = dialer.DialContext(ctx, "tcp4", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
		if errors.Is(err, unix.ECONNREFUSED) {
			if six, err6 := dialer.DialContext(ctx, "tcp6", net.JoinHostPort("::1", strconv.Itoa(port))); err6 == nil {
				conn, err = six, nil
			}
		}
		return err
	})
	if tcp, ok := conn.(*net.TCPConn); ok && c.tenant != nil {
		c.uncharged.addDialed(tcp)
	}
	return conn, err
}

// inNetwork runs work on a thread that is in the given network namespace.
func inNetwork(namespace *os.File, work func() error) error {
	home, err := ownNetwork()
	if err != nil {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if err := enterNetwork(namespace); err != nil {
			runtime.UnlockOSThread()
			result <- fmt.Errorf("enter the container's network: %w", err)
			return
		}
		err := work()
		if enterNetwork(home) == nil { // otherwise the thread ends with this goroutine
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	defer func() { _ = home.Close() }()
	return <-result
}

// ownNetwork does not use /proc/self, whose thread may be inside a container.
func ownNetwork() (*os.File, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return os.Open("/proc/thread-self/ns/net")
}

// enterNetwork holds the descriptor, so that a concurrent Close cannot let its
// number come to mean another tenant's network.
func enterNetwork(namespace *os.File) error {
	raw, err := namespace.SyscallConn()
	if err != nil {
		return err
	}
	if held := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) }); held != nil {
		return held
	}
	return err
}
