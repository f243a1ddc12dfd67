package replica

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

const (
	// A node is asked about itself again after reportTTL, if it still matters. If
	// not, what it said is forgotten after reportMemory.
	reportTTL    = 3 * time.Second
	reportMemory = time.Minute
	// indexingReportTTL is shorter, because a handover may be waiting for the index.
	indexingReportTTL = 500 * time.Millisecond
	// shunFor is how long a node that is up, but whose member would not run, is passed over.
	shunFor = time.Minute
)

// surveyor gathers what the mover needs to know of a group. It is not safe for concurrent use.
type surveyor struct {
	tenure *tenure
	host   *Host

	downSince, shunnedAt map[id.Node]time.Time
	reports              map[id.Node]datedReport
	heir                 id.Node
	heirSince            time.Time
}

type datedReport struct {
	status.Report
	askedAt time.Time
	valid   bool
}

func (r datedReport) overdue() bool {
	age := time.Since(r.askedAt)
	return age >= reportTTL || r.Indexing && age >= indexingReportTTL
}

func newSurveyor(t *tenure) surveyor {
	return surveyor{
		tenure: t, host: t.member.host,
		downSince: t.downSince, shunnedAt: map[id.Node]time.Time{}, reports: map[id.Node]datedReport{},
	}
}

// survey describes the group from what is known here, and asks nobody.
func (s *surveyor) survey(undrainable bool) mover.Group {
	spec := s.tenure.member.spec()
	g := mover.Group{
		F: spec.F, MaxCopies: spec.Copies, Primary: s.host.Self,
		Plan: s.tenure.machine.plan(), Nodes: s.nodes(), Undrainable: undrainable, DataAtRisk: s.tenure.outsideState().String(),
		LogFilling: s.tenure.stay.room.Filling(),
	}
	stats := s.tenure.store.volume.Stats()
	neededBytes := diskspace.ForCopy(stats.StateBytes + stats.SystemBytes)
	for i := range g.Nodes {
		n := &g.Nodes[i]
		n.RTT = s.host.Peers.RTT(n.Name)
		if r := s.reports[n.Name]; r.valid && time.Since(r.askedAt) < reportMemory {
			n.NoRoom = !r.Group.HasCopy && r.RoomBytes < neededBytes
			n.BarelyFits = n.Voter && diskspace.BarelyFits(stats.StateBytes+stats.SystemBytes, r.RoomBytes, r.LogBytes)
		}
	}
	s.describeHeir(&g)
	g.LevelSites()
	g.UseTightDisks()
	return g
}

// nodes lists the members, and the nodes that could become one.
func (s *surveyor) nodes() (nodes []mover.Node) {
	for _, m := range s.tenure.stay.group().Status().Members {
		nodes = append(nodes, mover.Node{
			Name: m.Node, Site: m.Site, Down: s.downFor(m.Node, m.Up), Member: true, Voter: m.Voter || m.Returning,
			Full: m.Kind == driver.Full, HasCopy: m.HasCopy && m.Kind == driver.Full, CaughtUp: m.Up && m.CaughtUp && !m.Returning,
			Returning: m.Returning, Draining: s.host.Catalog.Revoked(m.Node), // it will not be back
		})
	}
	for _, n := range s.host.Catalog.Nodes() {
		i := slices.IndexFunc(nodes, func(known mover.Node) bool { return known.Name == n.Name })
		if i >= 0 {
			nodes[i].Draining = n.Draining || !s.tenure.member.spec().AllowsSite(n.Site)
		} else if s.tenure.member.spec().AllowsSite(n.Site) {
			up := s.host.Peers.Alive(n.Name) && time.Since(s.shunnedAt[n.Name]) >= shunFor
			nodes = append(nodes, mover.Node{
				Name: n.Name, Site: n.Site, Down: s.downFor(n.Name, up), Draining: n.Draining,
				Rank: mover.Rank(s.tenure.member.id.Name, n.Name, n.Weight()),
			})
		}
	}
	return nodes
}

func (s *surveyor) describeHeir(g *mover.Group) {
	heir, ready := g.Transferee()
	if !ready {
		// An heir that lags for a moment does not begin its wait again.
		if heir.Name != s.heir {
			s.heir = ""
		}
		return
	}
	r := s.reports[heir.Name]
	if g.TransfereeCold = r.valid && r.Indexing; g.TransfereeCold || heir.Name != s.heir {
		s.heir, s.heirSince = heir.Name, time.Now()
	}
	g.TransfereeWaited = time.Since(s.heirSince)
	for i := range g.Nodes {
		n := &g.Nodes[i]
		if n.TransfereeRTT = r.RTTs[n.Name]; n.TransfereeRTT == 0 && n.Name != heir.Name {
			n.TransfereeRTT = heir.RTT + n.RTT // the most that it can well be
		}
	}
}

func (s *surveyor) downFor(node id.Node, up bool) time.Duration {
	if up {
		delete(s.downSince, node)
		return 0
	}
	if _, known := s.downSince[node]; !known {
		s.downSince[node] = time.Now()
	}
	return max(time.Since(s.downSince[node]), 1)
}

// refresh asks the first node whose word is overdue and could change a step, and
// reports whether there was one.
func (s *surveyor) refresh(ctx context.Context, g mover.Group, step mover.Step) bool {
	heir, handingOver := g.Transferee()
	for _, n := range g.Nodes {
		r := s.reports[n.Name]
		matters := step.Action == mover.AddCopy && n.Name == step.Node.Name ||
			step.Action == mover.Wait && n.Full && !n.HasCopy ||
			handingOver && n.Name == heir.Name && (!r.valid || r.Indexing)
		if matters && ctx.Err() == nil && s.host.Peers.Alive(n.Name) && r.overdue() {
			s.ask(ctx, n.Name)
			return true
		}
	}
	return false
}

// ask returns a node's recent report, or the zero one if it does not answer.
func (s *surveyor) ask(ctx context.Context, node id.Node) status.Report {
	if s.reports[node].overdue() {
		r, err := status.Ask(ctx, s.host.Peers, node, s.tenure.member.id)
		s.reports[node] = datedReport{r, time.Now(), err == nil}
	}
	return s.reports[node].Report
}

// removing keeps a node whose member would not run from being chosen again at once.
func (s *surveyor) removing(n mover.Node) {
	if n.Down >= mover.ReplaceLearnerAfter && s.host.Peers.Alive(n.Name) {
		s.shunnedAt[n.Name] = time.Now()
	}
}

// forget gives every node a fresh hearing.
func (s *surveyor) forget() {
	clear(s.reports)
	clear(s.shunnedAt)
}
