package staying_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/replica/staying"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestANodeThatHasSinceBegunToStopNoLongerCountsAsStaying(t *testing.T) {
	c := peertest.New(t, "a", "b")
	var stopping atomic.Bool
	staying.New(c.Mesh("b"), stopping.Load)
	poll, ready := staying.New(c.Mesh("a"), func() bool { return true }), time.Now()
	testkit.Await(t, "b stays", func() bool { return poll.Ask("b", ready) == staying.Stays })
	stopping.Store(true)
	ready = time.Now()
	testkit.Await(t, "b leaves", func() bool {
		answer := poll.Ask("b", ready)
		if answer == staying.Stays {
			t.Fatal("its old answer was believed")
		}
		return answer == staying.Leaves
	})
}
