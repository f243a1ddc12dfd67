package reconcile

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestSleepersAddMembersOnlyAsFastAsThoseAnswer(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var turns JoinTurns
		add, wait := mover.Step{Action: mover.AddWitness}, mover.Step{Action: mover.Wait}
		expectFree := func(want int, when string) {
			free := 0
			for free <= mostJoining && (&joinTurn{of: &turns}).allows(mover.Group{}, add) {
				free++
			}
			if free != want {
				t.Errorf("%s, %d turns were free, want %d", when, free, want)
			}
		}
		first := joinTurn{of: &turns}
		first.allows(mover.Group{}, add)
		expectFree(mostJoining-1, "at first")
		if !first.allows(mover.Group{Nodes: []mover.Node{{Joining: true}}}, wait) {
			t.Error("a step that adds no member needed a turn")
		}
		expectFree(0, "while all were joining")
		first.allows(mover.Group{}, wait)
		expectFree(1, "once one had answered")
		<-time.After(2 * mover.ReplaceLearnerAfter)
		expectFree(mostJoining, "once the others were overdue")
	})
}
