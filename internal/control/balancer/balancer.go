// Package balancer keeps one node's [capacity.Account], tells the other nodes of it, and sheds work when it is crowded.
//
// It only advises. No request or repair waits for it, and each move is a request that the service's leader may refuse.
// [Balancer.Run] owns its goroutines.
package balancer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// interval is the time between samples, and callTimeout bounds a call about an account.
	interval, callTimeout = 5 * time.Second, 3 * time.Second
	// viewLife is how long a view is used if no account has changed, since a node may have gone down.
	viewLife = time.Second
	// expectFor is how long a copy that this node has placed counts, besides what its target has published.
	expectFor = 2 * interval
)

// Reading is what a node has, and what it uses apart from its members' apps and files.
type Reading struct {
	capacity.Hardware
	Cores float64
	// CPU is the time that its process has used so far. Busy is that for which its cores have been of no use to others,
	// whether they ran the node, its apps or other programs, or their host withheld them.
	CPU, Busy                 time.Duration
	MemoryBytes, ProcessBytes int64
}

// Config is what a Balancer works with.
type Config struct {
	Site  id.Site
	Peers *peer.Mesh
	Nodes func() []catalog.Node
	// Read may be nil, and the Balancer then does nothing.
	Read func() Reading
	// Disk is given what the members take, and returns what the account should say is in use, and of how much.
	Disk func(heldBytes int64) (usedBytes, ofBytes int64)
	// Holdings lists the node's members. Group describes one, if it has a full copy and is placed automatically.
	Holdings func() []capacity.Holding
	Group    func(service string) (Group, bool)
	Network  func(context.Context) *placement.Network
	Health   func(id.Node) limp.Health
	// Declines reports whether the node takes no more work.
	Declines func() bool
}

// Balancer is one node's. It is safe for concurrent use, and a nil one knows no account.
type Balancer struct {
	cfg   Config
	self  id.Node
	began time.Time
	view  atomic.Pointer[datedView]

	mu       sync.Mutex
	reading  Reading
	holdings []capacity.Holding
	meter    capacity.Meter
	book     capacity.Book
	// own leaves out the book. It is nil until the first sample.
	own *capacity.Account
	// demands has those of the primaries that are awake here.
	demands  map[string]capacity.Demand
	heard    map[id.Node]heard
	expected []expectation
}

type datedView struct {
	capacity.View
	at time.Time
}

type expectation struct {
	node   id.Node
	charge capacity.Charge
	until  time.Time
}

// New returns a Balancer that answers other nodes. It must then be run.
func New(cfg Config) *Balancer {
	b := &Balancer{cfg: cfg, self: cfg.Peers.Self(), began: time.Now(), heard: map[id.Node]heard{}}
	peer.HandleJSON(cfg.Peers, methodTell, b.hear)
	peer.HandleJSON(cfg.Peers, methodReserve, b.reserve)
	peer.HandleJSON(cfg.Peers, methodRelease, b.release)
	return b
}

func (b *Balancer) now() time.Duration { return time.Since(b.began) }

// Run returns when ctx has ended.
func (b *Balancer) Run(ctx context.Context) {
	if b.cfg.Read == nil {
		return
	}
	var shedding sync.WaitGroup
	defer shedding.Wait()
	shedding.Go(func() { (&shedder{Balancer: b, rests: map[string]rest{}}).run(ctx) })
	last, lastAt, told := b.cfg.Read(), time.Now(), map[id.Node]telling{}
	for pause := time.Second; notify.Sleep(ctx, pause); pause = interval {
		reading, at := b.cfg.Read(), time.Now()
		cores := func(now, before time.Duration) float64 {
			return max(now-before, 0).Seconds() / at.Sub(lastAt).Seconds()
		}
		b.recount(func() {
			b.reading = reading
			b.meter.Sample(b.now(), cores(reading.CPU, last.CPU), cores(reading.Busy, last.Busy), b.holdings)
		})
		last, lastAt = reading, at
		b.tell(ctx, told)
	}
}

// recount draws up the node's account afresh. sample, unless it is nil, runs once the holdings are known.
func (b *Balancer) recount(sample func()) {
	holdings := b.cfg.Holdings()
	var heldBytes float64
	for _, h := range holdings {
		heldBytes += h.Uses.DiskBytes
	}
	usedBytes, ofBytes := b.cfg.Disk(int64(heldBytes))

	b.mu.Lock()
	defer b.mu.Unlock()
	if b.own == nil && sample == nil {
		return
	}
	// A primary that is lost tells nobody, and its heir needs its last word just then.
	bequests := b.bequests()
	b.holdings = holdings
	b.meter.Follow(b.now(), holdings, func(service string) float64 {
		return max(bequests[service].Uses.Cores, b.book.Expected(service).Cores)
	})
	if sample != nil {
		sample()
	}
	r := b.reading
	b.own = &capacity.Account{
		Node: b.self, Site: b.cfg.Site,
		Capacity: capacity.Resources{
			Cores: b.meter.Available(r.Cores), MemoryBytes: float64(r.MemoryBytes), DiskBytes: float64(ofBytes),
		},
		Used: capacity.Resources{MemoryBytes: float64(r.ProcessBytes), DiskBytes: float64(usedBytes) - heldBytes},
	}
	b.meter.Fill(b.own, holdings, bequests)
	b.demands = map[string]capacity.Demand{}
	for _, h := range holdings {
		if h.Leads && h.Awake {
			b.demands[h.Service] = b.meter.Demand(h, capacity.Resources{})
			if bequests[h.Service].From != "" {
				b.forgetBequest(h.Service)
			}
		}
	}
	b.view.Store(nil)
}

// View returns the accounts of the nodes that are up, as last heard. It must not be modified.
func (b *Balancer) View() capacity.View {
	if b == nil {
		return nil
	}
	if v := b.view.Load(); v != nil && time.Since(v.at) < viewLife {
		return v.View
	}
	nodes := b.cfg.Nodes()
	b.mu.Lock()
	defer b.mu.Unlock()
	view, hardware := capacity.View{}, map[id.Node]capacity.Hardware{}
	for _, n := range nodes {
		h, known := b.heard[n.Name]
		if n.Name == b.self && b.own != nil {
			h.Account, h.Hardware, known = b.book.Account(b.now(), *b.own), b.reading.Hardware, true
		}
		hardware[n.Name] = h.Hardware
		if known && (n.Name == b.self || b.cfg.Peers.Alive(n.Name)) {
			h.Account.Node, h.Account.Site, h.Account.Inherits = n.Name, n.Site, slices.Clone(h.Account.Inherits)
			view[n.Name] = &h.Account
		}
	}
	maps.DeleteFunc(b.heard, func(node id.Node, h heard) bool {
		_, listed := hardware[node]
		return !listed && time.Since(h.at) > retellEvery
	})
	shared := capacity.Sharing(hardware)
	for node, account := range view {
		account.Shared = shared[node]
	}
	b.expected = slices.DeleteFunc(b.expected, func(e expectation) bool { return time.Now().After(e.until) })
	for _, e := range b.expected {
		if account := view[e.node]; account != nil {
			account.Add(e.charge)
		}
	}
	b.view.Store(&datedView{view, time.Now()})
	return view
}

// Demand returns that of a service which is led here, and has such a state.
func (b *Balancer) Demand(service string, stateBytes int64) (d capacity.Demand) {
	if b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		d = b.demands[service]
	}
	d.Primary.DiskBytes, d.Backup.DiskBytes = float64(stateBytes), float64(stateBytes)
	return d
}

// ExpectBackup notes that a service which is led here has begun a copy at a node. After the loss of a site hundreds
// are repaired at one moment, and would all choose the node that had most room before the first.
func (b *Balancer) ExpectBackup(d capacity.Demand, node id.Node) {
	if b == nil || b.cfg.Read == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.expected = slices.DeleteFunc(b.expected, func(e expectation) bool { return time.Now().After(e.until) })
	b.expected = append(b.expected, expectation{node, d.BackupCharge(b.cfg.Site), time.Now().Add(expectFor)})
	b.view.Store(nil)
}
