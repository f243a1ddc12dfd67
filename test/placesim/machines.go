package placesim

// One service on machines whose hosts are noisy. Here the judge of limping, the surveyor and the mover are real too.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/days"
)

const (
	machinesPerSite = 2
	// starvedFrom is the share withheld from which a machine counts as starved.
	starvedFrom = 0.25
)

// HostedDay is a day on two machines at each site. Machine m is at site m/2.
type HostedDay struct {
	days.Day
	Linearizable bool
	// Withholds is the share of its processors that a machine's host withholds.
	Withholds func(machine int, at time.Duration) float64
	// ByLoad says that this is a busy machine's share, and that one with less work loses less.
	ByLoad bool
	// Blind keeps that from the nodes, for comparison.
	Blind   bool
	Outages []Outage
}

// Outage takes away the machine that is then the primary.
type Outage struct{ At, For time.Duration }

// Noisy returns a day on the hosts that its seed draws.
func Noisy(day days.Day) HostedDay { return onHosts(day, day.Withheld) }

// Shared is like [Noisy], but its hosts take little from a machine until it is given work.
func Shared(day days.Day) HostedDay {
	hosted := onHosts(day, day.Stolen)
	hosted.ByLoad = true
	return hosted
}

func onHosts(day days.Day, draw func(machine int) []float64) HostedDay {
	var shares [][]float64
	for m := range machinesPerSite * len(day.World.Sites) {
		shares = append(shares, draw(m))
	}
	return HostedDay{Day: day, Withholds: func(m int, at time.Duration) float64 { return shares[m][at/time.Second] }}
}

// HostedOutcome is how a [HostedDay] went. Of the waits it has only the planner's, which includes the hosts' delays.
type HostedOutcome struct {
	Outcome
	// Of all Writes, so many had a starved primary, and so many waited for a starved voter.
	Writes, StarvedPrimary, StarvedVoter float64
	// Votes counts the promotions.
	Votes int
	// WritesP99 is the 99th percentile of what writes waited beyond network time. A failover's stop is left out.
	WritesP99 time.Duration
	Reads     FarReads
}

type machine struct {
	name     id.Node
	site     int
	withheld float64
	judge    limp.Judge
	// peers are the machines that it compares itself with.
	peers []*machine
	// downUntil is the end of its outage, and wholeAt the end of its copy.
	downUntil, wholeAt time.Duration
	// kind is zero unless it is a member.
	kind  driver.Kind
	votes bool
}

type hosted struct {
	HostedDay
	service  Service
	at       time.Duration
	machines []*machine
	primary  *machine
	control  control
	backlog  backlog
	tail     tail
	outcome  HostedOutcome
}

// Play fails if the service ever has too many copies, or too few, or none that can take over.
func (day HostedDay) Play() (HostedOutcome, error) {
	h := newHosted(day)
	for h.at = time.Second; h.at <= h.Length; h.at += time.Second {
		h.measureHosts()
		if err := h.sufferOutages(); err != nil {
			return h.outcome, err
		}
		h.serve()
		if err := h.reconcile(); err != nil {
			return h.outcome, fmt.Errorf("at %v: %w", h.at, err)
		}
	}
	h.outcome.WritesP99 = h.tail.p99()
	return h.outcome, nil
}

func newHosted(day HostedDay) *hosted {
	h := &hosted{HostedDay: day}
	h.service = Service{
		StateBytes: day.StateBytes, Linearizable: day.Linearizable, WriteShare: day.WriteShare, MoveStall: day.MoveStall,
	}
	for site, s := range day.World.Sites {
		for i := range machinesPerSite {
			h.machines = append(h.machines, &machine{name: id.Node(fmt.Sprint(s.Name, "-", i+1)), site: site})
		}
	}
	for _, m := range h.machines {
		const asked = 7
		others := h.nearest(m, func(o *machine) bool { return o != m })
		m.peers = others[:min(asked, len(others))]
	}
	h.primary = h.machines[machinesPerSite*day.Home]
	backup := h.nearest(h.primary, func(m *machine) bool { return m.site != day.Home })[0]
	for _, m := range []*machine{h.primary, backup} {
		m.kind, m.votes = driver.Full, true
	}
	h.control = newControl(h)
	return h
}

// nearest returns the machines that fit, the nearest to from first.
func (h *hosted) nearest(from *machine, fits func(*machine) bool) []*machine {
	rtt := h.World.RTT[from.site]
	found := slices.DeleteFunc(slices.Clone(h.machines), func(m *machine) bool { return !fits(m) })
	slices.SortStableFunc(found, func(a, b *machine) int { return cmp.Compare(rtt[a.site], rtt[b.site]) })
	return found
}

func (h *hosted) machine(name id.Node) *machine {
	return h.machines[slices.IndexFunc(h.machines, func(m *machine) bool { return m.name == name })]
}

func (h *hosted) up(m *machine) bool    { return h.at >= m.downUntil }
func (h *hosted) whole(m *machine) bool { return m.kind == driver.Full && h.at >= m.wholeAt }
func (h *hosted) ready(m *machine) bool { return h.up(m) && h.whole(m) }

// load is the share of its processors that a machine uses, as real ones do in its role.
func (h *hosted) load(m *machine) float64 {
	switch {
	case m == h.primary:
		return 0.45
	case m.kind == driver.Full:
		return 0.17
	case m.kind == driver.Witness:
		return 0.11
	}
	return 0.03
}

func (h *hosted) measureHosts() {
	// Stolen time grows with the load up to fullLoad, and no further.
	const probes, fullLoad = 20, 0.2
	for i, m := range h.machines {
		m.withheld = h.Withholds(i, h.at)
		asked := 1.0
		if h.ByLoad {
			m.withheld *= min(h.load(m)/fullLoad, 1)
			asked = h.load(m) + m.withheld
		}
		second := limp.Second{Stalls: limp.Count{All: probes}.AtLeast(m.withheld), Asked: asked, Stolen: m.withheld}
		if h.Blind || !m.judge.Observe(h.at, second) {
			continue
		}
		var signs []limp.Signs
		for _, peer := range m.peers {
			signs = append(signs, peer.judge.Signs(h.at, ""))
		}
		m.judge.Compare(h.at, signs)
	}
}

func (h *hosted) sufferOutages() error {
	for _, outage := range h.Outages {
		if outage.At != h.at {
			continue
		}
		h.primary.downUntil = h.at + outage.For
		successors := h.nearest(h.primary, func(m *machine) bool { return m.votes && h.ready(m) })
		if len(successors) == 0 {
			return fmt.Errorf("at %v no voter has a copy", h.at)
		}
		h.lead(successors[0], Failover, "")
	}
	return nil
}

// rate is the requests a second from all sites.
func (h *hosted) rate() (total float64) {
	for site := range h.World.Sites {
		total += h.Rate(site, h.at)
	}
	return total
}

// serve lives through a second's requests.
func (h *hosted) serve() {
	rtt, mix, o := h.World.RTT, h.service.mix(), &h.outcome
	quickest := func(from int, fits func(*machine) bool) (best *machine, wait float64) {
		best, wait = h.primary, math.Inf(1)
		for _, m := range h.machines {
			if w := rtt[from][m.site] + m.delay(); w < wait && fits(m) {
				best, wait = m, w
			}
		}
		return best, wait
	}
	voter, commit := quickest(h.primary.site, func(m *machine) bool {
		return m.votes && h.up(m) && m.site != h.primary.site
	})
	rate := h.rate()
	h.tail.add(rate*mix.Writes, h.primary.primaryDelay(rate), voter.delay(), h.backlog.at(h.at))
	queue := h.primary.primaryDelay(rate) + h.backlog.at(h.at)
	h.control.wait(mix.Times(rate), queue, commit)
	for site, s := range h.World.Sites {
		n := h.Rate(site, h.at)
		trip := rtt[site][h.primary.site] + queue
		_, read := quickest(site, h.servesReads)
		h.noteReads(site, n*mix.CopyReads)
		o.Requests += n
		o.Planner += n * (mix.Writes*(trip+commit) + mix.PrimaryReads*max(trip, commit) + mix.CopyReads*read)
		o.Writes += n * mix.Writes
		if h.primary.withheld >= starvedFrom {
			o.StarvedPrimary += n * mix.Writes
		}
		if voter.withheld >= starvedFrom {
			o.StarvedVoter += n * mix.Writes
		}
		h.control.count(epoch.Add(h.at), s.Name, mix, n)
	}
}
