package reconcile

import (
	"testing"
	"time"
)

func TestAWaitingGroupCostsLittleMoreInALargeCluster(t *testing.T) {
	nodesLookedAt := func(nodes int) (total int) {
		for waited := time.Duration(0); waited < time.Minute; waited += stretchPoll(awakePoll, waited, nodes) {
			total += nodes
		}
		return total
	}
	if small, large := nodesLookedAt(12), nodesLookedAt(70); large > small*5/4 {
		t.Errorf("a minute's looks take in %d nodes of a small cluster, and %d of a large one", small, large)
	}
	if stretchPoll(awakePoll, 0, 1000) != awakePoll || stretchPoll(awakePoll, time.Hour, 12) != awakePoll {
		t.Error("a group that has just changed, or one in a small cluster, is looked at later than usual")
	}
}
