package inprocess

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A service moves from a to b. While the catalog is down it moves back to a, whose mirror missed the first move.
// The catalog lists b alone, so b must keep its vote. If it did not, an old disk of b's could pass for the group.
func TestALeaderWithAnOldMirrorKeepsTheVotersThatTheCatalogLists(t *testing.T) {
	moveAwayAndBack(t, false)
}

// The same holds if no member can tell a what the catalog lists.
func TestALeaderKeepsTheVotersOfARecordThatNoMemberKnows(t *testing.T) {
	moveAwayAndBack(t, true)
}

func moveAwayAndBack(t *testing.T, bothMirrorsOld bool) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		a, b := c.machines[0], c.machines[1]
		c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"))))
		ask := func(verb mover.Verb, site id.Site) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return b.operator.Change(ctx, serviceName, mover.Request{Verb: verb, Site: site}, func(operator.Progress) {})
		}
		recordOf := func(only id.Node) catalog.Service {
			return c.awaitRecord("only "+string(only), func(voters []id.Node) bool { return slices.Equal(voters, []id.Node{only}) })
		}
		first := recordOf(a.Name)
		testkit.Check(t, ask(mover.MovePrimary, b.Site))
		testkit.Check(t, ask(mover.DropCopyAt, a.Site))
		second := recordOf(b.Name)
		if bothMirrorsOld {
			second.Voting = first.Voting
		}

		a.oldRecord.Store(&first)
		b.oldRecord.Store(&second)
		t.Log("the move back:", ask(mover.MovePrimary, a.Site), "; dropping the copy:", ask(mover.DropCopyAt, b.Site))
		service := testkit.Must(a.operator.Status(t.Context(), serviceName))
		if service.Primary.Node != a.Name || len(service.Members) != 2 || !service.Members[0].Voter || !service.Members[1].Voter {
			t.Fatalf("want the primary at a, and a vote for b: %+v", service)
		}
		if !strings.Contains(strings.Join(service.Warnings, " "), "waiting for the catalog") {
			t.Errorf("the status does not say what the move is waiting for: %q", service.Warnings)
		}

		a.oldRecord.Store(nil)
		b.oldRecord.Store(nil)
		recordOf(a.Name)
	})
}

// The service leaves a, b and c for d, e and f. The former members return on old disks, without
// the catalog. Only d is out of their reach, as far as they can tell, and d knows better.
func TestOneSilentNodeKeepsFormerMembersWaiting(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *cluster){
		"e and f joined after the disks were copied": func(c *cluster) {
			for _, former := range c.machines[:3] {
				former.oldNodes = c.registry.nodes[:4]
				c.separate(former, c.machines[4:]...)
			}
		},
		"e and f have lost their disks": func(c *cluster) {
			for _, m := range c.machines[4:] {
				c.powerOff(m)
				m.disk = crashdisk.New(1)
				m.oldRecord.Store(c.machines[0].oldRecord.Load())
				c.separate(m, c.machines[3])
				c.boot(m)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 6)
				c.leaveOldDisksBehind()
				prepare(c)
				for _, former := range c.machines[:3] {
					c.separate(former, c.machines[3])
					c.boot(former)
				}
				time.Sleep(time.Minute)
				s := testkit.Must(c.machines[0].operator.Status(t.Context(), serviceName))
				if s.Primary.Node != "" || !strings.Contains(s.Problem, "has not moved") {
					t.Errorf("the former members have the primary %q and the problem %q", s.Primary.Node, s.Problem)
				}
			})
		})
	}
}

// leaveOldDisksBehind creates the service on the first three machines, and has it replace them. They are left
// off, with the disks and the record that they had as members.
func (c *cluster) leaveOldDisksBehind() {
	former, later := c.machines[:3], c.machines[3:]
	for _, m := range later {
		c.isolate(m, true)
	}
	c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec))))
	record := c.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
	c.awaitRedundant()
	synctest.Wait()
	var disks []*crashdisk.Disk
	for _, m := range former {
		disks = append(disks, m.disk.Clone())
	}
	for _, m := range later {
		c.isolate(m, false)
	}
	for i, m := range former {
		c.powerOff(m)
		c.awaitRecord("three voters without "+string(m.Name), func(voters []id.Node) bool {
			s, err := later[0].operator.Status(c.t.Context(), serviceName)
			return len(voters) == 3 && !slices.Contains(voters, m.Name) && err == nil && s.Redundant
		})
		m.disk = disks[i]
		m.oldRecord.Store(&record)
	}
}

// restoreWithTheCatalog starts former members out of the present ones' reach, with a catalog of their own. It is as
// old as their disks, and lists no other nodes.
func (c *cluster) restoreWithTheCatalog(former, present []*machine) *registry {
	restored := &registry{nodes: c.registry.nodes[:len(former)], record: *former[0].oldRecord.Load()}
	for _, m := range former {
		m.restored = restored
		m.oldRecord.Store(nil)
		c.separate(m, present...)
		c.boot(m)
	}
	return restored
}

func (c *cluster) awaitRecord(what string, wanted func(voters []id.Node) bool) (record catalog.Service) {
	c.t.Helper()
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "the catalog lists "+what, func() bool {
		record, _ = c.registry.Service(serviceName)
		return wanted(record.Voting.Voters)
	})
	return record
}

// separate cuts the links between one machine and some others, both ways.
func (c *cluster) separate(m *machine, others ...*machine) {
	for _, other := range others {
		c.sever(m, other, true)
		c.sever(other, m, true)
	}
}

// One present voter returns on an old disk, which is within f. So does a former member, which does not count.
// The former member still holds the proof of the voter's clean stop, so the voter takes its old ID without
// having compared logs, and elects a member that lacks an acknowledged write.
func TestAFormerMembersProofDoesNotLetAnOldDiskVote(t *testing.T) {
	t.Parallel()
	for name, holderReturns := range map[string]bool{"the former member returns": true, "control, it returns empty": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration {
					if min(from, to) == 'b' && max(from, to) == 'c' {
						return time.Millisecond
					}
					return 10 * time.Millisecond
				})
				lagging, voter, holder, spare := c.machines[0], c.machines[1], c.machines[2], c.machines[3]
				c.isolate(spare, true)
				c.create(awakeSpec(""))
				old := c.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
				c.awaitRedundant()
				emptyDisk := spare.disk.Clone()

				// The voter is stopped for a snapshot of the machines. Its nearest peer keeps the proof.
				c.shutDown(voter)
				voterDisk, holderDisk := voter.disk.Clone(), holder.disk.Clone()
				c.mendLinks()
				c.boot(voter)
				time.Sleep(5 * time.Second)
				c.awaitRedundant()

				c.powerOff(holder)
				c.awaitRecord("the spare in place of the holder", func(voters []id.Node) bool {
					return slices.Equal(voters, []id.Node{lagging.Name, voter.Name, spare.Name})
				})
				c.change(voter, mover.AddCopyAt, spare.Site)
				c.change(voter, mover.DropCopyAt, holder.Site)
				c.change(voter, mover.MovePrimary, spare.Site)
				c.book(spare, "before")
				time.Sleep(5 * time.Second)

				c.separate(lagging, spare)
				time.Sleep(2 * time.Second)
				c.book(spare, "saved")
				c.powerOff(voter)
				c.powerOff(spare)
				voter.disk, holder.disk = voterDisk, holderDisk
				if !holderReturns {
					holder.disk = emptyDisk
				}
				holder.oldRecord.Store(&old)
				c.separate(holder, lagging, spare)
				c.boot(spare) // on its own, sound disk
				c.boot(holder)
				time.Sleep(3 * time.Second)
				c.boot(voter)
				time.Sleep(10 * time.Second)

				c.mendLinks()
				c.awaitRedundantAt(lagging)
				if customers := c.customers(lagging); !slices.Contains(customers, "saved") {
					t.Errorf("an acknowledged write is lost: the bookings are %q", customers)
				}
			})
		})
	}
}

// The catalog and the present group are never harmed. The former members are restored with the old list of nodes,
// and lose power a few times before they are connected again. The present group must be the one that goes on.
func TestASecondGroupDoesNotDisplaceThePresentOne(t *testing.T) {
	t.Parallel()
	for name, powerLosses := range map[string]int{"after eight power losses": 8, "control, after none": 0} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 6)
				c.leaveOldDisksBehind()
				former, present := c.machines[:3], c.machines[3:]
				c.book(present[0], "saved")
				for _, m := range former {
					m.oldNodes = c.registry.nodes[:3]
					c.separate(m, present...)
					c.boot(m)
				}
				for i := range powerLosses {
					time.Sleep(15 * time.Second)
					c.powerOff(former[i%3])
					c.boot(former[i%3])
				}
				time.Sleep(15 * time.Second)

				c.mendLinks()
				for _, m := range former {
					m.oldRecord.Store(nil)
				}
				time.Sleep(time.Minute)
				if customers := c.customers(present[0]); !slices.Contains(customers, "saved") {
					record, _ := c.registry.Service(serviceName)
					t.Errorf("an acknowledged write is lost: the bookings are %q, and the catalog lists the voters %v", customers, record.Voting.Voters)
				}
			})
		})
	}
}

// Former members that can reach neither the catalog nor a node that knows of the move must not acknowledge a write.
func TestFormerMembersAcknowledgeNothingWithoutTheCatalog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		c.leaveOldDisksBehind()
		for _, m := range c.machines[:3] {
			m.oldNodes = c.registry.nodes[:3]
			c.separate(m, c.machines[3:]...)
			c.boot(m)
		}
		time.Sleep(30 * time.Second)
		if s, _ := c.machines[0].operator.Status(t.Context(), serviceName); s.Primary.Node != "" {
			t.Errorf("the former members have elected %s", s.Primary.Node)
		}
	})
}
