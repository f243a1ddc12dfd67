package member

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/staying"
)

// MethodDepart takes a [Departure] to the leader, and returns when the caller can leave the group.
const MethodDepart = "replica.depart"

const (
	departPoll = 10 * time.Millisecond
	// answerPatience is the wait for a voter that does not count as up, as one does not that has just restarted.
	answerPatience = time.Second
)

// Departure comes from a voter whose node is stopping, and which may be needed for a quorum.
type Departure struct {
	Service id.Service
	// Staying are the voters that have said that they are not stopping.
	Staying []id.Node
}

// pollVoters returns the other voters that stay, and those that have not answered yet.
func (m *Member) pollVoters(ready time.Time) (stay, unknown []id.Node) {
	for _, node := range m.view.Load().standing.voters.All {
		if node == m.node.Self {
			continue
		}
		switch m.node.staying.Ask(node, ready) {
		case staying.Stays:
			stay = append(stay, node)
		case staying.Unknown:
			unknown = append(unknown, node)
		case staying.Leaves:
		}
	}
	return stay, unknown
}

// awaitDeparture keeps a voter in its group until the app has saved what it must, if no quorum would be left for that.
func (r *run) awaitDeparture() {
	ctx, ready := r.node.Shutdown.Voting(), time.Now()
	var refuser id.Node
	var refusedAt time.Time
	for r.Spec().Grace() > 0 {
		group := r.driver.Status()
		// With no leader no app runs, and one that is led here has been wound down.
		ledElsewhere := group.Leader != "" && group.Leader != r.node.Self
		if !ledElsewhere || !slices.Contains(votersOf(group).All, r.node.Self) {
			return
		}
		stay, unknown := r.pollVoters(ready)
		stays := func(node id.Node) bool { return slices.Contains(stay, node) }
		if leader.HasQuorumOf(group.Members, stays) {
			return
		}
		mayStay := func(node id.Node) bool { return stays(node) || slices.Contains(unknown, node) }
		hasHeard := len(unknown) == 0 || time.Since(ready) > answerPatience
		if hasHeard && !leader.HasQuorumOf(group.Members, mayStay) {
			_, err := peer.CallJSON[struct{}](ctx, r.node.Peers, group.Leader, MethodDepart, Departure{r.ID, stay})
			if err == nil {
				return
			}
			if group.Leader != refuser {
				refuser, refusedAt = group.Leader, time.Now()
			} else if time.Since(refusedAt) > stepDownTimeout {
				r.logger.Warn("leaving though the app may not have stopped", "error", err)
				return
			}
		}
		if !notify.Sleep(ctx, departPoll) {
			return
		}
	}
}

// LetGo answers a voter's [Departure].
func (m *Member) LetGo(ctx context.Context, voter id.Node, d Departure) error {
	v := m.view.Load()
	if v.lead != nil {
		return v.lead.LetGo(ctx, voter, d.Staying)
	}
	// A leader that sleeps or is stopping starts no app. Any other is about to.
	if startsNoApp := v.suspended != nil || m.ctx.Err() != nil; startsNoApp && v.standing.leader.Node == m.node.Self {
		return nil
	}
	return leader.ErrNotPrimary
}
