package peer

import (
	"crypto/tls"
	"net"
	"testing"
)

func TestABusyPeerIsNotFloodedWithHandshakes(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	attempts := make(chan int)
	go func() {
		n := 0
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close() // and never answer
			n++
		}
		attempts <- n
	}()
	d := &dialer{addr: listener.Addr().String(), tls: &tls.Config{ServerName: "busy"}}
	if h := d.dial(t.Context(), heartbeatProtocol, redialInterval); h.err == nil {
		t.Error("a silent peer was connected to")
	}
	_ = listener.Close()
	if n, steady := <-attempts, int(handshakeTimeout/redialInterval); n < 2 || n > steady/2 {
		t.Errorf("%d attempts, where one at every interval would be %d", n, steady)
	}
}
