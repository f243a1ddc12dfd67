package peer

import (
	"context"
	"math"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

type lossyConn struct {
	net.Conn
	lossy  *atomic.Bool
	heldUp atomic.Uint64
}

func (c *lossyConn) Write(p []byte) (int, error) {
	if c.lossy.Load() {
		c.heldUp.Add(1)
	}
	return c.Conn.Write(p)
}

func (c *lossyConn) OutOfOrder() uint64 { return c.heldUp.Load() }
func (c *lossyConn) Resent() uint64     { return 0 }

const oceanTrip = 80 * time.Millisecond

func TestCallsUseMoreConnectionsOnlyWhilePacketsAreLost(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		network := &memoryNetwork{}
		a, b := startPair(t, network)
		b.Handle("echo", func(_ context.Context, _ id.Node, req []byte) ([]byte, error) { return req, nil })
		s := testkit.Must(a.sessionWith("b"))
		<-time.After(time.Nanosecond) // so that no heartbeat sets the round trip just as a call reads it
		connectionsUsedAfter := func(length time.Duration) int {
			for i := range int(length / (5 * time.Millisecond)) {
				<-time.After(5 * time.Millisecond)
				s.remote.rtt.Store(int64(oceanTrip))
				sent := strconv.Itoa(i)
				if reply, err := a.Call(t.Context(), "b", "echo", []byte(sent)); string(reply) != sent {
					t.Fatalf("call %s got %q, %v", sent, reply, err)
				}
			}
			used := map[*dialing]bool{}
			for range maxCallLanes {
				used[s.callLane(0)] = true
			}
			return len(used)
		}
		before := connectionsUsedAfter(2 * time.Second)
		network.lossy.Store(true)
		during := connectionsUsedAfter(3 * time.Second)
		network.lossy.Store(false)
		if after := connectionsUsedAfter(20 * time.Second); before != 1 || during < 10 || after != 1 {
			t.Errorf("calls used %d connections, then %d, then %d", before, during, after)
		}
		<-time.After(2 * time.Second) // for the handlers' idle goroutines to end
	})
}

func TestHowFarCallsAreSpread(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond, lossOut, lossBack float64
		callBytes                    int64
		least, most                  int
	}{
		"no loss":           {2000, 0, 0, 1000, 1, 1},
		"rare losses":       {2000, 0.0001, 0.0001, 1000, 1, 1},
		"few calls":         {20, 0.01, 0.01, 1000, 1, 1},
		"lost requests":     {1000, 0.01, 0, 1000, 7, 9},
		"lost replies":      {1000, 0, 0.01, 1000, 7, 9},
		"a very busy link":  {20000, 0.01, 0.01, 1000, maxCallLanes, maxCallLanes},
		"a link that fills": {1000, 0.01, 0.01, 4 * bulkyBytes, 1, 1},
	} {
		s := spread{reviewedAt: time.Unix(0, 0)}
		for range 20 {
			calls := c.perSecond * reviewEvery.Seconds()
			gapsInATrip := c.lossBack * c.perSecond * oceanTrip.Seconds() / float64(s.lanes())
			s.calls = int(calls)
			s.answered.Store(int64(calls))
			s.answeredBytes.Store(int64(calls) * c.callBytes)
			lost := losses{outOfOrder: uint64(calls * (1 - math.Exp(-gapsInATrip))), resent: uint64(calls * c.lossOut)}
			s.review(s.reviewedAt.Add(reviewEvery), oceanTrip, lost)
		}
		if s.lanes() < c.least || s.lanes() > c.most {
			t.Errorf("%s: %d connections", name, s.lanes())
		}
	}
}

// startLossyPair returns a session whose link loses packets, and both of its ends.
func startLossyPair(t *testing.T) (s *session, a, b *Mesh) {
	network := &memoryNetwork{}
	a, b = startPair(t, network)
	network.lossy.Store(true)
	<-time.After(time.Nanosecond) // so that no heartbeat sets the round trip just as a call reads it
	return testkit.Must(a.sessionWith("b")), a, b
}

// A link that is far too slow for its replies carries few of them, because the others' callers have left.
func TestBulkyCallsAreNotSpreadThoughMostGoUnanswered(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, a, b := startLossyPair(t)
		b.Handle("fetch", func(ctx context.Context, _ id.Node, req []byte) ([]byte, error) {
			if req[0] != 0 {
				<-ctx.Done()
			}
			return make([]byte, 4*bulkyBytes), nil
		})
		for i := range 400 {
			s.remote.rtt.Store(int64(oceanTrip))
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
			_, _ = a.Call(ctx, "b", "fetch", []byte{byte(i % 10)})
			<-ctx.Done()
			cancel()
		}
		if lanes := s.spread.lanes(); lanes != 1 {
			t.Errorf("calls use %d connections", lanes)
		}
		<-time.After(2 * time.Second) // for the handlers' idle goroutines to end
	})
}

func TestSpareConnectionsCloseOnceTheirCallsHaveEnded(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, a, b := startLossyPair(t)
		b.Handle("wait", func(ctx context.Context, _ id.Node, req []byte) ([]byte, error) {
			notify.Sleep(ctx, time.Duration(len(req))*time.Minute)
			return nil, ctx.Err()
		})
		connections := func() int { return len(b.server.inbound.from("a")) }
		<-time.After(time.Second)
		before := connections()
		for range 400 {
			<-time.After(5 * time.Millisecond)
			s.remote.rtt.Store(int64(oceanTrip))
			testkit.Must(a.Call(t.Context(), "b", "wait", nil))
		}
		during := connections()
		var long sync.WaitGroup
		for range 3 {
			long.Go(func() {
				if _, err := a.Call(t.Context(), "b", "wait", make([]byte, 2)); err != nil {
					t.Errorf("a long call failed: %v", err)
				}
			})
		}
		long.Wait()
		<-time.After(time.Minute)
		if during <= before+3 || connections() != before {
			t.Errorf("there were %d connections, then %d, then %d", before, during, connections())
		}
	})
}
