package geodns

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStrangersConnectionsKeepNoResolverOut(t *testing.T) {
	udp, tcp := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	r := New(Config{Domain: "apps.example", Nodes: func() []Node { return nil }, Observe: func(string, id.Site) {}})
	t.Cleanup(testkit.Run(t, func(ctx context.Context) { _ = r.Serve(ctx, udp, tcp) }))
	client := dns.Client{Net: "tcp", Timeout: 5 * time.Second} // The server keeps a connection for 8 s after a query.
	ask := func(host byte) *dns.Conn {
		client.Dialer = &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
		conn := testkit.Must(client.Dial(tcp.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		if _, _, err := client.ExchangeWithConn(new(dns.Msg).SetQuestion("other.example.", dns.TypeA), conn); err != nil {
			t.Fatalf("a query from host %d got %v", host, err)
		}
		return conn
	}
	var held []*dns.Conn
	for range maxTCPClients {
		held = append(held, ask(2))
	}
	ask(1)
	closed := 0
	for _, conn := range held {
		if _, _, err := client.ExchangeWithConn(new(dns.Msg).SetQuestion("other.example.", dns.TypeA), conn); err != nil {
			closed++
		}
	}
	if closed != 1 {
		t.Errorf("the stranger lost %d connections", closed)
	}
}
