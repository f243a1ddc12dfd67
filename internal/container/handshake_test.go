package container

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// The listener's queue has one place. Whoever is told that it has connected must be the next to be accepted.
func TestNoConnectionCountsAsMadeThatAFullListenQueueHasDropped(t *testing.T) {
	t.Parallel()
	const callers, rounds = 8, 40
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	raw, to := testkit.Must(listener.SyscallConn()), netip.MustParseAddrPort(listener.Addr().String())
	testkit.Check(t, raw.Control(func(fd uintptr) { testkit.Check(t, syscall.Listen(int(fd), 0)) }))

	var h handshakes
	here := func(work func() error) error { return work() }
	ctx, cancel := context.WithCancel(t.Context())
	var dialing sync.WaitGroup
	defer dialing.Wait()
	defer cancel()
	for range rounds {
		made := make(chan net.Conn, callers)
		for range callers {
			dialing.Go(func() {
				if conn, err := h.dial(ctx, here, to.Addr(), to); err == nil {
					made <- conn
				} else if ctx.Err() == nil {
					t.Error(err)
					made <- nil
				}
			})
		}
		for range callers {
			ours := <-made
			if ours == nil {
				return
			}
			theirs := testkit.Must(listener.Accept())
			if theirs.RemoteAddr().String() != ours.LocalAddr().String() {
				t.Fatalf("%v counts as connected, but the listener has %v", ours.LocalAddr(), theirs.RemoteAddr())
			}
			testkit.Check(t, theirs.Close())
			if _, err := ours.Read(make([]byte, 1)); err != io.EOF { //nolint:errorlint // it is never wrapped
				t.Fatal(err)
			}
			testkit.Check(t, ours.Close())
		}
	}
	testkit.Check(t, listener.Close())
	if _, err := h.dial(ctx, here, to.Addr(), to); !errors.Is(err, unix.ECONNREFUSED) {
		t.Errorf("a port that nobody listens on gave %v", err)
	}
}

func TestADialThatWaitsAtOnePortHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	idle := netip.MustParseAddrPort(listener.Addr().String())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var h handshakes
	var dialing sync.WaitGroup
	defer dialing.Wait()
	defer cancel()
	waits, markWaiting := context.WithCancel(ctx)
	defer markWaiting()
	dialing.Go(func() {
		isFull := func(func() error) error { markWaiting(); return errNoRoom } // It makes no socket.
		_, _ = h.dial(ctx, isFull, idle.Addr(), netip.AddrPortFrom(idle.Addr(), idle.Port()+1))
	})
	<-waits.Done()
	conn, err := h.dial(ctx, func(work func() error) error { return work() }, idle.Addr(), idle)
	if err != nil {
		t.Fatalf("the idle port gave %v", err)
	}
	testkit.Check(t, conn.Close())
}

func TestNoListenerDefersAccepting(t *testing.T) {
	wantOutput(t, probe("defer-accept", ""), "0 <nil>")
	wantOutput(t, of("alice", "defer-accept", ""), "0 <nil>")
}

func TestAHandshakeWhoseLastPacketIsDroppedIsBegunAgain(t *testing.T) {
	var h handshakes
	h.hasBeenFull.Store(true)
	dialPastDroppedPackets(t, &h)
}

func TestAHandshakeThatLosesAQueuesFirstOverflowIsBegunAgain(t *testing.T) {
	if !testkit.KnownBug(t, "has no place") {
		for range 10 { // A reply that is a millisecond late passes for an earlier overflow.
			dialPastDroppedPackets(t, new(handshakes))
		}
	}
}

// A listener that defers accepting drops a handshake's last packet, as one does whose last place has just been taken.
func dialPastDroppedPackets(t *testing.T, h *handshakes) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	raw, to := testkit.Must(listener.SyscallConn()), netip.MustParseAddrPort(listener.Addr().String())
	toDrop := maxUnplaced - 1
	dropping := func(work func() error) error {
		testkit.Check(t, raw.Control(func(fd uintptr) {
			testkit.Check(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 600*max(toDrop, 0)))
		}))
		toDrop--
		return work()
	}
	conn := testkit.Must(h.dial(t.Context(), dropping, to.Addr(), to))
	defer conn.Close()
	if toDrop >= 0 {
		t.Error("a connection that counts as made has no place in the queue")
	}
}
