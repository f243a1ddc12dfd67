// Package relay is a wide-area network made of TCP relays on one machine.
//
// Every host dials from a loopback address of its own, and is reached through a
// listener of the relay's, so both ends of each connection are known without
// reading it. Bytes arrive in order, after the path's delay, and no faster than
// the link between the two sites allows; connections share a link evenly.
//
// A cut path behaves as a real one does: nothing arrives, not even the news that
// the other end has closed, and no error is raised. What was held arrives when
// the path is healed. A relay ends each TCP connection, so it cannot show loss,
// congestion control or TCP's own timeouts. [Network.Route] can: it carries single packets.
//
// A [Network] owns a goroutine for its clock, one for each listener and lane,
// and four for each connection. All have ended when [Network.Close] returns.
package relay

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// Host is one end of connections.
type Host struct {
	Name string
	Site string
	IP   netip.Addr // that it dials from
}

// Config describes a network when nothing is wrong with it.
type Config struct {
	Hosts []Host
	// Delay gives the one-way delay between two sites. Within a site there is none.
	Delay func(from, to string) time.Duration
	// Mbit limits each direction between each pair of sites. Zero means no limit.
	Mbit float64
	// LossPercent is the share of the routed packets that is lost in each direction between sites.
	LossPercent float64
	// Pooled makes a new connection cost no round trip, as if a proxy had kept one open.
	// Off by default, since a real connection does cost one. Turn it on for the bare container that benchmarks compare with, whose p99
	// excess was otherwise 175 ms. See journal/baseline.md.
	Pooled bool
	// Identify, if set, names the host that dialed from an address that is no host's IP.
	Identify func(source, target netip.AddrPort) string
}

// Impairment is what is added to a path. The zero value adds nothing.
type Impairment struct {
	Delay  time.Duration // one way; a negative one shortens the path, at most to nothing
	Jitter time.Duration // a random extra of up to this much, which never reorders
	Mbit   float64       // if set, replaces the link's limit
}

// Traffic is what has been delivered from one site to another.
type Traffic struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Bytes counts TCP's payload, TLS included.
	Bytes int64 `json:"bytes"`
	// Writes counts the pieces in which it was relayed, and Packets what those
	// would take on a link with a 1,500-byte MTU, without acknowledgements.
	Writes  int64 `json:"writes"`
	Packets int64 `json:"packets"`
}

// link is one direction between two sites.
type link struct {
	from, to               string
	delay                  time.Duration
	lossPercent            float64
	limit                  *limiter
	bytes, writes, packets atomic.Int64
}

// path is one direction between two hosts.
type path struct {
	from, to *host
	link     *link
	state    atomic.Pointer[pathState]
}

// pathState is immutable, so that relaying takes no lock.
type pathState struct {
	cut, unplugged bool
	impairment     Impairment
	lossPercent    float64
	limit          *limiter
	replaced       chan struct{}
}

func (s *pathState) open() bool { return !s.cut && !s.unplugged }

type host struct {
	Host
	paths     map[string]*path // by destination
	unplugged bool
	conns     map[*conn]struct{} // that are open and have an end here
}

// Network relays connections between hosts. It is safe for concurrent use.
// Methods ignore the names of hosts that it does not have.
type Network struct {
	clock *clock
	hosts map[string]*host
	byIP  map[netip.Addr]*host
	links []*link // between different sites

	identify func(source, target netip.AddrPort) string
	pooled   bool
	lanes    int

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex // orders changes to hosts and paths
}

// New returns a network with no listeners yet.
func New(config Config) (*Network, error) {
	clock, err := newClock()
	if err != nil {
		return nil, err
	}
	n := &Network{clock: clock, hosts: map[string]*host{}, byIP: map[netip.Addr]*host{}, identify: config.Identify, pooled: config.Pooled}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	for _, h := range config.Hosts {
		n.hosts[h.Name] = &host{Host: h, paths: map[string]*path{}, conns: map[*conn]struct{}{}}
		n.byIP[h.IP] = n.hosts[h.Name]
	}
	links := map[[2]string]*link{}
	for _, from := range n.hosts {
		for _, to := range n.hosts {
			sites := [2]string{from.Site, to.Site}
			if links[sites] == nil {
				links[sites] = n.addLink(config, from.Site, to.Site)
			}
			p := &path{from: from, to: to, link: links[sites]}
			p.state.Store(&pathState{limit: p.link.limit, lossPercent: p.link.lossPercent, replaced: make(chan struct{})})
			from.paths[to.Name] = p
		}
	}
	slices.SortFunc(n.links, func(a, b *link) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	n.running.Go(clock.run)
	return n, nil
}

func (n *Network) addLink(config Config, from, to string) *link {
	l := &link{from: from, to: to}
	if from != to {
		l.delay, l.limit, l.lossPercent = config.Delay(from, to), newLimiter(config.Mbit), config.LossPercent
		n.links = append(n.links, l)
	}
	return l
}

// Close ends every connection and listener.
func (n *Network) Close() {
	n.cancel()
	n.clock.stop()
	n.running.Wait()
}

// Traffic reports on each ordered pair of different sites.
func (n *Network) Traffic() []Traffic {
	all := make([]Traffic, len(n.links))
	for i, l := range n.links {
		all[i] = Traffic{From: l.from, To: l.to, Bytes: l.bytes.Load(), Writes: l.writes.Load(), Packets: l.packets.Load()}
	}
	return all
}

// Cut holds back all that the hosts in from send to those in to.
func (n *Network) Cut(from, to []string) {
	n.change(from, to, func(_ *path, s *pathState) { s.cut = true })
}

// Impair replaces the impairment of the paths from some hosts to others. They
// share its limit.
func (n *Network) Impair(from, to []string, impairment Impairment) {
	limit := newLimiter(impairment.Mbit)
	n.change(from, to, func(p *path, s *pathState) {
		s.impairment, s.limit = impairment, cmp.Or(limit, p.link.limit)
	})
}

// Lose sets the share of the routed packets that is lost on the way from some hosts to others.
func (n *Network) Lose(from, to []string, percent float64) {
	n.change(from, to, func(_ *path, s *pathState) { s.lossPercent = percent })
}

// Heal undoes every cut, impairment and change of loss. Unplugged hosts stay so.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.hosts {
		for _, p := range h.paths {
			p.update(func(p *path, s *pathState) {
				s.cut, s.impairment, s.limit, s.lossPercent = false, Impairment{}, p.link.limit, p.link.lossPercent
			})
		}
	}
}

// Reaches reports whether two hosts can hear each other.
func (n *Network) Reaches(a, b string) bool {
	from, to := n.hosts[a], n.hosts[b]
	return from != nil && to != nil && from.paths[b].state.Load().open() && to.paths[a].state.Load().open()
}

// Unplug silences a host as a loss of power does. Its process can then be killed
// without any peer seeing a connection close.
func (n *Network) Unplug(name string) { n.setUnplugged(name, true) }

// Plug undoes [Network.Unplug]. Connections from before are closed, since a
// machine that has restarted knows nothing of them.
func (n *Network) Plug(name string) { n.setUnplugged(name, false) }

func (n *Network) setUnplugged(name string, unplugged bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.hosts[name]
	if h == nil || h.unplugged == unplugged {
		return
	}
	h.unplugged = unplugged
	if !unplugged {
		for c := range h.conns {
			c.forgotten.Store(true)
		}
	}
	for _, out := range h.paths {
		for _, p := range []*path{out, out.to.paths[name]} {
			p.update(func(p *path, s *pathState) { s.unplugged = p.from.unplugged || p.to.unplugged })
		}
	}
}

func (n *Network) change(from, to []string, edit func(*path, *pathState)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, source := range from {
		for _, target := range to {
			if h := n.hosts[source]; h != nil && h.paths[target] != nil && source != target {
				h.paths[target].update(edit)
			}
		}
	}
}

// update must be called with the network's lock held.
func (p *path) update(edit func(*path, *pathState)) {
	old := p.state.Load()
	next := *old
	next.replaced = make(chan struct{})
	edit(p, &next)
	p.state.Store(&next)
	close(old.replaced)
}

// await returns the path's state once it is open.
func (p *path) await(ctx context.Context) (*pathState, error) {
	for {
		state := p.state.Load()
		if state.open() {
			return state, nil
		}
		if !notify.Await(ctx, state.replaced) {
			return nil, ctx.Err()
		}
	}
}
