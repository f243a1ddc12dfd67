package inprocess

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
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
		testkit.Polling{Every: time.Second, For: patience}.Await(t, "a primary that reaches both the others", func() bool {
			s, _ := c.machines[1].operator.Status(t.Context(), serviceName)
			return lacksOnlyALink(s) && s.Primary.Node == c.machines[1].Name
		})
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
		if s := testkit.Must(c.machines[2].operator.Status(t.Context(), serviceName)); !lacksOnlyALink(s) || c.count("handover-started") > 1 {
			t.Errorf("after %d handovers: %+v", c.count("handover-started"), s)
		}
	})
}

// forgetful restarts a machine with a mirror that hears of no further change to any node.
func (c *cluster) forgetful(m *machine) {
	m.stop()
	<-m.stopped
	m.oldNodes = c.registry.Nodes()
	c.boot(m)
	time.Sleep(time.Second)
}

func TestAStaleMirrorHidesNoTwoMembersAtOneSite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		primary := c.machines[0]
		c.forgetful(primary)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.relocate(c.machines[1], primary.Site)
		time.Sleep(30 * time.Second)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); !s.Redundant {
			t.Errorf("both copies stay at one site: %+v", s)
		}
	})
}

func TestAStaleMirrorTakesNoMemberBackToItsFormerSite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		backup := c.machines[1]
		c.forgetful(backup)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.relocate(c.machines[2], "z")
		time.Sleep(10 * time.Second)
		c.change(backup, mover.MovePrimary, backup.Site)
		if time.Sleep(10 * time.Second); c.count("relocated") != 1 {
			t.Errorf("one move of a node has been recorded %d times", c.count("relocated"))
		}
	})
}

// Each return would leave the service with two voters for a minute.
func TestAPinToASiteThatIsCutOffWaitsUntilItIsNot(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		declared := awakeSpec("")
		declared.Placement = spec.PlacementAuto
		c.create(declared)
		pinned := c.awaitRedundant()
		testkit.Must(pinned.operator.Placement(t.Context(), serviceName, placement.Order{Verb: placement.Pin, Site: pinned.Site}))
		c.sever(c.machines[2], pinned, true)
		if time.Sleep(110 * time.Second); c.count("handover-started") != 1 {
			t.Fatalf("there have been %d handovers", c.count("handover-started"))
		}
		c.mendLinks()
		c.await("the primary's return", func(s status.Service) bool { return s.Primary.Node == pinned.Name })
	})
}

// Both backups would refuse writes, and they are copies enough.
func TestADrainWhoseBackupsAreAllFullGoesToANodeWithRoom(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		c.create(awakeSpec("copies: 3\n"))
		primary, spare := c.awaitRedundant(), c.machines[3]
		c.change(primary, mover.AddCopyAt, "c")
		for _, full := range c.machines[1:3] {
			full.disk.SetCapacity(full.disk.Used() + 200<<20)
		}
		c.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
		time.Sleep(30 * time.Second)
		if s := testkit.Must(spare.operator.Status(t.Context(), serviceName)); s.Primary.Node != spare.Name || s.Member(primary.Name).Up {
			t.Fatalf("the drain has not taken the primary to the node with room: %+v", s)
		}
		c.book(spare, "afterwards")
	})
}

// A member that leaves keeps its log's last configuration, so the log is emptied and not removed.
func TestADrainedNodeKeepsNoneOfAServicesData(t *testing.T) {
	for name, afterwards := range map[string]func(*cluster, *machine){
		"it runs on": func(*cluster, *machine) {},
		"it loses power once it has left": func(c *cluster, m *machine) {
			c.powerOff(m)
			c.boot(m)
		},
		"its log fails once it has left": func(_ *cluster, m *machine) {
			time.Sleep(100 * time.Millisecond) // Its last changes are on the disk by then.
			m.disk.SetFault(failSome(crashdisk.Write, ".wal", 0, math.MaxInt))
			time.Sleep(30 * time.Second)
			m.disk.SetFault(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				expectErasure(t, afterwards, func(c *cluster) { c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true }) })
			})
		})
	}
}

func TestASiteThatASpecHasGivenUpKeepsNoneOfItsData(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		expectErasure(t, func(*cluster, *machine) {}, func(c *cluster) {
			next := awakeSpec("")
			next.Sites = []id.Site{c.machines[0].Site, c.machines[2].Site, c.machines[3].Site}
			request := release.Request{ID: "narrower", Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}}
			go func() {
				_, _ = c.machines[0].operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
			}() // the removal shows that it worked
		})
	})
}

// expectErasure has evict take a service off the second of four machines.
func expectErasure(t *testing.T, afterwards func(*cluster, *machine), evict func(*cluster)) {
	c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * time.Millisecond })
	c.create(awakeSpec(""))
	primary, backup := c.awaitRedundant(), c.machines[1]
	c.book(primary, "a secret customer")
	time.Sleep(time.Second)
	// Entries are compressed, so the write is known by the files that it is in, or may have been moved to.
	logs := func() []string {
		return slices.DeleteFunc(backup.disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".wal") })
	}
	holding := logs()
	if len(holding) == 0 {
		t.Fatal("the backup has no log")
	}
	evict(c)
	testkit.Polling{Every: 10 * time.Millisecond, For: patience}.Await(t, "its removal", func() bool {
		if c.count("removed") > 0 {
			return true
		}
		holding = append(holding, logs()...)
		return false
	})
	afterwards(c, backup)
	time.Sleep(time.Minute)
	for _, path := range backup.disk.Files() {
		if slices.Contains(holding, path) || strings.Contains(path, serviceName) {
			t.Errorf("a minute after it left, the write is in %s", path)
		}
	}
}

// The only other copy is on a full disk too. A fourth node has room.
func TestAPrimaryThatFillsUpAfterADrainGoesToANodeWithRoom(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
		c.create(awakeSpec("copies: 3\n"))
		primary, backup := c.awaitRedundant(), c.machines[2]
		c.change(primary, mover.AddCopyAt, backup.Site)
		backup.disk.SetCapacity(backup.disk.Used() + 200<<20)
		c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true })
		time.Sleep(30 * time.Second)
		c.book(primary, "before")
		primary.disk.SetCapacity(primary.disk.Used() + 200<<20)
		time.Sleep(5 * time.Second)
		for try := 0; !c.tryToBook(primary, "afterwards"); try++ {
			if time.Sleep(5 * time.Second); try == 24 {
				t.Fatal("writes are refused, though d has room")
			}
		}
	})
}

func TestAFullPrimarySeeksRoomOnceAndWithinItsSpec(t *testing.T) {
	for name, tc := range map[string]struct {
		spec                  string
		pinned                bool
		spareCopy, toAndFro   bool
		witnessFull, noneFits bool
		copies, handovers     int
	}{
		"the witness has room":             {copies: 1, handovers: 1},
		"a node that is no member has":     {witnessFull: true, copies: 1, handovers: 1},
		"a copy without a vote has":        {spareCopy: true, witnessFull: true, handovers: 1},
		"a copy would fit, but not writes": {witnessFull: true, noneFits: true},
		"the spec allows no further copy":  {spec: "copies: 2\n"},
		"the planner has it pinned":        {pinned: true, toAndFro: true, copies: 1, handovers: 1},
		"the disk goes to and fro":         {toAndFro: true, copies: 1, handovers: 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 4, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 10 * time.Millisecond })
				declared := awakeSpec(tc.spec)
				if tc.pinned {
					declared.Placement = spec.PlacementAuto
				}
				c.create(declared)
				primary := c.awaitRedundant()
				if tc.pinned {
					testkit.Must(primary.operator.Placement(t.Context(), serviceName, placement.Order{Verb: placement.Pin, Site: primary.Site}))
				}
				leave := func(m *machine, freeBytes int64) { m.disk.SetCapacity(m.disk.Used() + freeBytes) }
				if tc.spareCopy {
					c.change(primary, mover.AddCopyAt, "c")
					c.change(primary, mover.AddCopyAt, "d")
				}
				if leave(c.machines[1], 200<<20); tc.witnessFull {
					leave(c.machines[2], 200<<20)
				}
				if tc.noneFits {
					leave(c.machines[3], 400<<20)
				}
				time.Sleep(5 * time.Second) // What the nodes said before is stale by then.
				before := c.count("copy-started")
				for second := range 90 {
					if leave(primary, 200<<20); tc.toAndFro && second%15 >= 12 {
						leave(primary, 300<<20)
					}
					c.tryToBook(primary, "meanwhile")
					time.Sleep(time.Second)
				}
				if copies, handovers := c.count("copy-started")-before, c.count("handover-started"); copies != tc.copies || handovers != tc.handovers {
					t.Fatalf("there have been %d copies and %d handovers", copies, handovers)
				}
				if n := c.count("room-sought"); n != tc.handovers {
					t.Fatalf("there have been %d plans", n)
				}
				if tc.handovers > 0 {
					c.book(primary, "afterwards")
				}
			})
		})
	}
}

// Without the catalog the witness is replaced, and no other voter can be. The backup is then down for long enough for its neighbour to get a copy.
func TestASiteGetsNoSecondVoterWhileTheCatalogIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 5, func(from, to byte) time.Duration {
			return map[byte]time.Duration{'b': 2, 'e': 2, 'c': 10, 'd': 20}[max(from, to)] * time.Millisecond
		})
		primary, backup, witness, neighbour := c.machines[0], c.machines[4], c.machines[2], c.machines[1] // the mover prefers the earlier name
		c.relocate(backup, neighbour.Site)
		neighbour.stop()
		<-neighbour.stopped
		time.Sleep(5 * time.Second)
		c.create(awakeSpec(""))
		c.boot(neighbour)
		c.awaitRedundantAt(primary)
		time.Sleep(5 * time.Second)
		record, _ := c.registry.Service(serviceName)
		for _, m := range c.machines {
			m.oldRecord.Store(&record)
		}
		c.powerOff(witness)
		time.Sleep(20 * time.Second)
		c.powerOff(backup)
		time.Sleep(80 * time.Second)
		c.boot(backup)
		time.Sleep(20 * time.Second)
		if s := c.awaitRedundantAt(primary); s.Member(neighbour.Name).Role != status.RoleBackup {
			t.Fatalf("want a copy at the neighbour: %+v", s)
		}
		c.powerOff(backup)
		c.powerOff(neighbour)
		c.book(primary, "without site b")
	})
}

func TestAFullPrimaryThatSleepsBetweenWritesSeeksRoom(t *testing.T) {
	for _, gap := range []time.Duration{5 * time.Second, time.Minute} { // the second lets its copy be suspended
		t.Run(gap.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.create(specWith("3s", ""))
				primary := c.awaitRedundant()
				for _, m := range []*machine{c.machines[1], primary} {
					m.disk.SetCapacity(m.disk.Used() + 200<<20)
				}
				if time.Sleep(time.Minute); c.count("room-sought") > 0 {
					t.Error("a service that nobody uses is copied")
				}
				for try := 0; !c.tryToBook(primary, "afterwards"); try++ {
					if time.Sleep(gap); try == 10 {
						t.Fatal("writes are refused, though the witness has room")
					}
				}
			})
		})
	}
}

// The primary was cut off during the drain, and still cannot reach the catalog. The operator has been told that b holds nothing.
func TestADrainedNodeTakesNoCopyFromAPrimaryThatHasNotHeardOfThat(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		primary, drained := c.machines[0], c.machines[1]
		c.forgetful(primary)
		c.create(awakeSpec("f: 0\n"))
		c.awaitRedundant()
		record, _ := c.registry.Service(serviceName)
		primary.oldRecord.Store(&record)
		c.registry.editNode(1, func(n *catalog.Node) { n.Draining = true })

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_ = primary.operator.Change(ctx, serviceName, mover.Request{Verb: mover.AddCopyAt, Site: drained.Site}, func(operator.Progress) {})
		if inPlace, _, err := drained.host.Kept(); err != nil || len(inPlace) > 0 {
			t.Errorf("the drained node has %v (%v)", inPlace, err)
		}
		c.book(primary, "afterwards")

		c.registry.editNode(1, func(n *catalog.Node) { n.Draining = false })
		time.Sleep(10 * time.Minute)
		c.change(primary, mover.AddCopyAt, drained.Site)
	})
}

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
			return c.machines[s.Members[slices.IndexFunc(s.Members, func(m status.MemberStatus) bool { return m.Role == role })].Node[0]-'a']
		}
		c.separate(with(status.RoleBackup), with(status.RoleWitness))
		time.Sleep(5 * time.Minute)
		if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); !s.Redundant {
			t.Errorf("neither has been replaced in five minutes, though a fourth node reaches all: %s", s.Problem)
		}
	})
}

func TestAFirstDeployAvoidsBrokenLinks(t *testing.T) {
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
					if time.Sleep(30 * time.Second); test.comesAndGoes {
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
			if n := c.count("witness-added") - before; !s.Redundant || !s.Asleep || len(s.Members) != 3 || s.Members[2].Node != witness || n != moves {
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
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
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
