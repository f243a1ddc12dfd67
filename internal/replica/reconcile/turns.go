package reconcile

// Thousands of sleeping instances lose a member at the same moment. If all asked for another at once, few of those
// would answer before they were given up on, and all would ask again.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
)

const mostJoining = 32

// JoinTurns counts the new members for which one node's sleeping instances wait. Its zero value is ready.
type JoinTurns struct{ taken atomic.Int32 }

// joinTurn is one group's part in that.
type joinTurn struct {
	of *JoinTurns
	// leave is nil unless the group has had a turn.
	leave func()
}

// allows reports whether a step may be taken now. One that adds a member needs a turn. That lasts until the member
// has answered, or could be given up on.
func (t *joinTurn) allows(g mover.Group, step mover.Step) bool {
	isJoining := func(n mover.Node) bool { return n.Joining }
	if t.leave != nil && !slices.ContainsFunc(g.Nodes, isJoining) {
		t.leave()
	}
	if adds := step.Action == mover.AddWitness || step.Action == mover.AddCopy; !adds || step.Node.Member {
		return true
	}
	if t.of.taken.Add(1) > mostJoining {
		t.of.taken.Add(-1)
		return false
	}
	t.leave = sync.OnceFunc(func() { t.of.taken.Add(-1) })
	time.AfterFunc(mover.ReplaceLearnerAfter, t.leave)
	return true
}
