package peer_test

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// watch returns a function that lists what Alive said at each change.
func watch(m *peer.Mesh) func() []bool {
	var mu sync.Mutex
	var seen []bool
	m.OnChange(func(node id.Node) {
		mu.Lock()
		defer mu.Unlock()
		seen = append(seen, m.Alive(node))
	})
	return func() []bool {
		mu.Lock()
		defer mu.Unlock()
		// The change that first brought the peer up may still have been on its way.
		if len(seen) > 0 && seen[0] {
			return slices.Clone(seen[1:])
		}
		return slices.Clone(seen)
	}
}

func TestOneWayPartitionIsDownAtBothEnds(t *testing.T) {
	t.Parallel()
	c := peertest.New(t, "a", "b", "c")
	c.Cut("a", "b")
	c.Await("a", "b", false)
	c.Await("b", "a", false)
	if !c.Mesh("c").Alive("a") || !c.Mesh("c").Alive("b") {
		t.Error("a node outside the partition lost a peer")
	}
	if _, err := c.Mesh("a").Call(t.Context(), "b", "any", nil); !errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a call to a node that is down gave %v", err)
	}
	c.Heal()
	c.Await("a", "b", true)
	c.Await("b", "a", true)
}

func TestANodeThatHasWithdrawnIsDownAtBothEndsUntilItReturns(t *testing.T) {
	t.Parallel()
	c := peertest.New(t, "a", "b", "c")
	c.Mesh("a").Withdraw(errors.New("a test"))
	c.Await("a", "b", false)
	c.Await("b", "a", false)
	// Noticing a real loss takes as long as several attempts to reconnect.
	c.Isolate("c")
	c.Await("b", "c", false)
	if c.Mesh("a").Alive("b") || c.Mesh("b").Alive("a") {
		t.Error("the node came back by itself")
	}
	c.Mesh("a").Return()
	c.Await("a", "b", true)
	c.Await("b", "a", true)
}

func TestANodeThatHasWithdrawnSaysSo(t *testing.T) {
	t.Parallel()
	c := peertest.New(t, "a", "b")
	c.Mesh("a").Withdraw(errors.New("a test"))
	testkit.Await(t, "b to know why a is down", func() bool {
		return slices.ContainsFunc(c.Mesh("b").Stats(), func(s peer.Stats) bool { return s.Node == "a" && strings.Contains(s.Problem, "withdrawn") })
	})
}

func TestRoundTripLongerThanTheTimeoutIsNotDown(t *testing.T) {
	t.Parallel()
	const rtt = 900 * time.Millisecond
	c := peertest.New(t, "a", "b")
	_ = c.Mesh("a").Close()
	c.SetRTT("a", "b", rtt)
	a := c.Start("a")
	c.Await("a", "b", true)
	c.Mesh("b").Handle("echo", echo)
	for range 3 {
		if _, err := a.Call(t.Context(), "b", "echo", nil); err != nil {
			t.Fatal(err)
		}
	}
	if s := a.Stats()[0]; s.Downs != 0 || s.RTT < rtt {
		t.Errorf("stats are %+v, want no downs and a round trip of at least %v", s, rtt)
	}
}

func TestQuickSilentRestartIsReported(t *testing.T) {
	t.Parallel()
	c := peertest.New(t, "a", "b")
	a := c.Mesh("a")
	changes, boot := watch(a), a.Boot("b")
	c.Isolate("b")
	_ = c.Mesh("b").Close()
	c.Start("b")
	c.Heal()
	peertest.Until(t, "down and up", func() bool { return slices.Equal(changes(), []bool{false, true}) })
	if a.Boot("b") == boot {
		t.Error("the boot number did not change")
	}
}

func TestSilenceEndsWhatIsInFlightAtBothEnds(t *testing.T) {
	t.Parallel()
	c := peertest.New(t, "a", "b")
	a, b := c.Mesh("a"), c.Mesh("b")
	var entered, left atomic.Int32
	b.Handle("hang", func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
		entered.Add(1)
		defer left.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	b.HandleStream("flood", func(_ context.Context, _ id.Node, s io.ReadWriter) (err error) {
		entered.Add(1)
		defer left.Add(1)
		for err == nil {
			_, err = s.Write(make([]byte, 1<<20))
		}
		return err
	})
	called := make(chan error)
	go func() {
		_, err := a.Call(t.Context(), "b", "hang", nil)
		called <- err
	}()
	stream := open(t, a, "b", "flood")
	peertest.Until(t, "both handlers to start", func() bool { return entered.Load() == 2 })

	c.Isolate("b")
	if err := <-called; err == nil || errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a call that was handled gave %v", err)
	}
	if _, err := io.Copy(io.Discard, stream); err == nil || errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a broken stream ended with %v", err)
	}
	peertest.Until(t, "both handlers to end", func() bool { return left.Load() == 2 })

	c.Await("a", "b", false) // its calls fail a moment before it says so
	c.Heal()
	c.Await("a", "b", true)
	b.Handle("echo", echo)
	if _, err := a.Call(t.Context(), "b", "echo", nil); err != nil || entered.Load() != 2 {
		t.Errorf("after the heal: error %v, and %d handlers ran in all, want 2", err, entered.Load())
	}
}

func TestStrangersAreNotPeers(t *testing.T) {
	t.Parallel()
	ours, theirs := authority(t), authority(t)
	a := peertest.Listen(t, ours, "a")
	foreign := peertest.Listen(t, theirs, "foreign")
	a.SetPeers(map[id.Node]string{"foreign": foreign.Addr(), "b": peertest.Listen(t, ours, "c").Addr()})
	for i, want := range []string{`reached node "c" instead of node "b"`, "not of this cluster"} {
		peertest.Until(t, want, func() bool { return strings.Contains(a.Stats()[i].Problem, want) })
	}
	admin, err := ours.Issue(pki.Admin, "root")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := peer.New(peer.Config{Credentials: admin, Listen: "127.0.0.1:0"}); err == nil {
		t.Error("a mesh started with an administrator's certificate")
	}
}

func TestSetPeersFollowsAddresses(t *testing.T) {
	t.Parallel()
	ca := authority(t)
	a := peertest.Listen(t, ca, "a")
	for range 2 {
		b := peertest.Listen(t, ca, "b")
		a.SetPeers(map[id.Node]string{"a": "ignored", "b": b.Addr()})
		if err := a.Await(t.Context(), "b"); err != nil || a.Boot("b") != b.Boot("b") {
			t.Fatalf("reached boot %d, want %d: %v", a.Boot("b"), b.Boot("b"), err)
		}
	}
	a.SetPeers(nil)
	if a.Alive("b") || !a.Alive("a") {
		t.Error("with no peers, only the node itself should be alive")
	}
}

func TestCloseLeavesNoGoroutines(t *testing.T) {
	before := runtime.NumGoroutine()
	t.Run("cluster", func(t *testing.T) {
		c := peertest.New(t, "a", "b", "c")
		c.Mesh("b").HandleStream("echo", echoStream)
		open(t, c.Mesh("a"), "b", "echo")
		c.Isolate("c")
		c.Await("a", "c", false)
	})
	peertest.Until(t, "goroutines to end", func() bool { return runtime.NumGoroutine() <= before })
}

func authority(t testing.TB) *pki.Authority {
	t.Helper()
	a, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return a
}
