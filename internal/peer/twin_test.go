package peer_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Whichever finds the other ends, and one must be left.
func TestOfTwoTwinsOnlyOneFindsTheOther(t *testing.T) {
	t.Parallel()
	signer := authority(t)
	a, b := peertest.Listen(t, signer, "a"), peertest.Listen(t, signer, "a")
	if a.HasTwinAt(t.Context(), a.Addr()) || b.HasTwinAt(t.Context(), b.Addr()) {
		t.Fatal("a process takes itself for another")
	}
	testkit.Await(t, "the twin is found", func() bool {
		began := time.Now()
		found := a.HasTwinAt(t.Context(), b.Addr())
		if !found && time.Since(began) < 2*time.Second { // A starved machine can use up the question's time, which is the only excuse.
			t.Fatal("the twin is not found")
		}
		return found
	})
	if b.HasTwinAt(t.Context(), a.Addr()) {
		t.Error("one that is about to end is found by the other")
	}

	for range 20 {
		a, b := peertest.Listen(t, signer, "a"), peertest.Listen(t, signer, "a")
		found := make(chan bool)
		go func() { found <- a.HasTwinAt(t.Context(), b.Addr()) }()
		if byB, byA := b.HasTwinAt(t.Context(), a.Addr()), <-found; byA && byB {
			t.Fatal("two that ask at once both end")
		}
	}
}

const sharedAddr = "a.example:7000"

// observer is a third node, for which sharedAddr leads where the test says.
type observer struct {
	*peer.Mesh
	target atomic.Pointer[peer.Mesh]
}

func (*observer) Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }

func (o *observer) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", o.target.Load().Addr())
}

func newObserver(t *testing.T, signer *pki.Authority, name string, target *peer.Mesh) *observer {
	o := &observer{}
	o.target.Store(target)
	o.Mesh = testkit.Must(peer.New(peer.Config{Credentials: testkit.Must(signer.Issue(pki.Node, name)), Listen: "127.0.0.1:0", Network: o}))
	t.Cleanup(func() { _ = o.Close() })
	o.SetPeers(map[id.Node]string{"a": sharedAddr})
	testkit.Check(t, o.Await(t.Context(), "a"))
	return o
}

func (o *observer) hear(t *testing.T, askers ...*peer.Mesh) {
	for _, asker := range askers {
		asker.SetPeers(map[id.Node]string{o.Self(): o.Addr()})
		testkit.Check(t, asker.Await(t.Context(), o.Self()))
	}
}

func TestAThirdNodeEndsTheTwinThatTheAddressDoesNotLeadTo(t *testing.T) {
	t.Parallel()
	for name, moved := range map[string]bool{"its session is with the other": false, "the address has moved since its session began": true} {
		t.Run(name, func(t *testing.T) {
			signer := authority(t)
			reached, other := peertest.Listen(t, signer, "a"), peertest.Listen(t, signer, "a")
			c := newObserver(t, signer, "c", reached)
			c.hear(t, reached, other)
			if moved {
				reached, other = other, reached
				c.target.Store(reached)
			}
			if other.HasTwinFrom(t.Context(), "c", "elsewhere:7000") {
				t.Fatal("one ends for a twin at an address that it does not advertise")
			}
			testkit.Await(t, "the other has found its twin", func() bool {
				if reached.HasTwinFrom(t.Context(), "c", sharedAddr) {
					t.Fatal("the one that the address leads to ends")
				}
				return other.HasTwinFrom(t.Context(), "c", sharedAddr)
			})
		})
	}
}

func TestTwinsThatThirdNodesDisagreeAboutDoNotBothEnd(t *testing.T) {
	t.Parallel()
	signer := authority(t)
	for range 10 {
		a, b := peertest.Listen(t, signer, "a"), peertest.Listen(t, signer, "a")
		newObserver(t, signer, "c", b).hear(t, a)
		newObserver(t, signer, "d", a).hear(t, b)
		found := make(chan bool)
		go func() { found <- a.HasTwinFrom(t.Context(), "c", sharedAddr) }()
		byB, byA := b.HasTwinFrom(t.Context(), "d", sharedAddr), <-found
		testkit.Await(t, "one has found the other", func() bool {
			byA = byA || a.HasTwinFrom(t.Context(), "c", sharedAddr)
			byB = byB || b.HasTwinFrom(t.Context(), "d", sharedAddr)
			return byA || byB
		})
		if byA && byB {
			t.Fatal("both end")
		}
	}
}

// The old process's pongs keep its session alive, as late packets would, though no new connection reaches it.
func TestWhatIsLateFromBeforeARestartEndsNobody(t *testing.T) {
	t.Parallel()
	signer := authority(t)
	old, restarted := peertest.Listen(t, signer, "a"), peertest.Listen(t, signer, "a")
	c := newObserver(t, signer, "c", old)
	c.target.Store(restarted)
	c.hear(t, old, restarted)
	for range 10 {
		if restarted.HasTwinFrom(t.Context(), "c", sharedAddr) {
			t.Fatal("the new process ends")
		}
	}
}
