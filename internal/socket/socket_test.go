//go:build linux

package socket

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func pair() (a, b *Conn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = listener.Close() }()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return nil, nil, err
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, nil, errors.Join(err, dialed.Close())
	}
	return New(dialed), New(accepted), nil
}

func TestItBehavesAsAnyConnection(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		a, b, err := pair()
		return a, b, func() { _, _ = a.Close(), b.Close() }, err
	})
}

func TestItSaysWhatAReadOrAWriteWouldFind(t *testing.T) {
	a, b, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = a.Close(), b.Close() }()
	if !b.Silent() || !a.HasRoom() {
		t.Fatal("a new connection has something to read, or no room")
	}
	for a.HasRoom() {
		_ = a.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := a.Write(make([]byte, 1<<20)); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
	}
	if b.Silent() {
		t.Error("a connection that is full is silent")
	}
	if err := b.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if n, _ := a.Read(make([]byte, 1)); n != 0 || a.Silent() {
		t.Error("a connection that has ended is silent")
	}
}

func TestLimitedBuffersHoldLittleForAReaderThatHasStopped(t *testing.T) {
	const limitBytes = 256 << 10
	a, b, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = a.Close(), b.Close() }()
	LimitBuffers(a, limitBytes)
	LimitBuffers(tls.Server(b, nil), limitBytes)
	_ = a.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	if n, _ := a.Write(make([]byte, 16*limitBytes)); n > 3*limitBytes {
		t.Errorf("the kernel took %d bytes", n)
	}
}
