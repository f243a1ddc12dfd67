package inprocess

// These are the faults after which a majority is up with sound disks, while another voter stays away.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/vouch"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// newVoters returns a cluster with a service that has saved some writes, and its voters, the primary first.
func newVoters(t *testing.T, f, sites int) (c *cluster, voters []*machine, saved []string) {
	return newVotersOf(t, f, sites, awakeSpec(fmt.Sprintf("f: %d\n", f)))
}

func newVotersOf(t *testing.T, f, sites int, service spec.Spec) (c *cluster, voters []*machine, saved []string) {
	c = newCluster(t, 1, sites)
	c.create(service)
	primary := c.awaitRedundant()
	voters = []*machine{primary}
	record := c.awaitRecord("all voters", func(listed []id.Node) bool { return len(listed) == 2*f+1 })
	for _, node := range record.Voting.Voters {
		if node != primary.Name {
			voters = append(voters, c.machines[node[0]-'a'])
		}
	}
	return c, voters, c.bookMany(primary, "before", 5)
}

func (c *cluster) expectToGoOn(at *machine, saved []string) {
	c.t.Helper()
	c.book(at, "after")
	if missing := c.missing(at, saved); len(missing) > 0 {
		c.t.Errorf("these writes were lost: %v", missing)
	}
}

func (c *cluster) restartProcesses(machines ...*machine) {
	for _, m := range machines {
		c.killProcess(m)
	}
	time.Sleep(2 * time.Second)
	for _, m := range machines {
		c.boot(m)
	}
}

func TestAServiceOutlivesCrashesWhileFSitesAreDown(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		f, sites, killed int
		between          time.Duration
	}{
		"a site is down, and then the primary crashes":      {1, 3, 1, 20 * time.Second},
		"a site is down, and then both others crash":        {1, 3, 2, 20 * time.Second},
		"a site is lost as the primary crashes":             {1, 6, 1, 0},
		"f = 2, two sites are down, and two others crash":   {2, 5, 2, 20 * time.Second},
		"f = 2, two sites are lost as all the others crash": {2, 5, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, voters, saved := newVoters(t, s.f, s.sites)
				for _, m := range voters[s.f+1:] {
					c.powerOff(m)
				}
				time.Sleep(s.between)
				c.restartProcesses(voters[:s.killed]...)
				c.expectToGoOn(voters[0], saved)
			})
		})
	}
}

func TestAReplicaThatCrashedVotesWhileItCatchesUp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, voters, saved := newVoters(t, 1, 3)
		primary, replica := voters[0], voters[1]
		c.killProcess(replica)
		saved = append(saved, c.bookMany(primary, "meanwhile", 20)...)
		c.sever(primary, replica, true) // so that it cannot catch up
		c.boot(replica)
		time.Sleep(5 * time.Second)
		c.powerOff(primary)
		c.expectToGoOn(replica, saved)
	})
}

// vouch gives the word for a while, as the command does, and returns why some members still wait.
func (c *cluster) vouch(sound, off []*machine) (waiting []string, _ error) {
	word := vouch.Word{Tickets: map[id.Node]vouch.Ticket{}}
	for _, m := range sound {
		word.Nodes = append(word.Nodes, m.Name)
	}
	for _, m := range off {
		word.Off = append(word.Off, m.Name)
	}
	for range 40 {
		answers, err := vouch.Give(c.t.Context(), sound[0].host.Peers, word)
		if waiting = nil; err != nil {
			return nil, err
		}
		for node, answer := range answers {
			word.Tickets[node], waiting = answer.Ticket, append(waiting, answer.Examples...)
		}
		time.Sleep(250 * time.Millisecond)
	}
	return waiting, nil
}

func TestAWordBringsAServiceBackInItsOwnHistory(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		for _, clean := range []bool{false, true} {
			t.Run(fmt.Sprintf("f = %d, clean: %t", f, clean), func(t *testing.T) {
				inBubble(t, func(t *testing.T) {
					c, voters, saved := newVoters(t, f, 2*f+1)
					before, _ := c.registry.Service(serviceName)
					for _, m := range voters {
						if clean {
							c.shutDown(m)
						} else {
							c.powerOff(m)
						}
					}
					back, away := voters[:2*f], voters[2*f:]
					for _, m := range back {
						c.boot(m)
					}
					time.Sleep(time.Minute)
					problem := testkit.Must(back[0].operator.Status(t.Context(), serviceName)).Problem
					if !strings.Contains(problem, "driftwell node vouch") || strings.Contains(problem, "crash") {
						t.Errorf("the status says: %s", problem)
					}
					if waiting := testkit.Must(c.vouch(back, away)); len(waiting) > 0 {
						t.Errorf("these still wait: %v", waiting)
					}
					c.expectToGoOn(back[0], saved)
					c.boot(away[0])
					c.awaitRedundantAt(away[0])
					if after, _ := c.registry.Service(serviceName); after.ID != before.ID {
						t.Errorf("the service is now %v", after.ID)
					}
				})
			})
		}
	}
}

func TestAWordIsOnlyForTheProcessAndTheTimeThatItWasGivenIn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b := c.machines[0], c.machines[1]
		give := func(word vouch.Word) (map[id.Node]vouch.Answer, error) {
			return vouch.Give(t.Context(), a.host.Peers, word)
		}
		ticketed := func() vouch.Word {
			word := vouch.Word{Nodes: []id.Node{b.Name}}
			word.Tickets = map[id.Node]vouch.Ticket{b.Name: testkit.Must(give(word))[b.Name].Ticket}
			return word
		}
		expectRefusal := func(word vouch.Word, why string) {
			t.Helper()
			if _, err := give(word); err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("got %v, want %q", err, why)
			}
		}
		word := ticketed()
		testkit.Must(give(word))
		time.Sleep(time.Minute)
		expectRefusal(word, "took too long")

		word = ticketed()
		c.restartProcesses(b)
		time.Sleep(2 * time.Second)
		expectRefusal(word, "has restarted")

		word = ticketed()
		word.Off = []id.Node{"c"}
		expectRefusal(word, "c is running")
	})
}
