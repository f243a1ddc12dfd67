package relay

import (
	"crypto/rand"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

func newRoutedWorld(t *testing.T) *world {
	w := newWorld(t, time.Millisecond, 1000)
	routed, err := w.Route(map[string]netip.AddrPort{"b": w.listener.Addr().(*net.TCPAddr).AddrPort(), "a1": {}})
	check(t, err)
	w.address = routed["b"].String()
	return w
}

func TestTheHostsOwnTCPRepairsLostPackets(t *testing.T) {
	// Two networks at once also show that each gets addresses of its own.
	for _, w := range []*world{newRoutedWorld(t), newRoutedWorld(t)} {
		client, server := w.connect(0)
		w.Lose(a1, b, 5)
		text := strings.Repeat(rand.Text(), 1<<15)
		go func() { _, _ = client.Write([]byte(text)) }()
		expect(t, server, text)
		if socket.New(server.(*net.TCPConn)).OutOfOrder() == 0 {
			t.Error("the receiver's TCP saw no gap")
		}
		if counted := w.Traffic()[0].Bytes; counted < int64(len(text)) {
			t.Errorf("%d of %d bytes were counted", counted, len(text))
		}
	}
}

func TestACutStopsPacketsUntilItIsHealed(t *testing.T) {
	w := newRoutedWorld(t)
	client, server := w.connect(0)
	for _, disturb := range []func(){func() { w.Cut(a1, b) }, func() { w.Lose(a1, b, 100) }} {
		disturb()
		send(t, client, "held")
		expectSilence(t, server)
		w.Heal()
		expect(t, server, "held")
	}
}
