package balancer

// A node tells another of its account only when that has changed, so an idle cluster is nearly silent.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	methodTell = "balancer.tell"
	// In one interval a node tells so many of its nearest peers, and as many others in turn, however large the cluster.
	tellNearest = 24
	// notable is the share of a resource by which an account must change to be told before retellEvery has passed.
	notable, retellEvery = 0.02, 5 * time.Minute
)

// news is what one node tells another.
type news struct {
	Account  capacity.Account
	Hardware capacity.Hardware
	// Heirs has what each primary uses that is awake at the sender, and that the receiver would inherit.
	Heirs map[string]capacity.Resources `json:",omitempty"`
}

type heard struct {
	news
	at time.Time
}

// telling is the last news that one run of a peer has taken.
type telling struct {
	news
	boot uint64
	at   time.Time
}

func (b *Balancer) hear(_ context.Context, from id.Node, n news) (struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard[from] = heard{n, time.Now()}
	b.view.Store(nil)
	return struct{}{}, nil
}

// bequests needs the lock.
func (b *Balancer) bequests() map[string]capacity.Bequest {
	bequests := map[string]capacity.Bequest{}
	for _, n := range b.cfg.Nodes() {
		h := b.heard[n.Name]
		if !b.cfg.Peers.Alive(n.Name) && time.Since(h.at) > 2*retellEvery {
			continue
		}
		for service, uses := range h.Heirs {
			bequests[service] = capacity.Bequest{From: n.Site, Uses: uses}
		}
	}
	return bequests
}

// forgetBequest is for a service that is now led here. It needs the lock.
func (b *Balancer) forgetBequest(service string) {
	for _, h := range b.heard {
		delete(h.Heirs, service)
	}
}

// nearestFirst lists the other nodes that are up.
func (b *Balancer) nearestFirst() (nodes []id.Node) {
	distances := map[id.Node]time.Duration{}
	for _, n := range b.cfg.Nodes() {
		if n.Name != b.self && b.cfg.Peers.Alive(n.Name) {
			nodes, distances[n.Name] = append(nodes, n.Name), b.cfg.Peers.Distance(n.Name)
		}
	}
	slices.SortStableFunc(nodes, func(x, y id.Node) int { return cmp.Compare(distances[x], distances[y]) })
	return nodes
}

func (b *Balancer) tell(ctx context.Context, told map[id.Node]telling) {
	b.mu.Lock()
	own, heirs := news{Account: b.book.Account(b.now(), *b.own), Hardware: b.reading.Hardware}, b.heirs()
	b.mu.Unlock()
	newsFor := func(node id.Node) news { return news{own.Account, own.Hardware, heirs[node]} }
	nodes := b.nearestFirst()
	maps.DeleteFunc(told, func(node id.Node, t telling) bool {
		return time.Since(t.at) > retellEvery || t.boot != b.cfg.Peers.Boot(node)
	})
	var due, waiting []id.Node
	for i, node := range nodes {
		last, known := told[node]
		switch {
		case known && !newsFor(node).differsFrom(last.news):
		case i < tellNearest:
			due = append(due, node)
		default:
			waiting = append(waiting, node)
		}
	}
	slices.SortStableFunc(waiting, func(x, y id.Node) int { return told[x].at.Compare(told[y].at) })
	due = append(due, waiting[:min(len(waiting), 2*tellNearest-len(due))]...)

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	taken := make([]telling, len(due))
	for i, node := range due {
		calls.Go(func() {
			t := telling{newsFor(node), b.cfg.Peers.Boot(node), time.Now()}
			if _, err := peer.CallJSON[struct{}](ctx, b.cfg.Peers, node, methodTell, t.news); err == nil {
				taken[i] = t
			}
		})
	}
	calls.Wait()
	for i, node := range due {
		told[node] = taken[i] // One that was not taken has long expired.
	}
}

// heirs returns [news.Heirs] for each node. It needs the lock.
func (b *Balancer) heirs() map[id.Node]map[string]capacity.Resources {
	heirs := map[id.Node]map[string]capacity.Resources{}
	for _, h := range b.holdings {
		if h.Heir == "" {
			continue
		}
		if heirs[h.Heir] == nil {
			heirs[h.Heir] = map[string]capacity.Resources{}
		}
		heirs[h.Heir][h.Service] = b.meter.Uses(h)
	}
	return heirs
}

// differsFrom goes by shares, so other programs that come and go on an idle node's machine are no news.
func (n news) differsFrom(old news) bool {
	sameKeys := maps.EqualFunc(n.Heirs, old.Heirs, func(_, _ capacity.Resources) bool { return true })
	sameHardware := slices.Equal(n.Hardware.CPUs, old.Hardware.CPUs) && n.Hardware.OwnMemory == old.Hardware.OwnMemory
	sameShares := slices.EqualFunc(n.shares(), old.shares(), func(x, y float64) bool { return math.Abs(x-y) < notable })
	return !sameKeys || !sameHardware || !sameShares ||
		n.Account.Reserved != old.Account.Reserved || n.Account.Dominant != old.Account.Dominant
}

func (n news) shares() []float64 {
	_, afterLoss := n.Account.WorstLoss()
	shares, has := []float64{afterLoss}, n.Account.Capacity
	var bequeathed capacity.Resources
	for _, uses := range n.Heirs {
		bequeathed = bequeathed.Plus(1, uses)
	}
	share := func(used, of float64) float64 { return used / max(of, math.SmallestNonzeroFloat32) }
	for _, r := range []capacity.Resources{n.Account.Used, bequeathed} {
		shares = append(shares, share(r.Cores, has.Cores), share(r.MemoryBytes, has.MemoryBytes))
	}
	return append(shares, share(n.Account.Used.DiskBytes, has.DiskBytes))
}
