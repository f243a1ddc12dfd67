package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/entry"
)

const (
	// stewardPoll is how often a group that is not at rest is looked at, and
	// sleepyPoll how often if no request would gain by haste.
	stewardPoll = 100 * time.Millisecond
	sleepyPoll  = 500 * time.Millisecond
	stepTimeout = 10 * time.Second
	// A step that fails is tried again after stepRetry, and so is the catalog.
	stepRetry = time.Second
	// Every node is told of each hint. So a sleeping service's may wait this long for each
	// node, which spreads out the changes after the loss of a site, and merges some.
	hintDelayPerNode = 50 * time.Millisecond
	// undrainableFor is the pause after running writes have foiled every try at a handover.
	undrainableFor = 30 * time.Second
)

// steward keeps a primary's group in shape, by taking the mover's steps.
type steward struct {
	tenure  *tenure
	member  *member
	host    *Host
	permits *permits

	// mu is held for each step, so that an operator's plan never lands in the middle of one.
	mu       sync.Mutex
	surveyor surveyor
	// undrained counts the handovers in a row that running writes have foiled.
	undrained   int
	undrainedAt time.Time
	// cannotRepair is the mover's last word on that, so that each change is recorded once.
	cannotRepair bool
	// published is set while the catalog's hints are known to be right.
	published atomic.Bool
}

func newSteward(t *tenure) *steward {
	return &steward{tenure: t, member: t.member, host: t.member.host, permits: newPermits(t), surveyor: newSurveyor(t)}
}

func (s *steward) run(ctx context.Context) {
	for ctx.Err() == nil && !s.tenure.machine.retired.Load() {
		groupChanged, catalogChanged := s.member.changed.Wait(), s.host.Catalog.NodesChanged()
		var poll <-chan time.Time
		switch action, err := s.step(ctx); {
		case ctx.Err() != nil:
			return
		case err != nil:
			s.member.logger.Info("a change to the group did not succeed", "error", err)
			notify.Sleep(ctx, stepRetry)
			continue
		case action == mover.Wait && s.member.wakefulness.Awake():
			poll = time.After(stewardPoll)
		case action == mover.Wait:
			poll = time.After(sleepyPoll)
		case action != mover.Rest:
			continue
		}
		select {
		case <-groupChanged:
		case <-catalogChanged:
		case <-poll:
		case <-ctx.Done():
		}
	}
}

func (s *steward) step(ctx context.Context) (mover.Action, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if errors.Is(s.tenure.stay.room.ForWrite(0), diskspace.ErrDiskFull) {
		roomy := func(node id.Node) bool { return s.surveyor.ask(ctx, node).FreeBytes >= 2*diskspace.WriteReserveBytes }
		if s.tenure.stepDown(ctx, diskspace.ErrDiskFull, roomy) == nil {
			return mover.Wait, nil
		}
	}

	// Nodes are asked about themselves only when it matters, and an answer may change the step.
	for {
		g := s.survey()
		step := mover.Next(g)
		if !s.surveyor.refresh(ctx, g, step) {
			s.extendLog(ctx, g)
			return step.Action, s.take(ctx, step)
		}
	}
}

// canRest reports whether the group may be left alone until it changes. The caller holds mu.
func (s *steward) canRest() bool {
	g := s.survey()
	return s.published.Load() && mover.CanRest(g) && (!s.tenure.placer.automatic() || s.tenure.placer.idleIn(g))
}

// survey describes the group to the mover. The caller holds mu.
func (s *steward) survey() mover.Group {
	if time.Since(s.undrainedAt) >= undrainableFor {
		s.undrained = 0
	}
	return s.surveyor.survey(s.undrained >= len(drainTimeouts))
}

func (s *steward) take(ctx context.Context, step mover.Step) error {
	group, node := s.tenure.stay.group(), step.Node.Name
	var kind, did string
	var err error
	switch step.Action {
	case mover.Rest, mover.Wait:
		return nil
	case mover.AddWitness:
		kind, did, err = "witness-added", "made "+string(node)+" a witness", group.Add(ctx, node, step.Node.Site, driver.Witness)
	case mover.AddCopy:
		plan := s.tenure.machine.plan()
		if err := s.permits.obtain(ctx, step.Node, plan.Reason == "" || plan.Add != node); err != nil {
			return err
		}
		kind, did, err = "copy-started", "began a full copy at "+string(node), group.Add(ctx, node, step.Node.Site, driver.Full)
	case mover.Promote:
		kind, did, err = "promoted", "gave "+string(node)+" a vote", group.Promote(ctx, node)
	case mover.Demote:
		kind, did, err = "demoted", "took the vote from "+string(node), group.Demote(ctx, node)
	case mover.Remove:
		s.surveyor.removing(step.Node)
		kind, did, err = "removed", "removed "+string(node), group.Remove(ctx, node)
	case mover.HandOver:
		// A handover that succeeds ends the tenure, and with it ctx.
		err = s.tenure.handOver(ctx, node, driver.Swap{In: step.In, Out: step.Out}, step.Reason, drainTimeouts[s.undrained])
		if errors.Is(err, errUndrained) {
			s.undrained, s.undrainedAt = s.undrained+1, time.Now()
		}
		return err
	case mover.Finish:
		return s.commitPlan(ctx, step.Plan)
	case mover.Abandon:
		kind, did, err = "plan-abandoned", "abandoned the plan", s.commitPlan(ctx, step.Plan)
	}
	if err == nil {
		s.member.record(kind, did+": "+step.Reason)
	}
	return err
}

// request commits the plan that grants r, in place of any other.
func (s *steward) request(ctx context.Context, r mover.Request) (operator.PlanReply, error) {
	if spec := s.member.spec(); !spec.AllowsSite(r.Site) {
		return operator.PlanReply{Refusal: fmt.Sprintf("%s is not among the sites that the spec allows, %v", r.Site, spec.Sites)}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.undrained = 0
	s.surveyor.forget()
	for _, n := range s.survey().Nodes {
		if n.Site == r.Site {
			s.surveyor.ask(ctx, n.Name)
		}
	}
	plan, refusal := s.survey().Resolve(r)
	if refusal != nil {
		return operator.PlanReply{Refusal: refusal.Error()}, nil
	}
	if err := s.tenure.placer.yield(ctx, r); err != nil {
		return operator.PlanReply{}, err
	}
	return operator.PlanReply{Plan: plan}, s.commitPlan(ctx, plan)
}

func (s *steward) commitPlan(ctx context.Context, plan mover.Plan) error {
	e := entry.Entry{Kind: entry.Plan}
	if plan != (mover.Plan{}) {
		e.Payload, _ = json.Marshal(plan) // a struct of strings
	}
	if err := s.tenure.Propose(e.Encode()); err != nil {
		return err
	}
	return s.tenure.await(ctx, func() bool { return s.tenure.machine.plan() == plan })
}

// publish keeps the catalog's record up to date. Only the removal of a voter may wait for it.
func (s *steward) publish(ctx context.Context) {
	for ctx.Err() == nil {
		changed, released := s.member.changed.Wait(), s.tenure.store.released.Wait()
		err := errors.Join(s.publishOnce(ctx), s.tenure.releaser.publish(ctx))
		if s.published.Store(err == nil); err != nil {
			notify.Sleep(ctx, stepRetry)
			continue
		}
		select {
		case <-changed:
		case <-released:
		case <-ctx.Done():
		}
	}
}

// hints returns the members and the voters, and whether the catalog has them or the primary wrong.
func (s *steward) hints() (members []id.Node, voting catalog.Voting, stale bool) {
	status := s.tenure.stay.group().Status()
	members = slices.Sorted(slices.Values(status.Nodes()))
	voting = catalog.Voting{Voters: status.Configuration.VoterNodes(), Index: status.Configuration.At.Index, Term: status.Configuration.At.Term}
	record, _ := s.host.Catalog.Service(s.member.id.Name)
	return members, voting, record.Primary != s.host.Self || !slices.Equal(record.Members, members) || !slices.Equal(record.Voting.Voters, voting.Voters)
}

// passOnRecord tells the group which voters the catalog lists.
func (s *steward) passOnRecord() {
	if record, _ := s.host.Catalog.Service(s.member.id.Name); record.ID == s.member.id {
		s.tenure.stay.group().Recorded(record.Voting.Voters)
	}
}

func (s *steward) publishOnce(ctx context.Context) error {
	s.passOnRecord()
	if _, _, stale := s.hints(); !stale {
		return nil
	}
	s.published.Store(false)
	if !s.member.wakefulness.Awake() {
		notify.Sleep(ctx, rand.N(time.Duration(len(s.host.Catalog.Nodes())+1)*hintDelayPerNode))
	}
	defer s.passOnRecord()
	members, voting, _ := s.hints()
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// A deposed primary that has yet to hear of it must not argue with its successor.
	if err := s.tenure.Confirm(ctx); err != nil {
		return err
	}
	return s.host.Catalog.PublishMembers(ctx, s.member.id, s.host.Self, members, voting)
}
