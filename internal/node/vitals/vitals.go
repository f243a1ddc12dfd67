// Package vitals measures how often a node's host stalls it, and how many of its packets are lost. When either is
// high it asks the nearest nodes for their figures, and has package limp judge. A [Cover] meanwhile has a calmer
// node at the same site take its clients.
//
// [Watch.Run] owns the one other goroutine, which has a thread to itself.
package vitals

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	// method asks a node for its [limp.Signs]. One of a release that lacks it counts as doing no better.
	method     = "node.vitals"
	askTimeout = 1500 * time.Millisecond
	maxAsked   = 7
	warnEvery  = 30 * time.Second
)

// Config is what a Watch works with.
type Config struct {
	Site  id.Site
	Peers *peer.Mesh
	Nodes func() []catalog.Node
	// Report is told the node's health every second.
	Report func(limp.Health)
	// Fled is set when a primary leaves because the node limps.
	Fled   *atomic.Bool
	Logger *slog.Logger
}

// Watch watches one node.
type Watch struct {
	cfg   Config
	began time.Time
	// processors is the kernel's count at the last look.
	processors threads.Processors

	mu     sync.Mutex
	judge  limp.Judge
	stalls limp.Count // in this second
	busy   float64
}

// New returns a Watch that answers other nodes at once. It must then be run.
func New(cfg Config) *Watch {
	w := &Watch{cfg: cfg, began: time.Now(), processors: threads.ReadProcessors()}
	peer.HandleJSON(cfg.Peers, method, func(_ context.Context, _ id.Node, asker id.Site) (limp.Signs, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.judge.Signs(time.Since(w.began), asker), nil
	})
	return w
}

// Run returns when ctx ends.
func (w *Watch) Run(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		if err := probeStalls(ctx, w.countProbe); err != nil {
			w.cfg.Logger.Warn("the node cannot tell whether its host stalls it", "error", err)
		}
	})
	warning := rate.Sometimes{Interval: warnEvery}
	for tick := time.Tick(time.Second); notify.Await(ctx, tick); {
		var peers []limp.Signs
		if troubled := w.observe(); troubled {
			warning.Do(func() { w.cfg.Logger.Warn("the node is being stalled, or is losing packets") })
			peers = w.askPeers(ctx)
		}
		w.cfg.Report(w.compare(peers))
	}
}

// Busy returns the share of the processors that was used or withheld in the last seconds.
func (w *Watch) Busy() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.busy
}

func (w *Watch) countProbe(stalled bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stalls.All++
	if stalled {
		w.stalls.Bad++
	}
}

func (w *Watch) observe() (troubled bool) {
	second := limp.Second{Losses: takeLosses(w.cfg.Peers, w.cfg.Site, w.cfg.Nodes())}
	// A host may wake a sleeping thread promptly and starve a busy one, which only the kernel's count shows.
	// Only the probe shows a host that keeps no such count, or a frozen control group.
	before := w.processors
	w.processors = threads.ReadProcessors()
	second.Asked, second.Stolen = w.processors.SharesSince(before)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy = (w.busy + second.Asked) / 2
	second.Stalls, w.stalls = w.stalls.AtLeast(second.Stolen), limp.Count{}
	return w.judge.Observe(time.Since(w.began), second)
}

// links is the part of a [peer.Mesh] that knows of losses.
type links interface {
	TakePacketCounts(id.Node) (sent, lost int64)
	Fills(id.Node) bool
}

// takeLosses returns the packets that have gone to each other site. It returns none while this node fills a link,
// which the paths to several sites may share: its own backlog loses those, and would at any other node.
func takeLosses(mesh links, own id.Site, nodes []catalog.Node) map[id.Site]limp.Count {
	losses, fills := map[id.Site]limp.Count{}, false
	for _, n := range nodes {
		if sent, lost := mesh.TakePacketCounts(n.Name); n.Site != own && sent > 0 {
			losses[n.Site] = losses[n.Site].Plus(limp.Count{Bad: lost, All: sent})
		}
		fills = fills || n.Site != own && mesh.Fills(n.Name)
	}
	if fills {
		return nil
	}
	return losses
}

// askPeers asks the nearest nodes, since those would take this one's members.
func (w *Watch) askPeers(ctx context.Context) (signs []limp.Signs) {
	mesh := w.cfg.Peers
	var nodes []id.Node
	for _, n := range w.cfg.Nodes() {
		if n.Name != mesh.Self() && mesh.Alive(n.Name) {
			nodes = append(nodes, n.Name)
		}
	}
	slices.SortFunc(nodes, func(a, b id.Node) int { return cmp.Compare(mesh.RTT(a), mesh.RTT(b)) })
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, reply := range peer.CallAll[limp.Signs](ctx, mesh, nodes[:min(len(nodes), maxAsked)], method, w.cfg.Site) {
		signs = append(signs, reply.Value)
	}
	return signs
}

func (w *Watch) compare(peers []limp.Signs) limp.Health {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Since(w.began)
	if w.cfg.Fled.Swap(false) {
		w.judge.NoteFlight()
	}
	if len(peers) > 0 {
		w.judge.Compare(now, peers)
	}
	return w.judge.Health(now)
}
