// Package lease confirms a primary within its own site, by leases on two machines' clocks. Package endorse has the
// rule, and says why it is linearizable.
//
// Each node has a [Keeper], which holds the node's lease for each service whose reads ask for one. A leader has a
// [Holder], which checks its node's lease and that of a neighbour: another node at its site, which need not be a
// member. Leases are renewed only by such checks, so an idle service sends nothing.
// If either lease is missing, the read is confirmed as it would be without this package.
//
// Without declared hosts, a Keeper still reads its neighbours' clocks for staleness bounds, and times a lease alone
// for the ports that have `hold: sync` if its own clock is trusted.
//
// There is a goroutine for each question to a voter or a neighbour, and none lasts longer than a lease.
package lease

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
)

// forgetEvery is how often a Keeper drops the leases that nobody has checked since the last time.
const forgetEvery = time.Minute

// Network is what a [Keeper] needs of the mesh.
type Network interface {
	Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error)
	Handle(method string, fn func(ctx context.Context, from id.Node, req []byte) ([]byte, error))
	Answers(id.Node) bool
}

// Config joins a [Keeper] to its node.
type Config struct {
	Self id.Node
	// Host names the node's physical machine. Without one the node's leases confirm no linearizable read.
	Host string
	// TrustsClock says that no hypervisor can stop Clock. Without it, Clock counts only beside a second machine's.
	TrustsClock bool
	Network     Network
	// Clock is the boot clock, with all the time that it is known to have missed.
	Clock func() time.Duration
	// Neighbours returns the other nodes at the site.
	Neighbours func() []id.Node
}

// Keeper holds one node's leases. It is safe for concurrent use.
type Keeper struct {
	cfg     Config
	promise Promiser
	process uint64 // see [Clock]
	// Confirmed and Missed count the reads that this node's leaders have confirmed by leases, and those they could not.
	Confirmed, Missed atomic.Uint64

	mu sync.Mutex
	// A lease that is not checked goes from recent to older, and is then forgotten.
	recent, older map[id.Service]*endorse.Lease
	forgotAt      time.Duration
	neighbours    neighbours
	// unsentGlances has a key for each neighbour whose clock is being read.
	unsentGlances map[id.Node]*glance
}

// Promiser has a node's member promise to stay with a leader. It returns the zero value if that member will not.
type Promiser func(id.Service, endorse.Lead) endorse.Endorsement

// NewKeeper returns a Keeper that answers other nodes.
func NewKeeper(cfg Config, promise Promiser) *Keeper {
	k := &Keeper{cfg: cfg, promise: promise, recent: map[id.Service]*endorse.Lease{}}
	k.process, k.unsentGlances = rand.Uint64(), map[id.Node]*glance{}
	cfg.Network.Handle(methodClock, k.serveClock)
	cfg.Network.Handle(methodPromise, k.servePromise)
	cfg.Network.Handle(methodCheck, k.serveCheck)
	return k
}

// check is this node's half of the rule for two leases.
func (k *Keeper) check(service id.Service, claim *endorse.Claim) endorse.Check {
	if k.cfg.Host == "" {
		return endorse.Check{}
	}
	return k.checkAndRenew(service, claim)
}

// checkAndRenew says whether this node's lease confirms a claim, and renews the lease if that is due.
func (k *Keeper) checkAndRenew(service id.Service, claim *endorse.Claim) endorse.Check {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.cfg.Clock()
	lease := k.leaseOf(now, service)
	if renewal, isDue := lease.Renew(now); isDue {
		for _, node := range followers(claim) {
			go k.renew(lease, renewal, node, promiseRequest{service, claim.Lead})
		}
	}
	return lease.Check(now, claim)
}

// leaseOf needs k.mu.
func (k *Keeper) leaseOf(now time.Duration, service id.Service) *endorse.Lease {
	if now-k.forgotAt >= forgetEvery {
		k.recent, k.older, k.forgotAt = map[id.Service]*endorse.Lease{}, k.recent, now
	}
	lease := k.recent[service]
	if lease == nil {
		if lease = k.older[service]; lease == nil {
			lease = &endorse.Lease{Host: k.cfg.Host}
		}
		k.recent[service] = lease
	}
	return lease
}

// followers returns the nodes of a claim's voters, without its leader's.
func followers(claim *endorse.Claim) (nodes []id.Node) {
	for _, voter := range slices.Concat(claim.Configurations...) {
		if voter.ID != claim.Leader && !slices.Contains(nodes, voter.Node) {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

func (k *Keeper) renew(lease *endorse.Lease, renewal endorse.Renewal, node id.Node, req promiseRequest) {
	var promised endorse.Endorsement
	if node == k.cfg.Self {
		promised = k.promise(req.service, req.lead)
	} else if k.call(node, methodPromise, req.code, promised.Code) != nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	lease.Promised(k.cfg.Clock(), renewal, promised)
}
