package enrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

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
func (d *Desk) Revoke(ctx context.Context, revocation pki.Revocation) (Reach, error) {
	if err := d.Catalog.LearnRevocations([]pki.Revocation{revocation}); err != nil {
		return Reach{}, err
	}
	d.Events.Record("", "node-revoked", fmt.Sprintf("an operator revoked %s", revocation.Name))
	reach := Reach{Untold: []id.Node{}}
	var publishing sync.WaitGroup
	publishing.Go(func() { reach.Catalog = d.Catalog.Connected() && d.Catalog.PublishRevocations(ctx) == nil })
	var nodes []id.Node
	for _, node := range d.Catalog.Nodes() {
		nodes = append(nodes, node.Name)
	}
	told := d.tell(ctx, nodes, []pki.Revocation{revocation})
	publishing.Wait()
	for i, node := range nodes {
		if !told[i] {
			reach.Untold = append(reach.Untold, node)
		}
	}
	return reach, nil
}

// tell reports which of the nodes now hold the revocations.
func (d *Desk) tell(ctx context.Context, nodes []id.Node, revocations []pki.Revocation) []bool {
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	told := make([]bool, len(nodes))
	var telling sync.WaitGroup
	for i, node := range nodes {
		telling.Go(func() {
			_, err := peer.CallJSON[struct{}](ctx, d.Peers, node, methodRevoke, revocations)
			if told[i] = err == nil; err != nil && !errors.Is(err, peer.ErrNotSent) {
				d.Logger.Warn("a node could not be told of revocations", "peer", node, "error", err)
			}
		})
	}
	telling.Wait()
	return told
}

// Run keeps the node's certificate renewed and its peers told, until ctx ends.
func (d *Desk) Run(ctx context.Context) {
	var renewing sync.WaitGroup
	defer renewing.Wait()
	renewing.Go(func() { KeepRenewed(ctx, d.Credentials, d.Enrol, d.Logger) })
	d.spread(ctx)
}

// telling is what one process of a peer has been told. Revocations only ever
// grow in number, so a count says which.
type telling struct {
	boot        uint64
	revocations int
}

// spread gives every revocation to each process of each peer, which may have
// been away or have lost its disk.
func (d *Desk) spread(ctx context.Context) {
	told := map[id.Node]telling{}
	for ctx.Err() == nil {
		peersChanged, catalogChanged := d.peersChanged.Wait(), d.Catalog.Changed()
		var retry <-chan time.Time
		if !d.catchUp(ctx, told) {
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
func (d *Desk) catchUp(ctx context.Context, told map[id.Node]telling) bool {
	revocations := d.Credentials.Revocations()
	if len(revocations) == 0 {
		return true
	}
	var behind []id.Node
	var due []telling
	for _, node := range d.Catalog.Nodes() {
		if now := (telling{d.Peers.Boot(node.Name), len(revocations)}); d.Peers.Alive(node.Name) && told[node.Name] != now {
			behind, due = append(behind, node.Name), append(due, now)
		}
	}
	heard := d.tell(ctx, behind, revocations)
	for i, node := range behind {
		if heard[i] {
			told[node] = due[i]
		}
	}
	return !slices.Contains(heard, false)
}
