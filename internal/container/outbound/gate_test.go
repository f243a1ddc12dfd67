package outbound

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

var errDeposed = errors.New("another member is the primary")

// testGate is a primary whose commits a test decides.
type testGate struct {
	mu sync.Mutex
	// next is shared by the holds, of which there are so many, since the last decision.
	next  *testHold
	holds int
}

type testHold struct {
	decided chan struct{}
	err     error
}

func (h *testHold) Wait(ctx context.Context) error {
	if !notify.Await(ctx, h.decided) {
		return context.Cause(ctx)
	}
	return h.err
}

func newTestGate() *testGate { return &testGate{next: &testHold{decided: make(chan struct{})}} }

func (g *testGate) find(context.Context) (Gate, error) { return g, nil }

func (g *testGate) attach(r *Relay) {
	r.findGate, r.released = g.find, make(chan struct{})
	r.Release()
}

func (g *testGate) Hold() stream.Hold {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds++
	return g.next
}

func (g *testGate) AwaitOutbound(ctx context.Context) error { return g.Hold().Wait(ctx) }

func (g *testGate) HoldOutbound(app stream.Conn) stream.Conn {
	return gatedEnd{app, stream.NewOutput(g, app, stream.Options{Patient: true})}
}

// open passes everything from now on.
func (g *testGate) open() { close(g.next.decided) }

func (g *testGate) awaitHolds(t *testing.T, n int) {
	t.Helper()
	testkit.Await(t, "a wait at the gate", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.holds >= n
	})
}

// decide ends the holds so far.
func (g *testGate) decide(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.next.err = err
	close(g.next.decided)
	g.next, g.holds = &testHold{decided: make(chan struct{})}, 0
}

type gatedEnd struct {
	stream.Conn
	output *stream.Output
}

func (e gatedEnd) Unwrap() stream.Conn        { return e.Conn }
func (e gatedEnd) Read(p []byte) (int, error) { return e.output.Read(p) }
func (e gatedEnd) Close() error               { return e.output.Close() }

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// callThrough returns the app's end of a connection that r is to carry to a listener.
func callThrough(t *testing.T, r *Relay, far *net.TCPListener) net.Conn {
	diverted := listenOnLoopback(t)
	app := testkit.Must(net.Dial("tcp", diverted.Addr().String()))
	t.Cleanup(func() { _ = app.Close() })
	c := newCall(socket.New(testkit.Must(diverted.AcceptTCP())), &r.carriedBytes)
	targets := []netip.AddrPort{far.Addr().(*net.TCPAddr).AddrPort()}
	r.open.Store(c, nil)
	r.running.Go(func() {
		defer r.open.Delete(c)
		if err := r.carryOutside(c, func() bool { return false }, targets); err != nil {
			r.refuse(c, err)
		}
	})
	return app
}

func newGatedRelay(t *testing.T) (*Relay, *testGate) {
	r, gate := &Relay{ctx: t.Context(), report: io.Discard}, newTestGate()
	gate.attach(r)
	return r, gate
}

// establish returns both ends of a connection whose opening and first word have passed the gate together.
func establish(t *testing.T, r *Relay, gate *testGate) (app, far net.Conn) {
	listener := listenOnLoopback(t)
	app = callThrough(t, r, listener)
	testkit.Must(io.WriteString(app, "hello"))
	gate.awaitHolds(t, 2)
	gate.decide(nil)
	far = testkit.Must(listener.Accept())
	t.Cleanup(func() { _ = far.Close() })
	testkit.Must(io.ReadFull(far, make([]byte, len("hello"))))
	return app, far
}

func TestNoConnectionIsOpenedForStateThatDoesNotCommit(t *testing.T) {
	r, gate := newGatedRelay(t)
	listener := listenOnLoopback(t)
	app := callThrough(t, r, listener)
	gate.awaitHolds(t, 1)
	gate.decide(errDeposed)
	r.running.Wait()
	if outside := (&Relay{ports: ports{streams: listener}}); outside.hasWaiting() {
		t.Error("the outside has seen a connection")
	}
	if _, err := io.ReadAll(app); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the app's connection has ended with %v", err)
	}
}

func TestNeitherBytesNorACleanEndLeaveForStateThatDoesNotCommit(t *testing.T) {
	for name, act := range map[string]func(net.Conn) error{
		"bytes":   func(app net.Conn) error { _, err := io.WriteString(app, "charge"); return err },
		"the end": net.Conn.Close,
	} {
		r, gate := newGatedRelay(t)
		app, far := establish(t, r, gate)
		testkit.Check(t, act(app))
		gate.awaitHolds(t, 1)
		gate.decide(errDeposed)
		if got, err := io.ReadAll(far); len(got) > 0 || !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("of %s, the outside has read %q and %v", name, got, err)
		}
	}
}

func TestAnUploadIsReadAheadOfItsCommits(t *testing.T) {
	r, gate := newGatedRelay(t)
	app, far := establish(t, r, gate)
	const uploadBytes = 2 << 20
	testkit.Must(app.Write(make([]byte, uploadBytes)))
	testkit.Await(t, "all to be read", func() bool { return r.CarriedBytes() >= uploadBytes+int64(len("hello")) })
	gate.mu.Lock()
	gate.open()
	gate.mu.Unlock()
	testkit.Must(io.ReadFull(far, make([]byte, uploadBytes)))
}

func TestAStopWaitsForBytesAtTheGateThoughAReplyHasComeSince(t *testing.T) {
	r, gate := newGatedRelay(t)
	app, far := establish(t, r, gate)
	testkit.Must(io.WriteString(app, "quit"))
	gate.awaitHolds(t, 1)
	testkit.Must(io.WriteString(far, "hi"))
	testkit.Must(io.ReadFull(app, make([]byte, len("hi"))))
	testkit.Check(t, app.Close())
	gate.awaitHolds(t, 2)
	if !r.mayHaveUnsent() {
		t.Error("the app's last words would be dropped")
	}
	gate.decide(nil)
	if got, err := io.ReadAll(far); string(got) != "quit" || err != nil || r.mayHaveUnsent() {
		t.Errorf("the outside has read %q and %v, and that a stop waits is %v", got, err, r.mayHaveUnsent())
	}
}

func TestNoQueryLeavesForStateThatDoesNotCommit(t *testing.T) {
	resolver := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = resolver.Close() }()
	resolvers := []netip.AddrPort{resolver.LocalAddr().(*net.UDPAddr).AddrPort()}
	r, gate := newGatedRelay(t)
	ask := func(query string, outcome error) {
		r.running.Go(func() { _, _ = r.resolve(resolvers, []byte(query)) })
		gate.awaitHolds(t, 1)
		gate.decide(outcome)
	}
	ask("undone", errDeposed)
	r.running.Wait()
	ask("committed", nil)
	first := make([]byte, maxQueryBytes)
	if got := string(first[:testkit.Must(resolver.Read(first))]); got != "committed" {
		t.Errorf("the resolver was asked %q", got)
	}
}
