package inprocess

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// docs/guarantees.md says that a primary without the catalog "still adds copies and voters, but takes no vote away".
// The backup has restarted since the catalog's last record, so it may remove no voter when the primary is lost.
func TestALostCopyIsReplacedWhileARemovalWaitsForTheCatalog(t *testing.T) {
	for name, catalogDown := range map[string]bool{"without the catalog": true, "control, with it": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 5)
				c.create(awakeSpec(""))
				primary := c.awaitRedundant()
				s := c.awaitRedundantAt(primary)
				backup := c.machines[s.Members[slices.IndexFunc(s.Members, func(m status.MemberStatus) bool { return m.Role == status.RoleBackup })].Node[0]-'a']
				for range 2 { // one restart is enough once the log's floor has risen
					c.powerOff(backup)
					c.boot(backup)
					time.Sleep(5 * time.Second)
					c.awaitRedundant()
				}
				record, _ := c.registry.Service(serviceName)
				for _, m := range c.machines {
					if catalogDown {
						m.oldRecord.Store(&record)
					}
				}
				c.powerOff(primary)
				time.Sleep(10 * time.Minute)
				if copies, _ := c.liveCopies(backup); copies < 2 {
					t.Errorf("ten minutes after one failure there is %d copy, and three other nodes are up", copies)
				}
			})
		})
	}
}

// The witness restarts, and is lost for good before it has its vote back. That is one failure. Meanwhile the backup's
// node is drained to its neighbour, whose promotion the group refuses. That must not keep the witness from being replaced.
func TestARefusedStepDoesNotHoldUpARepair(t *testing.T) {
	for name, restartsFirst := range map[string]bool{"the witness restarts first": true, "control, it is lost at once": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 5, func(from, to byte) time.Duration {
					return map[byte]time.Duration{'b': 2, 'e': 2, 'c': 3, 'd': 4}[max(from, to)] * time.Millisecond
				})
				primary, witness, neighbour := c.machines[0], c.machines[2], c.machines[4]
				neighbour.stop()
				<-neighbour.stopped
				neighbour.Site = "b"
				c.registry.editNode(4, func(n *catalog.Node) { n.Site = "b" })
				time.Sleep(5 * time.Second)
				c.create(awakeSpec(""))
				c.boot(neighbour)
				if s := c.awaitRedundantAt(primary); s.Member("b").Role != status.RoleBackup || s.Member(witness.Name).Role != status.RoleWitness {
					t.Fatalf("want the backup at b and the witness at c: %+v", s)
				}
				time.Sleep(10 * time.Second)

				c.powerOff(witness)
				if restartsFirst {
					c.boot(witness)
					testkit.Polling{Every: time.Millisecond, For: patience}.Await(t, "a new ID", func() bool { return c.count("replaced") > 0 })
					c.powerOff(witness)
				}
				synctest.Wait()
				c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true })
				time.Sleep(5 * time.Minute)
				if _, voters := c.liveCopies(primary); voters < 3 {
					t.Errorf("five minutes after one failure there are %d voters, though the site d is free", voters)
				}
			})
		})
	}
}

func (r *registry) editNode(i int, edit func(*catalog.Node)) {
	r.nodesMu.Lock()
	defer r.nodesMu.Unlock()
	r.nodes = slices.Clone(r.nodes)
	edit(&r.nodes[i])
	r.nodesChanged.Broadcast()
}

// relocate restarts a machine at another site.
func (c *cluster) relocate(m *machine, site id.Site) {
	m.stop()
	<-m.stopped
	m.Site = site
	c.registry.editNode(int(m.Name[0]-'a'), func(n *catalog.Node) { n.Site = site })
	c.boot(m)
}

func TestAMemberWhoseNodeHasMovedIsFoundAtItsNewSite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		primary, moved := c.machines[0], c.machines[1]
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.relocate(moved, "z")
		time.Sleep(5 * time.Second)
		if primary.operator.Change(t.Context(), serviceName, mover.Request{Verb: mover.MovePrimary, Site: "b"}, func(operator.Progress) {}) == nil {
			t.Error("the primary is said to have moved to a site that has no node")
		}
		c.change(primary, mover.MovePrimary, "z")
		if c.awaitRedundant() != moved {
			t.Error("the primary is not at z")
		}
	})
}

// The backup is never away for the minute after which a copy is replaced, and is nearest whenever it is back.
func TestAMemberThatComesAndGoesIsReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		primary, backup := c.machines[0], c.machines[1]
		c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec))))
		c.awaitRedundant()
		for range 6 {
			c.isolate(backup, false)
			time.Sleep(12 * time.Second)
			c.isolate(backup, true)
			time.Sleep(5 * time.Second)
		}
		if copies, voters := c.liveCopies(primary); copies < 2 || voters < 3 {
			t.Errorf("in the sixth outage of one node there are %d copies and %d voters", copies, voters)
		}
	})
}

func TestAPrimaryThatIsCutOffFromTheOnlyWitnessHandsOver(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		c.create(awakeSpec(""))
		c.sever(c.machines[2], c.awaitRedundant(), true)
		time.Sleep(10 * time.Second)
		c.awaitRedundantAt(c.machines[1])
		time.Sleep(90 * time.Second)
		if n := c.count("handover-started"); n != 1 {
			t.Errorf("there have been %d handovers", n)
		}
	})
}

func TestAMemberThatCannotMountItsCopyIsNoRedundancyAndGivesWayAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		broken := c.awaitRedundant()
		c.powerOff(broken)
		c.boot(broken)
		broken.platform.failMounts(true)
		other := c.awaitRedundant()
		for range 2 { // The shutdown of each primary hands over to it.
			other.stop()
			<-other.stopped
			c.boot(other)
			time.Sleep(20 * time.Second)
			if s := testkit.Must(other.operator.Status(t.Context(), serviceName)); s.Primary.Node == broken.Name {
				t.Fatalf("the primary stays where it cannot run: %s", s.Problem)
			}
		}
		time.Sleep(time.Minute)
		if s := c.awaitRedundantAt(other); s.Member(broken.Name).Role != status.RoleWitness {
			t.Errorf("the service is called redundant with a copy that cannot take over: %+v", s)
		}
	})
}

// Without the catalog a group replaces only f voters. So the second that is lost keeps its vote, and each try to take it waits in vain.
func TestALostCopyIsReplacedThoughItsVoteCannotBeTaken(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 5, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
		c.create(awakeSpec(""))
		c.awaitRedundant()
		time.Sleep(5 * time.Second)
		record, _ := c.registry.Service(serviceName)
		for _, m := range c.machines {
			m.oldRecord.Store(&record)
		}
		c.powerOff(witness)
		time.Sleep(15 * time.Second)
		c.powerOff(backup)
		time.Sleep(2 * time.Minute)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); !s.Member(backup.Name).Voter {
			t.Fatalf("no step is held up, since the backup has lost its vote: %+v", s)
		}
		if copies, _ := c.liveCopies(primary); copies < 2 {
			t.Errorf("two minutes after the backup was lost there is %d copy", copies)
		}
	})
}

func TestMembersThatSwapSitesAreFoundAtTheirNewOnes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.relocate(c.machines[1], "c")
		c.relocate(c.machines[2], "b")
		time.Sleep(5 * time.Second)
		c.change(c.machines[0], mover.MovePrimary, "b")
		if s := c.awaitRedundantAt(c.machines[0]); s.Primary.Site != "b" {
			t.Errorf("the primary is at %+v", s.Primary)
		}
	})
}

// A primary whose disk is full hands over at once, and must not be sent straight back.
func TestAPrimaryIsNotPassedToAndFromAFullDisk(t *testing.T) {
	for _, cause := range []string{"a move", "a drain"} {
		t.Run(cause, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
				c.create(awakeSpec(""))
				primary, full := c.awaitRedundant(), c.machines[1]
				full.disk.SetCapacity(full.disk.Used() + 200<<20)
				if cause == "a drain" {
					c.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
				} else {
					c.processes.Go(func() {
						_ = primary.operator.Change(t.Context(), serviceName, mover.Request{Verb: mover.MovePrimary, Site: full.Site}, func(operator.Progress) {})
					})
				}
				time.Sleep(20 * time.Second)
				if n := c.count("handover-started"); n > 3 {
					t.Fatalf("there have been %d handovers", n)
				}
				c.book(primary, "afterwards")
			})
		})
	}
}

// The backup's disk is too full for it to take writes, and the witness has no room for a copy. The primary has room.
func TestAPrimaryThatWorksIsNotHandedToAFullDisk(t *testing.T) {
	for _, cause := range []string{"a move", "a drain", "a lost link"} {
		t.Run(cause, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 3, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
				c.create(awakeSpec(""))
				primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
				backup.disk.SetCapacity(backup.disk.Used() + 200<<20)
				witness.disk.SetCapacity(witness.disk.Used() + 140<<20)
				time.Sleep(5 * time.Second)
				switch cause {
				case "a move":
					if primary.operator.Change(t.Context(), serviceName, mover.Request{Verb: mover.MovePrimary, Site: backup.Site}, func(operator.Progress) {}) == nil {
						t.Error("the move is said to have succeeded")
					}
				case "a drain":
					c.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
				case "a lost link":
					c.sever(witness, primary, true)
				}
				time.Sleep(70 * time.Second)
				if n := c.count("handover-started"); n > 0 {
					t.Fatalf("there have been %d handovers", n)
				}
				c.book(primary, "afterwards")
				if cause == "a drain" {
					witness.disk.SetCapacity(100 << 30)
					time.Sleep(70 * time.Second)
					if s := c.awaitRedundantAt(witness); s.Primary.Node != witness.Name {
						t.Errorf("once another node has room, the primary is at %v", s.Primary)
					}
				}
			})
		})
	}
}

// The backup cannot leave until another node has a copy, and none has room.
func TestAFullPrimaryHandsOverToABackupThatHasYetToBeDrained(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		witness.disk.SetCapacity(witness.disk.Used() + 140<<20)
		time.Sleep(5 * time.Second)
		c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true })
		primary.disk.SetCapacity(primary.disk.Used() + 200<<20)
		time.Sleep(70 * time.Second)
		if n := c.count("handover-started"); n != 1 {
			t.Fatalf("there have been %d handovers", n)
		}
		c.book(backup, "afterwards")
	})
}

// A new primary has not seen the witness's outages as a leader, and an operator's request forgives them.
func TestANodeThatComesAndGoesTakesNoVoteFromASoundOne(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(1+max(from, to)/'d'*50) * time.Millisecond })
		primary, flapping := c.machines[0], c.machines[2]
		c.create(awakeSpec(""))
		backup := c.machines[1]
		if c.awaitRedundantAt(primary).Member(backup.Name).Role != status.RoleBackup {
			backup, flapping = flapping, backup
		}
		for range 7 {
			c.isolate(flapping, true)
			time.Sleep(4 * time.Second)
			c.isolate(flapping, false)
			time.Sleep(4 * time.Second)
		}
		votes := func() bool { return c.awaitRedundantAt(primary).Member(flapping.Name).Voter }
		if votes() {
			t.Fatal("it has not been replaced")
		}
		c.change(primary, mover.MovePrimary, backup.Site)
		if time.Sleep(5 * time.Second); votes() {
			t.Error("it has its vote back")
		}
	})
}

// The backup's node answers, but its member cannot start. So its site does not help a primary that is cut off from the only spare one.
func TestAPrimaryThatIsCutOffCountsNoSiteWhoseMemberIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		primary, backup := c.machines[0], c.machines[1]
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.sever(c.machines[3], primary, true)
		backup.stop()
		<-backup.stopped
		c.boot(backup)
		backup.platform.lacksImages.Store(true)
		time.Sleep(3 * time.Minute)
		if s := testkit.Must(c.machines[2].operator.Status(t.Context(), serviceName)); !s.Redundant || c.count("handover-started") > 1 {
			t.Errorf("after %d handovers: %+v", c.count("handover-started"), s)
		}
	})
}
