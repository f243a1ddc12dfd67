package peer

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAProcessThatIsPutBackLearnsOfItFromAPeerAndSendsNothing(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	testkit.Check(t, err)
	var rewound, mistaken atomic.Int64
	var received sync.Map
	start := func(node string, told *atomic.Int64) *Mesh {
		credentials, err := authority.Issue(pki.Node, node)
		testkit.Check(t, err)
		m, err := New(Config{Credentials: credentials, Listen: "127.0.0.1:0", Rewound: func() { told.Add(1) }})
		testkit.Check(t, err)
		t.Cleanup(func() { _ = m.Close() })
		return m
	}
	b, c := start("b", &rewound), start("c", &mistaken)
	c.OnMessage(func(_ id.Node, topic string, _ []byte) { received.Store(topic, true) })
	c.SetPeers(map[id.Node]string{"b": b.Addr()})
	b.SetPeers(map[id.Node]string{"c": c.Addr()})
	heard := &c.remote("b").highestPong
	// reconnect breaks all connections, and reports whether a message then gets through.
	reconnect := func(topic string, meanwhile func()) (delivered bool) {
		b.Withdraw(errors.New("its machine has stopped"))
		testkit.Await(t, "both are down", func() bool { return !b.Alive("c") && !c.Alive("b") })
		meanwhile()
		b.Return()
		testkit.Await(t, "a message, or two refusals", func() bool {
			b.Send("c", topic, []byte("vote"))
			_, delivered = received.Load(topic)
			return delivered || rewound.Load() > 1
		})
		return delivered
	}
	testkit.Await(t, "some pongs", func() bool { return heard.Load() > 2 })
	if !reconnect("paused", func() {}) || rewound.Load() > 0 {
		t.Fatal("a pause was taken for a restore")
	}
	// It has talked for a day since its snapshot.
	if reconnect("restored", func() { heard.Add(24 * 60 * 60) }) {
		t.Error("it has forgotten what it said, and its message was delivered")
	}

	// The process that starts next is another, whatever the last one said.
	testkit.Check(t, b.Close())
	b = start("b", &mistaken)
	b.SetPeers(map[id.Node]string{"c": c.Addr()})
	testkit.Await(t, "it reaches its peer", func() bool { return b.Alive("c") })
	if mistaken.Load() > 0 {
		t.Error("a restart was taken for a restore")
	}
}
