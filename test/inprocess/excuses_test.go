package inprocess

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// newAtRest returns a cluster whose service has long been asleep.
func newAtRest(t *testing.T) *polled {
	c := &polled{cluster: newCluster(t, 1, 3), spec: specWith("3s", "")}
	c.create(c.spec)
	c.findRoles()
	c.await("sleep", func(s status.Service) bool { return s.Asleep })
	time.Sleep(time.Minute)
	return c
}

func (c *polled) awaitPrimaryDown() {
	for c.backup.host.Peers.Alive(c.primary.Name) || c.witness.host.Peers.Alive(c.primary.Name) {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestASleepingGroupElectsNobodyForANodeThatIsOnlyLate(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newAtRest(t)
		elections := c.count("elected")
		c.isolate(c.primary, true)
		c.awaitPrimaryDown()
		time.Sleep(600 * time.Millisecond) // It lingers for three times as long.
		c.isolate(c.primary, false)
		time.Sleep(time.Minute)
		if c.count("elected") != elections {
			t.Error("there was an election")
		}
		c.book(c.witness, "after")
	})
}

func TestASleepingGroupElectsOnceItsLeaderHasLingeredInVain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newAtRest(t)
		elections := c.count("elected")
		c.isolate(c.primary, true)
		time.Sleep(5 * time.Second)
		if c.count("elected") == elections {
			t.Error("there was no election")
		}
	})
}

func TestARequestDoesNotWaitForASleepingLeaderToLinger(t *testing.T) {
	for _, at := range []func(*polled) *machine{
		func(c *polled) *machine { return c.backup }, func(c *polled) *machine { return c.witness },
	} {
		t.Run("", func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newAtRest(t)
				c.isolate(c.primary, true)
				c.awaitPrimaryDown()
				c.book(at(c), "at once")
				if !at(c).host.Peers.Lingers(c.primary.Name) {
					t.Error("the request was answered only after the leader had lingered")
				}
			})
		})
	}
}

// No request comes meanwhile, since one would end all excuses.
func TestASleepingGroupHasOneLeaderAfterAnyBriefCuts(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		c, random := newAtRest(t), rand.New(rand.NewPCG(seed, 0))
		for range 6 {
			var cut [][2]*machine
			for _, from := range c.machines {
				for _, to := range c.machines {
					if from != to && random.IntN(3) == 0 {
						cut = append(cut, [2]*machine{from, to})
						c.sever(from, to, true)
					}
				}
			}
			for _, link := range cut {
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				c.sever(link[0], link[1], false)
			}
			time.Sleep(30 * time.Second)
			var leaders []id.Node
			for _, m := range c.machines {
				if m.host.Stats()[0].Role == status.RolePrimary {
					leaders = append(leaders, m.Name)
				}
			}
			if len(leaders) != 1 {
				t.Fatalf("the leaders are %v", leaders)
			}
		}
		c.book(c.witness, "after")
	})
}
