package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Each is in touch with the primary, but without it they could elect no other.
func TestAServiceIsNotRedundantWhileItsBackupCannotReachItsWitness(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m == primary })
		c.separate(others[0], others[1])
		time.Sleep(30 * time.Second)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); !lacksOnlyALink(s) {
			t.Errorf("the status is %+v", s)
		}
		c.mendLinks()
		c.awaitRedundant()
	})
}

// byAlphabet puts each machine farther from the others than the one before it.
func byAlphabet(from, to byte) time.Duration {
	return time.Duration(max(from, to)-'a') * 10 * time.Millisecond
}

func TestAVoterIsReplacedIfTheBackupCannotReachTheWitness(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		s := c.awaitRedundantAt(primary)
		with := func(role status.Role) *machine {
			return c.machines[s.Members[slices.IndexFunc(s.Members,
				func(m status.MemberStatus) bool { return m.Role == role })].Node[0]-'a']
		}
		c.separate(with(status.RoleBackup), with(status.RoleWitness))
		time.Sleep(5 * time.Minute)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); !s.Redundant {
			t.Errorf("neither has been replaced in five minutes, though a fourth node reaches all: %s", s.Problem)
		}
	})
}

func TestAFirstDeployAvoidsBrokenLinks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		f, machines int
		apartFromB  string
	}{
		"backup and witness":          {1, 5, "c"},
		"backup and all but the last": {1, 5, "cd"},
		"backup and all others":       {1, 4, "cd"},
		"two backups":                 {2, 6, "c"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, test.machines, byAlphabet)
				for _, other := range test.apartFromB {
					c.separate(c.machines[1], c.machines[other-'a'])
				}
				time.Sleep(10 * time.Second)
				c.create(awakeSpec(fmt.Sprintf("f: %d\n", test.f)))
				c.book(c.awaitRedundant(), "first")
			})
		})
	}
}

func TestBrokenLinksKeepNoVoteMoving(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		apartFromB   string
		comesAndGoes bool
		wantedMoves  int
	}{
		"no node is better":       {"cd", true, 0},
		"a link comes and goes":   {"c", true, 1},
		"a link stays broken":     {"c", false, 1},
		"a spare node is cut off": {"d", true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, byAlphabet)
				c.create(awakeSpec(""))
				c.awaitRedundant()
				before := c.count("witness-added")
				for range 4 {
					for _, other := range test.apartFromB {
						c.separate(c.machines[1], c.machines[other-'a'])
						time.Sleep(6 * time.Second)
					}
					time.Sleep(30 * time.Second)
					if test.comesAndGoes {
						c.mendLinks()
					}
					time.Sleep(20 * time.Second)
				}
				if moves := c.count("witness-added") - before; moves != test.wantedMoves {
					t.Errorf("the vote has moved %d times", moves)
				}
			})
		})
	}
}

func TestASleepingServiceAvoidsABrokenLinkForAsLongAsItLasts(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(specWith("5s", ""))
		primary, before := c.awaitRedundant(), c.count("witness-added")
		expect := func(witness id.Node, moves int) {
			t.Helper()
			s := testkit.Must(primary.operator.Status(t.Context(), serviceName))
			if n := c.count("witness-added") - before; !s.Redundant || !s.Asleep || len(s.Members) != 3 ||
				s.Members[2].Node != witness || n != moves {
				t.Fatalf("after %d moves the status is %+v", n, s)
			}
		}
		time.Sleep(time.Minute)
		c.separate(c.machines[1], c.machines[2])
		for i := range 3 {
			time.Sleep(5 * time.Minute)
			expect("d", 1)
			c.book(primary, fmt.Sprint("waking-", i))
		}
		c.mendLinks()
		time.Sleep(12 * time.Minute)
		expect("c", 2)
	})
}

func TestABackupIsReplacedIfItReachesOnlyThePrimary(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		c.separate(c.machines[1], c.machines[2:]...)
		time.Sleep(5 * time.Minute)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); !s.Redundant {
			t.Errorf("it has not been replaced in five minutes, though the others all reach each other: %s", s.Problem)
		}
		if changes := c.count("copy-started") + c.count("witness-added"); changes > 4 { // The deploy takes two.
			t.Errorf("%d members were added", changes)
		}
	})
}
