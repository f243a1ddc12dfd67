package port

import (
	"errors"
	"net"
	"testing"
)

func TestClientsPastTheLimitWaitTheirTurn(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := LimitClients(inner, 1)
	for range 3 {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = client.Close() }()
	}
	first, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_, _ = first.Close(), first.Close()
	second, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = second.Close() }()

	listener.(*limitedListener).close() // ends the wait, and leaves the third client in the queue
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a client past the limit was accepted: %v", err)
	}
	if err := listener.Close(); err != nil {
		t.Error(err)
	}
}
