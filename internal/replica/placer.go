package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// Without demand, the planner looks again after pendingPoll if it wants a step,
	// and after sparePoll if there are copies to give back. Otherwise it sleeps.
	pendingPoll = 5 * time.Second
	sparePoll   = time.Minute
	// minMemoryBytes is what a copy is taken to need, if the spec asks for less.
	minMemoryBytes = 256 << 20
)

// placer runs a primary's planner, and hands its steps to the steward as plans.
// Its state is guarded by the steward's mu.
type placer struct {
	tenure  *tenure
	steward *steward
	member  *member

	planner placement.Planner
	loaded  bool
	// proposed is the planner's memory as it last went into the log.
	proposed []byte
	// denial is why the last permit was not granted.
	denial   string
	deniedAt time.Time
}

func newPlacer(t *tenure) *placer { return &placer{tenure: t, steward: t.steward, member: t.member} }

func (p *placer) automatic() bool { return p.member.spec().Placement == spec.PlacementAuto }

func (p *placer) run(ctx context.Context) {
	// A new primary looks once by itself, for a pin or for copies to give back.
	reported, wake := p.member.demand.reported.Wait(), time.After(pendingPoll)
	for pending := false; !p.tenure.machine.retired.Load(); {
		if !p.automatic() && p.tenure.awaitRelease(ctx, p.automatic) != nil {
			return
		}
		select {
		case <-reported:
		case <-wake:
			if !pending && p.idle() {
				continue
			}
		case <-ctx.Done():
			return
		}
		reported, wake = p.member.demand.reported.Wait(), time.After(sparePoll)
		seen := p.look(ctx)
		if pending = len(seen.Steps) > 0; pending && !seen.Orders.Paused {
			wake = time.After(pendingPoll)
		}
		if step, due := seen.Due(); due {
			if err := p.take(ctx, step, seen.Orders); err != nil && ctx.Err() == nil {
				p.member.logger.Info("a planned step was not taken", "error", err)
			}
		}
		notify.Sleep(ctx, placement.ReportInterval*3/4)
	}
}

// idle reports whether only demand could give the planner something to do.
func (p *placer) idle() bool {
	p.steward.mu.Lock()
	defer p.steward.mu.Unlock()
	return p.idleIn(p.steward.survey())
}

// idleIn is idle for a caller that holds the steward's mu.
func (p *placer) idleIn(g mover.Group) bool {
	pin := p.memory().Orders.Pin
	copies := slices.DeleteFunc(slices.Clone(g.Nodes), func(n mover.Node) bool { return !n.Full })
	return len(copies) <= g.F+1 && (pin == "" || pin == p.member.host.Site)
}

// memory returns the planner's, which at first is what the last primary left.
func (p *placer) memory() *placement.Memory {
	if !p.loaded {
		p.loaded, p.proposed = true, p.tenure.machine.placement()
		if json.Unmarshal(p.proposed, &p.planner.Memory) != nil {
			p.planner.Memory = placement.Memory{}
		}
	}
	return &p.planner.Memory
}

// save proposes the memory if it has changed, and does not wait.
func (p *placer) save() error {
	encoded, err := json.Marshal(p.memory())
	if err != nil || bytes.Equal(encoded, p.proposed) {
		return err
	}
	if err = p.tenure.Propose(entry.Entry{Kind: entry.Placement, Payload: encoded}.Encode()); err == nil {
		p.proposed = encoded
	}
	return err
}

func (p *placer) look(ctx context.Context) operator.Placement {
	h := p.member.host
	chart := h.atlas.Topology(ctx)
	p.steward.mu.Lock()
	defer p.steward.mu.Unlock()
	g := p.steward.survey()
	seen := operator.Placement{Name: p.member.id.Name, Automatic: p.automatic(), Primary: status.Place{Node: h.Self, Site: h.Site}, Orders: p.memory().Orders}
	for _, n := range g.Nodes {
		if n.Full {
			seen.Copies = append(seen.Copies, status.Place{Node: n.Name, Site: n.Site})
		}
	}
	if !seen.Automatic {
		return seen
	}
	situation := p.situation(g, chart)
	p.member.demand.mu.Lock()
	seen.Outlook = p.planner.Look(situation)
	p.member.demand.mu.Unlock()
	_ = p.save() // the next look tries again
	for i := range seen.Steps {
		if step := &seen.Steps[i]; step.Waiting == "" && step.Copy != "" && time.Since(p.deniedAt) < permitRenewal {
			step.Waiting = p.denial
		}
	}
	return seen
}

func (p *placer) situation(g mover.Group, chart telemetry.Topology) placement.Situation {
	declared, stats := p.member.spec(), p.tenure.store.volume.Stats()
	stateBytes := stats.StateBytes + stats.SystemBytes
	s := placement.Situation{
		Now: time.Now(), Network: chart.Network, History: &p.member.demand.history,
		F: g.F, MaxCopies: g.MaxCopies, StateBytes: stateBytes, Primary: g.Primary, Obstacle: obstacle(g),
		Needs: placement.Resources{
			DiskBytes:   diskspace.ForCopy(stateBytes),
			MemoryBytes: max(declared.Resources.MemoryBytes, minMemoryBytes), CPUs: declared.Resources.CPUs,
		},
	}
	for _, n := range g.Nodes {
		free, known := chart.Free[n.Name]
		full := known && free.DiskBytes < 2*diskspace.WriteReserveBytes
		s.Nodes = append(s.Nodes, placement.Node{
			Name: n.Name, Site: n.Site, Holds: holding(n), Usable: n.Down == 0 && !n.Draining && !full, Free: free,
		})
	}
	return s
}

func holding(n mover.Node) placement.Holding {
	switch {
	case !n.Member:
		return placement.Nothing
	case !n.Full:
		return placement.Log
	case n.Down >= mover.ReplaceCopyAfter:
		return placement.Lost
	case n.HasCopy && n.Down == 0 && n.CaughtUp:
		return placement.Ready
	}
	return placement.Arriving
}

// obstacle says why the group can take no new plan. A planned copy that has
// begun needs its plan no longer, so cheap steps never wait for one (I11).
func obstacle(g mover.Group) string {
	begun := slices.ContainsFunc(g.Nodes, func(n mover.Node) bool { return n.Name == g.Plan.Add && n.Full })
	switch {
	case g.DataAtRisk != "":
		return g.DataAtRisk
	case !g.Redundant():
		return "the group's repair comes first"
	case slices.ContainsFunc(g.Nodes, func(n mover.Node) bool { return n.Member && n.Draining && n.Down == 0 }):
		return "a member is being drained"
	case g.Plan != mover.Plan{} && (g.Plan.Reason == "" || !begun):
		return "another change is under way"
	}
	return ""
}

// take commits a step's plan, unless the group or its orders have changed meanwhile.
func (p *placer) take(ctx context.Context, step placement.Step, orders placement.Orders) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var denied error
	if step.Copy != "" {
		denied = p.steward.permits.obtain(ctx, mover.Node{Name: step.Copy, Site: step.CopySite}, false)
	}
	p.steward.mu.Lock()
	defer p.steward.mu.Unlock()
	if denied != nil {
		p.denial, p.deniedAt = denied.Error(), time.Now()
		p.planner.Refused()
		return denied
	}
	if obstacle(p.steward.survey()) != "" || !p.memory().Orders.Equal(orders) {
		return nil
	}
	p.planner.Took(time.Now(), step)
	if err := p.save(); err != nil {
		return err
	}
	p.member.record("planned-"+string(step.Kind), step.String())
	return p.steward.commitPlan(ctx, step.Plan())
}

// order changes the operator's orders, and returns once that is committed. The
// caller holds the steward's mu.
func (p *placer) order(ctx context.Context, change func(placement.Orders) placement.Orders) error {
	memory := p.memory()
	memory.Orders = change(memory.Orders)
	if err := p.save(); err != nil {
		return err
	}
	p.member.demand.reported.Broadcast()
	return p.tenure.await(ctx, func() bool { return bytes.Equal(p.tenure.machine.placement(), p.proposed) })
}

// yield makes the planner stand back from what an operator has asked for. The
// caller holds the steward's mu.
func (p *placer) yield(ctx context.Context, r mover.Request) error {
	if !p.automatic() {
		return nil
	}
	return p.order(ctx, func(o placement.Orders) placement.Orders {
		if r.Verb == mover.MovePrimary {
			return o.Moved(time.Now(), r.Site)
		}
		return o.Copied(time.Now(), r.Site, r.Verb == mover.AddCopyAt)
	})
}

// placement returns the planner's committed memory.
func (m *machine) placement() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.store.Load(); s != nil {
		return s.follower.Placement()
	}
	return nil
}
