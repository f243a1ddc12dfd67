package peer

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// c restarts each time, so it has heard nothing by which it could expose b. The clocks move only as the test says.
func TestABootClockThatSlipsAgainstARestartedPeersEndsTheProcess(t *testing.T) {
	t.Parallel()
	authority := testkit.Must(pki.NewAuthority())
	var rewound, received, clockOfB, clockOfC atomic.Int64
	start := func(node string, clock *atomic.Int64) *Mesh {
		m := testkit.Must(New(Config{
			Credentials: testkit.Must(authority.Issue(pki.Node, node)), Listen: "127.0.0.1:0",
			Rewound: func() { rewound.Add(1) }, DistrustsMemory: node == "b",
			BootClock: func() time.Duration { return time.Minute + time.Duration(clock.Load()) },
		}))
		t.Cleanup(func() { _ = m.Close() })
		return m
	}
	b := start("b", &clockOfB)
	getsThroughAfter := func(atB, atC time.Duration) bool {
		b.Withdraw(errors.New("its machine has stopped"))
		testkit.Await(t, "it is down", func() bool { return !b.Alive("c") })
		clockOfB.Add(int64(atB))
		clockOfC.Add(int64(atC))
		c := start("c", &clockOfC)
		defer c.Close()
		before := received.Load()
		c.OnMessage(func(id.Node, string, []byte) { received.Add(1) })
		c.SetPeers(map[id.Node]string{"b": b.Addr()})
		b.SetPeers(map[id.Node]string{"c": c.Addr()})
		b.Return()
		testkit.Await(t, "a message, or two refusals", func() bool {
			b.Send("c", "topic", []byte("vote"))
			return received.Load() > before || rewound.Load() > 1
		})
		return received.Load() > before
	}
	if !getsThroughAfter(0, 0) || !getsThroughAfter(time.Hour, time.Hour) || rewound.Load() > 0 {
		t.Fatal("a pause or a partition was taken for a restore")
	}
	if getsThroughAfter(time.Second, time.Minute) {
		t.Error("it has lost a minute, and its message was delivered")
	}
}

func TestOnePeersClockThatLeapsEndsNoProcess(t *testing.T) {
	t.Parallel()
	authority := testkit.Must(pki.NewAuthority())
	var rewound, leap atomic.Int64
	start := func(node string, ahead *atomic.Int64) *Mesh {
		m := testkit.Must(New(Config{
			Credentials: testkit.Must(authority.Issue(pki.Node, node)), Listen: "127.0.0.1:0", DownAfter: 10 * time.Second,
			Rewound: func() { rewound.Add(1) }, DistrustsMemory: node == "b",
			BootClock: func() time.Duration { return time.Minute + time.Duration(ahead.Load()) },
		}))
		t.Cleanup(func() { _ = m.Close() })
		return m
	}
	a, b := start("a", new(atomic.Int64)), start("b", new(atomic.Int64))
	a.SetPeers(map[id.Node]string{"b": b.Addr()})
	b.SetPeers(map[id.Node]string{"a": a.Addr()})
	testkit.Await(t, "a is up", func() bool { return b.Alive("a") })
	for range 2 {
		c := start("c", &leap)
		c.SetPeers(map[id.Node]string{"b": b.Addr()})
		b.SetPeers(map[id.Node]string{"a": a.Addr(), "c": c.Addr()})
		testkit.Await(t, "c is up", func() bool { return b.Alive("c") || rewound.Load() > 0 })
		testkit.Check(t, c.Close())
		leap.Add(int64(time.Hour))
	}
	if rewound.Load() > 0 {
		t.Error("b has taken itself for restored, though its session with a never broke")
	}
}

func TestOnlyAPeersClockThatGainsShowsASlip(t *testing.T) {
	const boot, other, s = 1 << 40, 2 << 40, time.Second
	for name, c := range map[string]struct {
		next       reading
		answeredAt time.Duration
		want       bool
	}{
		"in step":                  {readingOf(boot, 110*s), 10 * s, false},
		"slewed for an hour":       {readingOf(boot, 4000*s), 3600 * s, false},
		"it has stood still":       {readingOf(boot, 101*s), 60 * s, false},
		"it has rebooted":          {readingOf(other, 900*s), 10 * s, false},
		"a pong's number of 0.5.0": {90_000, 10 * s, false},
		"five seconds are missing": {readingOf(boot, 115*s), 10 * s, true},
	} {
		w := clockWitness{last: readingOf(boot, 100*s)}
		if w.gains(c.next, c.answeredAt) != c.want {
			t.Errorf("%s: want %t", name, c.want)
		}
	}
}
