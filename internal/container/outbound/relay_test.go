package outbound

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/testkit"
)

// relayed returns the two outer ends of a connection through r.
func relayed(t *testing.T, r *Relay) (app, far net.Conn) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = listener.Close() }()
	if r.findGate == nil {
		gate := newTestGate()
		gate.open()
		gate.attach(r)
	}
	app = callThrough(t, r, listener)
	far = testkit.Must(listener.Accept())
	t.Cleanup(func() { _ = far.Close() })
	return app, far
}

func TestAnAppThatLeavesMuchUnreadLosesItsOwnConnections(t *testing.T) {
	var log strings.Builder
	greedy, modest := &Relay{ctx: t.Context(), report: &log}, &Relay{ctx: t.Context(), report: io.Discard}
	app, far := relayed(t, modest)
	_, flooding := relayed(t, greedy)
	go func() {
		for err := error(nil); err == nil; {
			_, err = flooding.Write(make([]byte, 1<<20))
		}
	}()
	testkit.Await(t, "the connection to be ended", func() bool { return socket.ShedOver(64<<10) > 0 })
	greedy.running.Wait()
	if !strings.Contains(log.String(), "unread") {
		t.Errorf("the app's log says %q", log.String())
	}
	testkit.Must(io.WriteString(far, "ok"))
	testkit.Must(io.ReadFull(app, make([]byte, 2)))
}

func TestATenantsRelaysAnswerTogetherForTheirUnreadBytes(t *testing.T) {
	// The buffers are alike, and the neighbour fills more of them than any one other relay.
	fill := func(r *Relay) net.Conn {
		app, far := relayed(t, r)
		for err := error(nil); err == nil; {
			testkit.Check(t, far.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
			_, err = far.Write(make([]byte, 64<<10))
		}
		return app
	}
	var log strings.Builder
	ctx, stop := context.WithCancel(t.Context())
	neighbour := &Relay{ctx: t.Context(), tenant: "alice", report: &log}
	apps := []net.Conn{fill(neighbour), fill(neighbour), fill(neighbour)}
	for range 24 {
		greedy := &Relay{ctx: ctx, tenant: "mallory", report: io.Discard}
		defer greedy.running.Wait()
		fill(greedy)
	}
	defer stop()
	for limitBytes := int64(256 << 20); socket.ShedOver(limitBytes) == 0; {
		limitBytes -= limitBytes / 8
	}
	for _, app := range apps {
		testkit.Check(t, app.Close())
	}
	neighbour.running.Wait()
	if log.Len() > 0 {
		t.Errorf("the neighbour's log says %q", log.String())
	}
}

func TestNothingLeavesAHeldRelay(t *testing.T) {
	resolver := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = resolver.Close() }()
	gate := newTestGate()
	gate.open()
	held := func(use func(*Relay)) *Relay {
		r := &Relay{released: make(chan struct{}), findGate: gate.find}
		r.ctx, r.stop = context.WithCancel(t.Context())
		r.running.Go(func() { use(r) })
		t.Cleanup(r.running.Wait)
		testkit.Await(t, "the relay to be used", r.Used)
		return r
	}
	query := func(text string) func(*Relay) {
		resolvers := []netip.AddrPort{resolver.LocalAddr().(*net.UDPAddr).AddrPort()}
		return func(r *Relay) { _, _ = r.resolve(resolvers, []byte(text)) }
	}
	held(func(r *Relay) { _, _ = r.awaitDestination(nil) }).stop() // It would panic if it looked for that.
	discarded := held(query("discarded"))
	discarded.stop()
	discarded.running.Wait()
	held(query("released")).Release()
	first := make([]byte, maxQueryBytes)
	if got := string(first[:testkit.Must(resolver.Read(first))]); got != "released" {
		t.Errorf("the resolver was asked %q", got)
	}
}
