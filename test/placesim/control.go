package placesim

// What a primary's reconciler does, for a [HostedDay].

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/reconcile"
	"github.com/driftwell/driftwell/internal/spec"
)

// stepsPerSecond is how many changes a group commits in a second.
const stepsPerSecond = 5

type control struct {
	random   *rand.Rand
	nodes    []catalog.Node
	topology telemetry.Topology
	history  placement.History
	planner  placement.Planner
	plan     mover.Plan
	commit   float64
	waits    limp.Waits
	// surveyor is nil until a new primary first looks, since it inherits none.
	surveyor *reconcile.Surveyor
}

func newControl(h *hosted) control {
	c := control{random: rand.New(rand.NewPCG(h.Seed, 0))}
	c.topology = telemetry.Topology{Network: networkOf(h.World), Free: map[id.Node]placement.Resources{}}
	for _, m := range h.machines {
		c.nodes = append(c.nodes, catalog.Node{Name: m.name, Site: h.World.Sites[m.site].Name})
	}
	return c
}

// count takes in a sample of one second's requests from a site.
func (c *control) count(now time.Time, site id.Site, mix placement.Demand, rate float64) {
	demand := mix.Times(poisson(c.random, rate))
	c.commit += demand.Writes
	c.history.Add(now, site, time.Second, placement.Count{Demand: demand})
}

// wait takes in the requests that the primary has answered in a second, and their mean waits in seconds.
func (c *control) wait(requests placement.Demand, queue, commit float64) {
	all, writes := int64(requests.Writes+requests.PrimaryReads), int64(requests.Writes)
	c.waits.Requests += all
	c.waits.Writes += writes
	c.waits.Queue += time.Duration(float64(all) * queue * float64(time.Second))
	c.waits.Commit += time.Duration(float64(writes) * commit * float64(time.Second))
}

// Alive and RTT are the primary's view of its peers.
func (h *hosted) Alive(node id.Node) bool { return h.up(h.machine(node)) }

func (h *hosted) Distance(node id.Node) time.Duration {
	return time.Duration(h.World.RTT[h.primary.site][h.machine(node).site] * float64(time.Second))
}

func (h *hosted) survey() mover.Group {
	c := &h.control
	facts := reconcile.Facts{
		Self: h.primary.name, Spec: &spec.Spec{F: f, Copies: maxCopies}, Plan: c.plan, StateBytes: h.StateBytes,
		Commit: id.Index(c.commit), CatalogConnected: true, Nodes: c.nodes, Peers: h, Waits: c.waits,
		Revoked: func(id.Node) bool { return false },
		Health:  func(node id.Node) limp.Health { return h.machine(node).judge.Health(h.at) },
	}
	for _, m := range h.machines {
		if m.kind != 0 {
			member := driver.MemberStatus{Up: h.up(m), HasCopy: h.whole(m), Recorded: true}
			member.CaughtUp = m.kind == driver.Witness || h.whole(m)
			member.Node, member.Site = m.name, h.World.Sites[m.site].Name
			member.Kind, member.Voter, member.Boot = m.kind, m.votes, 1
			facts.Members = append(facts.Members, member)
		}
	}
	if c.surveyor == nil {
		c.surveyor = &reconcile.Surveyor{DownSince: map[id.Node]time.Time{}}
	}
	return c.surveyor.Survey(epoch.Add(h.at), facts)
}

func (h *hosted) reconcile() error {
	g := h.survey()
	refuges := h.nearest(h.primary, func(m *machine) bool {
		isRefuge := func(n mover.Node) bool { return n.Name == m.name && g.IsRefuge(n) }
		return h.ready(m) && (m.votes || m.site == h.primary.site) && slices.ContainsFunc(g.Nodes, isRefuge)
	})
	switch {
	case len(refuges) == 0:
		h.consultPlanner(g)
	case refuges[0].votes:
		h.primary.judge.NoteFlight()
		h.lead(refuges[0], placement.Move, g.WhyFlee())
	case h.control.plan == mover.Plan{}:
		h.primary.judge.NoteFlight()
		h.control.plan = mover.Plan{Primary: refuges[0].name, Reason: g.WhyFlee()}
	}
	for range stepsPerSecond {
		step := mover.Next(h.survey())
		if step.Action == mover.Rest || step.Action == mover.Wait {
			break
		}
		h.take(step)
		copies := h.nearest(h.primary, func(m *machine) bool { return m.kind == driver.Full })
		if whole := len(h.nearest(h.primary, h.whole)); len(copies) > maxCopies || whole <= f {
			return fmt.Errorf("there are %d copies, of which %d are whole, after %+v", len(copies), whole, step)
		}
	}
	return nil
}

func (h *hosted) consultPlanner(g mover.Group) {
	c := &h.control
	situation := placement.Situation{
		Now: epoch.Add(h.at), Network: c.topology.Network, History: &c.history,
		F: f, MaxCopies: maxCopies, StateBytes: h.StateBytes, Primary: g.Primary, Obstacle: g.Obstacle(), Busy: g.Busy,
		Suffered: g.Toll,
	}
	for _, n := range g.Nodes {
		situation.Nodes = append(situation.Nodes, reconcile.ForPlanner(n, c.topology, h.StateBytes))
	}
	if step, due := c.planner.Look(situation).Due(); due {
		c.planner.Took(situation.Now, step)
		c.plan = step.Plan()
	}
}

func (h *hosted) take(step mover.Step) {
	if step.Action == mover.Finish || step.Action == mover.Abandon {
		h.control.plan = step.Plan
		return
	}
	m := h.machine(step.Node.Name)
	wasFull := m.kind == driver.Full
	switch step.Action {
	case mover.AddCopy:
		m.kind, m.wholeAt = driver.Full, h.at+h.service.copyTime()
		h.note(placement.AddCopy, m, step.Reason)
	case mover.AddWitness:
		m.kind = driver.Witness
	case mover.Remove:
		h.control.surveyor.Removing(epoch.Add(h.at), step.Node, h.up(m))
		m.kind = 0
	case mover.Promote:
		m.votes = true
		h.outcome.Votes++
	case mover.Demote:
		m.votes = false
	default:
		if step.In != "" {
			h.machine(step.In).votes, h.machine(step.Out).votes = true, false
		}
		h.lead(m, placement.Move, step.Reason)
	}
	if wasFull && m.kind != driver.Full {
		h.note(placement.DropCopy, m, step.Reason)
	}
}

func (h *hosted) lead(m *machine, how placement.Kind, reason string) {
	if how == placement.Move {
		h.backlog = backlogOf(h.primary, m, h.rate(), h.at)
	}
	h.primary, h.control.surveyor = m, nil
	for site := range h.World.Sites {
		h.outcome.Planner += h.service.moveWait(h.Rate(site, h.at))
	}
	h.note(how, m, reason)
}

func (h *hosted) note(kind placement.Kind, m *machine, reason string) {
	h.outcome.Steps = append(h.outcome.Steps, Step{h.at, kind, m.site, fmt.Sprintf("(%s) %s", m.name, reason)})
}
