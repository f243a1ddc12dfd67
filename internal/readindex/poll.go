package readindex

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// spareDelay is the least that a question to a spare voter may wait for others to share it.
	spareDelay = 5 * time.Millisecond
	// replyGrace is how much longer than its round trip a voter's reply is awaited.
	replyGrace = 100 * time.Millisecond
	// distrustFor is how long the primary confirms all reads, after the voters have failed to confirm one.
	distrustFor = 500 * time.Millisecond
	// claimLife is how long a claim says whom to ask. A gateway that leaves confirmation to the primary gets no more.
	claimLife = 10 * time.Second
	// tripNoise is how much sooner the primary must be to be preferred. The gateway's question travels while the app
	// works, and the primary's only afterwards.
	tripNoise = 2 * time.Millisecond
)

// Voters is what a gateway knows of one service's voters. All of that is only a hint of whom to ask.
// It is safe for concurrent use.
type Voters struct {
	confirmer *Confirmer
	service   id.Service
	last      atomic.Pointer[lastClaim]
}

type lastClaim struct {
	*endorse.Claim
	primary id.Node
	at      time.Time
	failed  bool
}

// VotersOf returns Voters that know nothing yet. Those of a nil Confirmer leave all confirmation to the primary.
func (c *Confirmer) VotersOf(service id.Service) *Voters {
	return &Voters{confirmer: c, service: service}
}

// Group is what the gateway believes of a service without having seen a claim.
type Group struct {
	Primary id.Node
	Members []id.Node
	F       int
}

// Poll is the voters' replies to questions that left after a read had arrived. It is for one goroutine and one claim.
type Poll struct {
	voters   *Voters
	primary  id.Node
	replies  chan endorse.Endorsement
	awaited  int
	received []endorse.Endorsement
	deadline time.Time
}

// Poll asks the voters whom they follow. It returns nil if the primary had better confirm itself: because too few
// voters can be reached, or that is sooner.
func (v *Voters) Poll(group Group) *Poll {
	c := v.confirmer
	if c == nil {
		return nil
	}
	own := c.local.Endorsement(v.service)
	plan, ok := v.plan(group, own.Of.Term != 0)
	if !ok {
		return nil
	}
	// The read needs this long in any case. A question may use half of its slack to wait for others to share it.
	needed := max(c.network.RTT(group.Primary), plan.trip)
	p := &Poll{voters: v, primary: group.Primary, received: append(make([]endorse.Endorsement, 0, 4), own)}
	p.replies = make(chan endorse.Endorsement, len(plan.asked))
	var longest time.Duration
	for _, voter := range plan.asked {
		delay := max(needed-voter.trip, 0) / 2
		if voter.spare {
			delay = max(delay, spareDelay)
		}
		c.ask(voter.node, v.service, delay, p.replies)
		p.awaited, longest = p.awaited+1, max(longest, delay+voter.trip)
	}
	p.deadline = time.Now().Add(longest + replyGrace)
	return p
}

// plan is whom a Poll asks, beside the gateway's own member.
type plan struct {
	asked []candidate
	// trip is the round trip to the farthest voter that is not a spare.
	trip time.Duration
}

type candidate struct {
	node  id.Node
	trip  time.Duration
	spare bool
}

func (v *Voters) plan(group Group, ownEndorses bool) (p plan, ok bool) {
	last := v.last.Load()
	if last != nil && last.failed && time.Since(last.at) < distrustFor {
		return p, false
	}
	if last == nil || last.primary != group.Primary || time.Since(last.at) > claimLife {
		// Any of the members may be the voters, so all are asked.
		candidates := v.reachable(group.Members, group.Primary, ownEndorses)
		return p, group.F > 0 && v.choose(&p, candidates, group.F, len(candidates))
	}
	for _, voters := range last.Configurations {
		nodes, needed := make([]id.Node, 0, 8), endorse.Quorum(voters)
		for _, voter := range voters {
			if nodes = append(nodes, voter.Node); voter.ID == last.Leader {
				needed--
			}
		}
		candidates, spares := v.reachable(nodes, group.Primary, ownEndorses), 1
		if needed == 0 || needed == 1 && len(candidates) > 0 && candidates[0].node == v.confirmer.self {
			spares = 0 // No reply can go missing.
		}
		if !v.choose(&p, candidates, needed, spares) {
			return p, false
		}
	}
	return p, p.trip <= v.confirmer.network.RTT(group.Primary)+last.QuorumTrip+tripNoise
}

// reachable returns the nodes that could endorse the primary, nearest first.
func (v *Voters) reachable(nodes []id.Node, primary id.Node, ownEndorses bool) []candidate {
	c, candidates := v.confirmer, make([]candidate, 0, len(nodes))
	for _, node := range nodes {
		if node != primary && c.network.Answers(node) && (node != c.self || ownEndorses) {
			candidates = append(candidates, candidate{node: node, trip: c.network.RTT(node)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.trip, b.trip) })
	return candidates
}

// choose adds the nearest candidates to a plan, and reports false if they are too few.
func (v *Voters) choose(p *plan, candidates []candidate, needed, spares int) bool {
	if len(candidates) < needed {
		return false
	}
	for i, next := range candidates[:min(needed+spares, len(candidates))] {
		next.spare = i >= needed
		if !next.spare {
			p.trip = max(p.trip, next.trip)
		}
		if at := slices.IndexFunc(p.asked, func(c candidate) bool { return c.node == next.node }); at >= 0 {
			p.asked[at].spare = p.asked[at].spare && next.spare
		} else if next.node != v.confirmer.self {
			p.asked = append(p.asked, next)
		}
	}
	return true
}

// Confirms waits until the voters have confirmed a claim, or cannot. A nil Poll confirms nothing.
func (p *Poll) Confirms(ctx context.Context, claim *endorse.Claim) bool {
	if p == nil {
		return false
	}
	confirmed := p.await(ctx, claim)
	switch {
	case confirmed:
		p.voters.confirmer.Confirmed.Add(1)
	case ctx.Err() != nil:
		return false
	default:
		p.voters.confirmer.Rejected.Add(1)
	}
	p.voters.last.Store(&lastClaim{Claim: claim, primary: p.primary, at: time.Now(), failed: !confirmed})
	return confirmed
}

func (p *Poll) await(ctx context.Context, claim *endorse.Claim) bool {
	for ; !claim.ConfirmedBy(p.received); p.awaited-- {
		if p.awaited == 0 {
			return false
		}
		reply, ok := p.next(ctx)
		if !ok {
			return false
		}
		p.received = append(p.received, reply)
	}
	return true
}

// next prefers a reply that has come to the deadline, which a slow app may have let pass.
func (p *Poll) next(ctx context.Context) (reply endorse.Endorsement, ok bool) {
	if len(p.replies) > 0 {
		return <-p.replies, true
	}
	select {
	case reply = <-p.replies:
		return reply, true
	case <-time.After(time.Until(p.deadline)):
	case <-ctx.Done():
	}
	return reply, false
}

var errNotConfirmed = errors.New("the voters did not confirm the primary's read index")

// Index asks the primary for an index, and returns it once it is confirmed.
func (p *Poll) Index(ctx context.Context) (Index, error) {
	v := p.voters
	request := wire.Encode(func(c wire.Codec) { endorse.CodeService(c, &v.service) })
	data, err := v.confirmer.network.Call(ctx, p.primary, methodClaimedIndex, request)
	if err != nil {
		return Index{}, err
	}
	var reply claimedIndex
	if err := wire.Decode(data, reply.code); err != nil {
		return Index{}, err
	}
	if reply.claim != nil && !p.Confirms(ctx, reply.claim) {
		return Index{}, errNotConfirmed
	}
	return reply.index, nil
}
