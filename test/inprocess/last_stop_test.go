package inprocess

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// newSaving returns a service whose app takes 8 s to save 4 KiB as it stops, and its voters, the primary first.
func newSaving(t *testing.T, f int) (*cluster, []*machine) {
	more := fmt.Sprintf("f: %d\nstop_grace: 8s\nreaders: none\nenv: {%s: '4'}\n", f, dumpEnv)
	c, voters, _ := newVotersOf(t, f, 2*f+1, awakeSpec(more))
	return c, voters
}

// stopTogether stops nodes as a signal does, each with the --drain that drain gives for its place.
func (c *cluster) stopTogether(nodes []*machine, drain func(i int) time.Duration) time.Duration {
	began := time.Now()
	for i, m := range nodes {
		c.processes.Go(func() {
			drained := time.After(drain(i))
			m.host.StepDown()
			<-drained
			m.host.StepDown()
			m.stop()
		})
	}
	for _, m := range nodes {
		<-m.stopped
	}
	return time.Since(began)
}

func noDrain(int) time.Duration { return 0 }

func (c *cluster) expectSaveAfterBooting(nodes []*machine) {
	c.t.Helper()
	for _, m := range nodes {
		c.boot(m)
	}
	if code, size := c.send(c.awaitRedundant(), http.MethodPost, sizePath+"?dump", ""); string(size) != "4" {
		c.t.Errorf("the save is lost: %d %s", code, size)
	}
	c.book(nodes[0], "after")
}

func TestWhatAnAppSavesOutlivesAStopOfAllNodes(t *testing.T) {
	t.Parallel()
	drains := map[string]func(int) time.Duration{
		"no drain":         noDrain,
		"the default":      func(int) time.Duration { return time.Second },
		"long drains":      func(int) time.Duration { return 20 * time.Second },
		"the primary last": func(i int) time.Duration { return time.Duration(4-i) * 10 * time.Second },
		"it goes first":    func(i int) time.Duration { return time.Duration(i) * 10 * time.Second },
	}
	for name, drain := range drains {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s, f=%d", name, f), func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					c, voters := newSaving(t, f)
					if took := c.stopTogether(voters, drain); took > 90*time.Second {
						t.Errorf("the stop took %v", took)
					}
					c.expectSaveAfterBooting(voters)
				})
			})
		}
	}
}

// The primary's node is not stopping, so nothing but its voters can tell it to stop the app.
func TestWhatAnAppSavesOutlivesAStopOfItsQuorum(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{true, false} {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("together=%v, f=%d", together, f), func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					c, voters := newSaving(t, f)
					others, first := voters[1:f+2], 0
					for ; !together && first < f; first++ {
						c.stopTogether(others[first:first+1], noDrain)
					}
					if took := c.stopTogether(others[first:], noDrain); took > 30*time.Second {
						t.Errorf("the stop took %v", took)
					}
					if graces := voters[0].platform.graces.Load(); graces != 1 {
						t.Errorf("the app was given %d graces", graces)
					}
					c.expectSaveAfterBooting(others)
				})
			})
		}
	}
}

func TestAnAppGoesOnWhileAQuorumOfStoppingNodesDrains(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, voters := newSaving(t, 1)
		voters[1].host.StepDown()
		c.stopTogether(voters[2:], noDrain)
		c.book(voters[0], "meanwhile")
		c.stopTogether(voters[1:2], noDrain)
		if graces := voters[0].platform.graces.Load(); graces != 2 {
			t.Errorf("the app was given %d graces", graces)
		}
		c.expectSaveAfterBooting(voters[1:])
	})
}

func TestAVoterDoesNotWaitForAPrimaryThatIsLostInItsGrace(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, voters := newSaving(t, 1)
		c.processes.Go(func() { time.Sleep(4 * time.Second); c.isolate(voters[0], true) })
		if took := c.stopTogether(voters[1:], noDrain); took > 30*time.Second {
			t.Errorf("the stop took %v", took)
		}
	})
}

func TestAVotersRestartLeavesTheAppRunning(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, voters := newSaving(t, 1)
		for i := 1; i < len(voters); i++ {
			took := c.stopTogether(voters[i:i+1], func(int) time.Duration { return time.Second })
			t.Log(took)
			if graces := voters[0].platform.graces.Load(); took > 2*time.Second || graces != 0 {
				t.Errorf("the stop took %v, and the app was given %d graces", took, graces)
			}
			c.boot(voters[i])
			c.awaitRedundant()
		}
	})
}
