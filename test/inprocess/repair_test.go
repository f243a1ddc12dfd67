package inprocess

import (
	"context"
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
	t.Parallel()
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
	t.Parallel()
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
		c := newClusterOn(t, 1, 4, byAlphabet)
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
		c := newClusterOn(t, 1, 3, byAlphabet)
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
		c := newClusterOn(t, 1, 5, byAlphabet)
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
		time.Sleep(5 * time.Second)
		if votes() {
			t.Error("it has its vote back")
		}
	})
}

// The backup's node answers, but its member cannot start. So its site does not help a primary that is cut off from the only spare one.
func TestAPrimaryThatIsCutOffCountsNoSiteWhoseMemberIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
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
		c := newClusterOn(t, 1, 4, byAlphabet)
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
		c := newClusterOn(t, 1, 3, byAlphabet)
		backup := c.machines[1]
		c.forgetful(backup)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.relocate(c.machines[2], "z")
		time.Sleep(10 * time.Second)
		c.change(backup, mover.MovePrimary, backup.Site)
		time.Sleep(10 * time.Second)
		if c.count("relocated") != 1 {
			t.Errorf("one move of a node has been recorded %d times", c.count("relocated"))
		}
	})
}

// Each return would leave the service with two voters for a minute.
func TestAPinToASiteThatIsCutOffWaitsUntilItIsNot(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		declared := awakeSpec("")
		declared.Placement = spec.PlacementAuto
		c.create(declared)
		pinned := c.awaitRedundant()
		testkit.Must(pinned.operator.Placement(t.Context(), serviceName, placement.Order{Verb: placement.Pin, Site: pinned.Site}))
		c.sever(c.machines[2], pinned, true)
		time.Sleep(110 * time.Second)
		if c.count("handover-started") != 1 {
			t.Fatalf("there have been %d handovers", c.count("handover-started"))
		}
		c.mendLinks()
		c.await("the primary's return", func(s status.Service) bool { return s.Primary.Node == pinned.Name })
	})
}

// A member that leaves keeps its log's last configuration, so the log is emptied and not removed.
func TestADrainedNodeKeepsNoneOfAServicesData(t *testing.T) {
	t.Parallel()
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
