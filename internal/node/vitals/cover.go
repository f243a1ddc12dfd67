package vitals

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// coverMethod takes a [limp.Plea].
	coverMethod = "node.cover"
	renewEvery  = limp.CoverLasts / 4
)

// CoverConfig is what a Cover works with.
type CoverConfig struct {
	Peers *peer.Mesh
	Nodes func() []catalog.Node
	// Health gives any node's, and OwnChanged is signalled when this node's changes.
	Health     func(id.Node) limp.Health
	OwnChanged *notify.Signal
	// Busy is the share of the processors that is in use.
	Busy func() float64
	// InRotation reports whether a load balancer would send this node clients, were it not covered.
	// MayCover reports whether one is doing so.
	InRotation, MayCover func() bool
	Record               func(kind, message string)
}

// Cover runs a [limp.Cover]: it finds a neighbour to take a strained node's clients, and answers such pleas.
// It is safe for concurrent use.
type Cover struct {
	cfg   CoverConfig
	began time.Time

	mu    sync.Mutex
	cover limp.Cover
}

// NewCover returns a Cover that answers other nodes at once. It must be run to ask them anything.
func NewCover(cfg CoverConfig) *Cover {
	c := &Cover{cfg: cfg, began: time.Now()}
	peer.HandleJSON(cfg.Peers, coverMethod, func(_ context.Context, from id.Node, plea limp.Plea) (bool, error) {
		own, busy, mayCover := c.own(), cfg.Busy(), cfg.MayCover()
		c.mu.Lock()
		defer c.mu.Unlock()
		return mayCover && c.cover.Grant(time.Since(c.began), own, busy, from, plea), nil
	})
	return c
}

func (c *Cover) own() limp.Health { return c.cfg.Health(c.cfg.Peers.Self()) }

func (c *Cover) by() (id.Node, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cover.By(time.Since(c.began))
}

// IsCovered reports whether the node's health check is to fail.
func (c *Cover) IsCovered() bool {
	by, isCovered := c.by()
	return isCovered && c.cfg.Peers.Alive(by)
}

// Run returns when ctx ends. A calm node does nothing meanwhile.
func (c *Cover) Run(ctx context.Context) {
	wasCovered := false
	hasWork := func() bool { return wasCovered || c.own().Strained() }
	for c.cfg.OwnChanged.Until(ctx, hasWork) == nil {
		if c.cfg.InRotation() {
			c.plead(ctx)
		}
		by, isCovered := c.by()
		switch {
		case isCovered && !wasCovered:
			c.cfg.Record("clients-passed", fmt.Sprintf("the node fails its health check, so that %s takes its clients, "+
				"because its host stalls it for up to %.0f%% of the time", by, 100*c.own().Peak))
		case wasCovered && !isCovered:
			c.cfg.Record("clients-returned", fmt.Sprintf("the node no longer leaves its clients to %s", by))
		}
		wasCovered = isCovered
		if !notify.Sleep(ctx, renewEvery) {
			return
		}
	}
}

// canStandIn reports whether every client that reaches one node could reach n. DNS would otherwise send some to
// another site, or have no answer for a service that is confined to this one.
func canStandIn(n, of catalog.Node) bool {
	hasIPv4 := n.PublicIPv4.IsValid() || !of.PublicIPv4.IsValid()
	hasIPv6 := n.PublicIPv6.IsValid() || !of.PublicIPv6.IsValid()
	return n.Site == of.Site && hasIPv4 && hasIPv6 && (n.HTTPSPort != 0 || of.HTTPSPort == 0)
}

// plead asks the neighbours in turn, until one agrees.
func (c *Cover) plead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, limp.CoverLasts)
	defer cancel()
	mesh, own, nodes := c.cfg.Peers, c.own(), c.cfg.Nodes()
	self := slices.IndexFunc(nodes, func(n catalog.Node) bool { return n.Name == mesh.Self() })
	for i, n := range nodes {
		if self < 0 || i == self || !canStandIn(n, nodes[self]) || !mesh.Alive(n.Name) {
			continue
		}
		askedAt, its := time.Since(c.began), c.cfg.Health(n.Name)
		c.mu.Lock()
		plea, mayAsk := c.cover.PleaTo(askedAt, own, n.Name, its)
		c.mu.Unlock()
		if !mayAsk {
			continue
		}
		granted, err := peer.CallJSON[bool](ctx, mesh, n.Name, coverMethod, plea)
		granted = granted && err == nil
		c.mu.Lock()
		if granted {
			c.cover.Granted(time.Since(c.began), askedAt, n.Name)
		} else {
			c.cover.Refused(time.Since(c.began), n.Name)
		}
		c.mu.Unlock()
		if granted {
			return
		}
	}
}
