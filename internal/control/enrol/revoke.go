package enrol

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	methodRevoke = "enrol.revoke"
	// tellTimeout bounds telling a node that is alive but slow.
	tellTimeout = 5 * time.Second
)

// Reach says how far a revocation has come.
type Reach struct {
	// Untold nodes will hear it from the first peer that they meet.
	Untold []id.Node `json:"untold"`
	// Catalog is false if the catalog has yet to store it.
	Catalog bool `json:"catalog"`
}

// Revoke puts a node out of the cluster, and returns once all who can be told have been.
func (g *Registrar) Revoke(ctx context.Context, revocation pki.Revocation) (Reach, error) {
	if err := g.Catalog.LearnRevocations([]pki.Revocation{revocation}); err != nil {
		return Reach{}, err
	}
	g.Events.Record("", "node-revoked", fmt.Sprintf("an operator revoked %s", revocation.Name))
	reach := Reach{Untold: []id.Node{}}
	var publishing sync.WaitGroup
	publishing.Go(func() { reach.Catalog = g.Catalog.Connected() && g.Catalog.PublishRevocations(ctx) == nil })
	reach.Untold = append(reach.Untold, g.tell(ctx, catalog.Names(g.Catalog.Nodes()), []pki.Revocation{revocation})...)
	publishing.Wait()
	return reach, nil
}

// tell gives revocations to some nodes, and returns those that may not have them.
func (g *Registrar) tell(ctx context.Context, nodes []id.Node, revocations []pki.Revocation) (untold []id.Node) {
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	for _, r := range peer.CallAll[struct{}](ctx, g.Peers, nodes, methodRevoke, revocations) {
		if r.Err != nil {
			untold = append(untold, r.Node)
		}
		if r.Err != nil && !errors.Is(r.Err, peer.ErrNotSent) {
			g.Logger.Warn("a node could not be told of revocations", "peer", r.Node, "error", r.Err)
		}
	}
	return untold
}

// Run keeps the node's certificate renewed and its peers told, until ctx ends.
func (g *Registrar) Run(ctx context.Context) {
	var renewing sync.WaitGroup
	defer renewing.Wait()
	renewing.Go(func() { KeepRenewed(ctx, g.Credentials, g.Enrol, g.Logger) })
	g.spread(ctx)
}

// telling is what one process of a peer has been told. Revocations only ever
// grow in number, so a count says which.
type telling struct {
	boot        uint64
	revocations int
}

// spread gives every revocation to each process of each peer, which may have
// been away or have lost its disk.
func (g *Registrar) spread(ctx context.Context) {
	told := map[id.Node]telling{}
	for ctx.Err() == nil {
		peersChanged, catalogChanged := g.peersChanged.Wait(), g.Catalog.Changed()
		var retry <-chan time.Time
		if !g.catchUp(ctx, told) {
			retry = time.After(time.Second)
		}
		select {
		case <-peersChanged:
		case <-catalogChanged:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// catchUp reports whether every live peer is up to date.
func (g *Registrar) catchUp(ctx context.Context, told map[id.Node]telling) bool {
	revocations := g.Credentials.Revocations()
	if len(revocations) == 0 {
		return true
	}
	var behind []id.Node
	for _, node := range g.Catalog.Nodes() {
		if now := (telling{g.Peers.Boot(node.Name), len(revocations)}); g.Peers.Alive(node.Name) && told[node.Name] != now {
			behind, told[node.Name] = append(behind, node.Name), now
		}
	}
	untold := g.tell(ctx, behind, revocations)
	for _, node := range untold {
		delete(told, node)
	}
	return len(untold) == 0
}
