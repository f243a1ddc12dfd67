package telemetry

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// methodHealth tells a node the sender's [limp.Health]. One of a release that lacks it does without.
	methodHealth = "node.health"
	// A node tells the others every tellEvery, or less often if that would leave under tellGap for each.
	tellEvery, tellGap = time.Second, 25 * time.Millisecond
	// What a node has told is believed for this many intervals.
	believedFor = 10
	// A forecast changes slowly, so a node that has nothing else to tell skips this many intervals.
	forecastSkips = 3
)

// HealthBoard has every node's [limp.Health], so that all primaries judge a node alike, and a new one
// knows as much as the last. A calm node sends nothing. It is safe for concurrent use.
type HealthBoard struct {
	peers *peer.Mesh
	nodes func() []catalog.Node
	// OwnChanged is signalled by [HealthBoard.Set].
	OwnChanged notify.Signal
	// FirstStrain is signalled when [HealthBoard.AnyStrained] begins to hold.
	FirstStrain notify.Signal
	// Fled is set by a primary that leaves this node because it limps, and cleared by whoever judges the node.
	Fled atomic.Bool

	mu    sync.Mutex
	own   limp.Health
	heard map[id.Node]heardHealth
	// strainedUntil is when the last of those that told of strain runs out.
	strainedUntil time.Time
	// stalling counts those in heard that have a [limp.Health.ReadDelay], so that a calm cluster's reads take no lock.
	stalling atomic.Int32
}

type heardHealth struct {
	limp.Health
	until time.Time
}

// NewHealthBoard returns a HealthBoard that hears other nodes at once. It must be run to tell them anything.
func NewHealthBoard(peers *peer.Mesh, nodes func() []catalog.Node) *HealthBoard {
	b := &HealthBoard{peers: peers, nodes: nodes, heard: map[id.Node]heardHealth{}}
	peer.HandleJSON(peers, methodHealth, func(_ context.Context, from id.Node, health limp.Health) (struct{}, error) {
		until := time.Now().Add(believedFor * b.interval())
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.heard[from].ReadDelay() > 0 {
			b.stalling.Add(-1)
		}
		if health.ReadDelay() > 0 {
			b.stalling.Add(1)
		}
		b.heard[from] = heardHealth{health, until}
		if health.Strained() {
			if !time.Now().Before(b.strainedUntil) {
				b.FirstStrain.Broadcast()
			}
			b.strainedUntil = until
		}
		return struct{}{}, nil
	})
	return b
}

func (b *HealthBoard) interval() time.Duration {
	return max(tellEvery, time.Duration(len(b.nodes()))*tellGap)
}

// Set takes this node's own health.
func (b *HealthBoard) Set(health limp.Health) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if health != b.own {
		b.own = health
		b.OwnChanged.Broadcast()
	}
}

// Of returns a node's health. One that has said nothing lately counts as calm.
func (b *HealthBoard) Of(node id.Node) limp.Health {
	b.mu.Lock()
	defer b.mu.Unlock()
	if node == b.peers.Self() {
		return b.own
	}
	if heard, known := b.heard[node]; known && time.Now().Before(heard.until) {
		return heard.Health
	}
	return limp.Health{}
}

// StallAt returns what a read is spared by avoiding a node. One that has come in at this node is spared nothing.
func (b *HealthBoard) StallAt(node id.Node) time.Duration {
	if b.stalling.Load() == 0 || node == b.peers.Self() {
		return 0
	}
	return b.Of(node).ReadDelay()
}

// AnyStrained reports whether any other node has lately been under strain.
func (b *HealthBoard) AnyStrained() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.strainedUntil)
}

// Run keeps the other nodes told, until ctx ends.
func (b *HealthBoard) Run(ctx context.Context) {
	var calm, told limp.Health
	self := b.peers.Self()
	hasNews := func() bool { return told != calm || b.Of(self) != calm }
	for ctx.Err() == nil && b.OwnChanged.Until(ctx, hasNews) == nil {
		told = b.Of(self)
		var others []id.Node
		for _, n := range b.nodes() {
			if n.Name != self && b.peers.Alive(n.Name) {
				others = append(others, n.Name)
			}
		}
		round, cancel := context.WithTimeout(ctx, b.interval())
		peer.CallAll[struct{}](round, b.peers, others, methodHealth, told)
		<-round.Done()
		cancel()
		if !told.Strained() {
			pause, cancel := context.WithTimeout(ctx, forecastSkips*b.interval())
			_ = b.OwnChanged.Until(pause, func() bool { return b.Of(self).Strained() }) // It usually runs out.
			cancel()
		}
	}
}
