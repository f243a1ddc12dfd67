package inprocess

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The surviving backup has five writes in its log and not yet in its checkpoint. One read fails, once.
// The recovery may fail and be repeated, but it must not succeed without them.
func TestRecoverKeepsTheLogsTailDespiteOneFailedRead(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint("fails=", fails), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(specWith("never", ""))
				saved := c.bookMany(backup, "saved", 5)
				time.Sleep(200 * time.Millisecond)
				for _, m := range c.machines {
					c.powerOff(m)
				}
				primary.disk, witness.disk = crashdisk.New(1), crashdisk.New(2)
				for _, m := range c.machines {
					c.boot(m)
				}
				time.Sleep(20 * time.Second)

				if fails {
					backup.disk.SetFault(failOneLogRead())
				}
				if err := c.recoverNow(primary); err != nil {
					time.Sleep(20 * time.Second)
					testkit.Check(t, c.recoverNow(primary))
				}
				if lost := c.missing(primary, saved); len(lost) > 0 {
					t.Errorf("recover succeeded, and %d of %d writes that this node had are lost", len(lost), len(saved))
				}
			})
		})
	}
}

// All nodes lose power, and one never returns. The two sound disks hold every acknowledged write between them (I7).
func TestRecoverKeepsTheWritesThatOnlyAWitnessHas(t *testing.T) {
	t.Parallel()
	for name, backupLags := range map[string]bool{"the backup was behind": true, "control, it was not": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(awakeSpec(""))
				if s := c.awaitRedundantAt(primary); s.Member(witness.Name).Role != status.RoleWitness {
					t.Fatalf("want the witness at c: %+v", s)
				}
				c.sever(primary, backup, backupLags)
				c.book(primary, "saved")
				for _, m := range c.machines {
					c.powerOff(m)
				}
				c.boot(backup)
				c.boot(witness)
				c.recoverIfStuck(backup)
				if customers := c.customers(backup); !slices.Contains(customers, "saved") {
					t.Errorf("an acknowledged write is lost, though the witness had it: the bookings are %q", customers)
				}
			})
		})
	}
}

// With f = 0, one bit of the primary's log rots, and its copy is sound. Another copy has been off for a while.
func TestRecoverPrefersTheNewerCopyToTheSounderLog(t *testing.T) {
	t.Parallel()
	for name, staleCopyIsUp := range map[string]bool{"a stale copy is up": true, "control, it stays off": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				primary, stale := c.machines[0], c.machines[1]
				c.create(awakeSpec("f: 0\n"))
				c.change(primary, mover.AddCopyAt, stale.Site)
				time.Sleep(10 * time.Second)
				c.powerOff(stale)
				for i := range 20 {
					c.book(primary, fmt.Sprint("saved ", i))
				}
				primary.stop()
				<-primary.stopped
				for _, path := range primary.disk.Files() {
					if strings.HasSuffix(path, ".wal") {
						testkit.Check(t, primary.disk.FlipBit(path, 2000, 0))
					}
				}
				c.boot(primary)
				if staleCopyIsUp {
					c.boot(stale)
				}
				c.recoverIfStuck(primary)
				if customers := c.customers(primary); len(customers) != 20 {
					t.Errorf("%d of 20 acknowledged writes are left, though a sound copy had them all", len(customers))
				}
			})
		})
	}
}

// After a recovery, the other old copy must stay until the new incarnation has a second one.
func TestRecoverSparesTheOldCopiesUntilThereIsANewOne(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string]int{"there is a spare site": 4, "control, there is none": 3} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, sites, func(from, to byte) time.Duration { return time.Duration(max(from, to)-'a') * 40 * time.Millisecond })
				time.Sleep(2 * time.Second)
				c.create(awakeSpec(""))
				c.book(c.machines[0], "saved")
				time.Sleep(10 * time.Second)
				for _, m := range c.machines {
					c.powerOff(m)
					if m.Name != "c" { // the witness never returns
						c.boot(m)
					}
				}
				c.recoverIfStuck(c.machines[0])
				var record catalog.Service
				testkit.Polling{Every: time.Millisecond, For: patience}.Await(t, "new members", func() bool {
					record, _ = c.registry.Service(serviceName)
					return len(record.Members) == sites-1
				})
				// The founder is lost while it is being copied.
				founder, other := c.machines[record.Founder[0]-'a'], c.machines['b'-record.Founder[0]]
				c.powerOff(founder)
				time.Sleep(30 * time.Second)
				if _, err := other.operator.PlanRecovery(t.Context(), serviceName); err != nil {
					t.Errorf("the old copy at %s went before a new one was made, which leaves it %q: %v", other.Name, testkit.Must(other.disk.List("services")), err)
				}
			})
		})
	}
}

// A copy that is set aside must have all that its log held, even if some operations on the disk fail for a while.
func TestACopyThatIsSetAsideKeepsTheLogsTail(t *testing.T) {
	t.Parallel()
	faults := map[string]crashdisk.Fault{
		"nothing fails":              nil,
		"many reads of the log fail": failSome(crashdisk.Read, ".wal", 0, 30),
		"the log cannot be saved":    failSome(crashdisk.Write, "/"+tail.LogName, 0, 1),
	}
	for i := range 14 { // there are about ten
		faults[fmt.Sprint("read ", i, " of the log fails")] = failSome(crashdisk.Read, ".wal", i, 1)
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				a, b := c.machines[0], c.machines[1]
				c.create(specWith("never", "f: 0\n"))
				c.bookMany(b, "saved", 5)
				version := testkit.Must(b.operator.Status(t.Context(), serviceName)).Version
				a.disk.SetFault(fault)
				c.giveTheNameTo(b)
				time.Sleep(20 * time.Second)
				a.disk.SetFault(nil)
				c.expectSetAside(a, status.Service{Version: version})
			})
		})
	}
}

// A directory that cannot be listed, as when the node is out of descriptors, is not one that is absent.
func TestACopyIsNotErasedBecauseItsDirectoryCouldNotBeListed(t *testing.T) {
	t.Parallel()
	for name, dir := range map[string]string{"the service's": "", "the volume's": "/volume"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				a, b := c.machines[0], c.machines[1]
				c.create(specWith("never", "f: 0\n"))
				c.bookMany(b, "saved", 5)
				was := testkit.Must(b.operator.Status(t.Context(), serviceName))
				a.disk.FailListing("services/" + serviceName + "@1" + dir)
				c.giveTheNameTo(b)
				time.Sleep(20 * time.Second)
				c.expectSetAside(a, was)
			})
		})
	}
}

// The node that was to hold the second copy is lost. The witness has a vote, and is slow to make one. Then the founder restarts.
func TestARecoveredServiceAcknowledgesNothingOnOneCopyAfterARestart(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		founder := c.machines[0]
		c.create(specWith("never", ""))
		for _, m := range c.machines {
			c.powerOff(m)
			if m != founder {
				m.disk = crashdisk.New(1)
				m.disk.SetFault(failSome(crashdisk.Write, "/blocks", 0, math.MaxInt))
			}
			c.boot(m)
		}
		c.recoverIfStuck(founder)
		time.Sleep(5 * time.Second)
		c.powerOff(c.machines[1])
		for range 2 {
			for range 6 {
				time.Sleep(time.Second)
				if c.tryToBook(founder, "early") {
					t.Fatalf("a write is acknowledged with one copy: %+v", testkit.Must(founder.operator.Status(t.Context(), serviceName)).Members)
				}
			}
			founder.stop()
			<-founder.stopped
			c.boot(founder)
		}
		c.machines[2].disk.SetFault(nil)
		c.boot(c.machines[1])
		c.awaitRedundantAt(founder)
		c.bookMany(founder, "saved", 1)
	})
}

// The founder's log may end in a write that no other disk has. If a read showed it, the loss of that one disk would undo what was read.
func TestARecoveredServiceShowsNothingThatOneDiskCouldLose(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		founder, others := c.machines[0], c.machines[1:]
		c.create(specWith("never", ""))
		saved := c.bookMany(founder, "saved", 1)
		for _, m := range others {
			c.powerOff(m)
		}
		// With more than f sites down there is no second copy to wait for.
		c.recoverIfStuck(founder)
		if lost := c.missing(founder, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
		for _, m := range others {
			m.disk = crashdisk.New(1)
			m.disk.SetFault(failSome(crashdisk.Write, "/blocks", 0, math.MaxInt))
			c.boot(m)
		}
		time.Sleep(5 * time.Second)
		if code, answer := c.send(founder, http.MethodGet, "/bookings", ""); code == http.StatusOK {
			t.Errorf("a read is answered with one copy: %s", answer)
		}
		for _, m := range others {
			m.disk.SetFault(nil)
		}
		if lost := c.missing(founder, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

// giveTheNameTo has another service, which is to run on one machine, take the name.
func (c *cluster) giveTheNameTo(m *machine) {
	c.registry.update(func(r *catalog.Service) bool { r.ID.Incarnation, r.Members = 1<<50, []id.Node{m.Name}; return true })
}

// failSome lets so many operations of a kind pass, and then fails so many.
func failSome(kind crashdisk.Op, suffix string, pass, fail int) crashdisk.Fault {
	return func(op crashdisk.Op, path string) error {
		if op != kind || !strings.HasSuffix(path, suffix) {
			return nil
		}
		pass--
		if pass < 0 && pass >= -fail {
			return syscall.EIO
		}
		return nil
	}
}

// The last primary's disk is lost, and the other copy lacks writes that the witness has. Then the service loses its name.
func TestWritesThatOnlyAWitnessHadCanBeSalvaged(t *testing.T) {
	t.Parallel()
	for name, deposed := range map[string]bool{"the copy was behind": false, "its log ends in a write that never committed": true} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 4)
				left, lost, witness, stranger := c.machines[1], c.machines[0], c.machines[2], c.machines[3]
				c.isolate(stranger, true)
				c.create(awakeSpec(""))
				if s := c.awaitRedundantAt(lost); s.Member(witness.Name).Role != status.RoleWitness {
					t.Fatalf("want the witness at c: %+v", s)
				}
				if deposed {
					left, lost = lost, left
				}
				c.isolate(left, true)
				if deposed && c.tryToBook(left, "unsaved") {
					t.Fatal("a primary that is cut off has acknowledged a write")
				}
				c.bookMany(lost, "saved", 5)
				version := testkit.Must(lost.operator.Status(t.Context(), serviceName)).Version
				for _, m := range c.machines[:3] {
					c.powerOff(m)
				}
				c.giveTheNameTo(stranger)
				c.boot(left)
				c.boot(witness)
				time.Sleep(20 * time.Second)

				if notices := witness.host.SetAside.Notices(serviceName); len(notices) != 1 || !strings.Contains(notices[0], "--log") {
					t.Fatalf("the witness's log is gone: %q", notices)
				}
				log := testkit.Must(witness.disk.Open(filepath.Join(c.keptAt(witness), tail.LogName)))
				brought := testkit.Must(left.disk.Create("brought"))
				testkit.Must(io.Copy(io.NewOffsetWriter(brought, 0), io.NewSectionReader(log, 0, math.MaxInt64)))
				// Looking at the copy alone must spoil nothing.
				if alone := c.salvage(left); alone >= version {
					t.Fatalf("the copy has version %d of %d without the witness", alone, version)
				}
				if got := c.salvage(left, "brought"); got != version {
					t.Errorf("version %d of %d can be salvaged", got, version)
				}
			})
		})
	}
}

// One copy differs from what its place in the log says, so the next cut does not fit it.
func TestRecoverSaysBeforehandThatAnEntryDoesNotFit(t *testing.T) {
	t.Parallel()
	for name, soundCopyIsUp := range map[string]bool{"another copy is sound": true, "it is the only copy": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				odd, sound, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(specWith("never", ""))
				saved := c.bookMany(odd, "saved", 5)
				for _, m := range c.machines {
					c.powerOff(m)
				}
				v := testkit.Must(volume.Open(odd.disk, filepath.Join("services", serviceName+"@1", "volume"), volume.Options{}))
				_, _, mark := v.Committed()
				head := testkit.Must(v.Head())
				testkit.Check(t, release.Found(release.Request{ID: "odd", Code: &release.Code{Spec: specWith("never", ""), ImageDigest: "sha256:0"}}, time.Now()).Store(head))
				testkit.Must(head.Seal()).Release()
				testkit.Check(t, v.Commit(v.Stats().Newest, mark))
				testkit.Must(v.Checkpoint())
				testkit.Check(t, v.Close())
				c.boot(odd)
				if soundCopyIsUp {
					c.boot(sound)
				} else {
					c.boot(witness)
				}
				time.Sleep(30 * time.Second)

				plan := testkit.Must(odd.operator.PlanRecoveryFrom(t.Context(), serviceName, odd.Name))
				if err := odd.operator.Recover(t.Context(), serviceName, plan); err == nil {
					t.Fatalf("%d writes are lost, and the operator was told only: %s", len(c.missing(odd, saved)), plan.Warning)
				}
				time.Sleep(20 * time.Second)
				plan = testkit.Must(odd.operator.PlanRecovery(t.Context(), serviceName))
				testkit.Check(t, odd.operator.Recover(t.Context(), serviceName, plan))
				if lost := c.missing(odd, saved); len(lost) > 0 && (soundCopyIsUp || !strings.Contains(plan.Warning, "would be lost")) {
					t.Errorf("%d writes are lost, after the warning: %s", len(lost), plan.Warning)
				}
				if kept := odd.host.SetAside.Notices(serviceName); !soundCopyIsUp && len(kept) != 1 {
					t.Errorf("the entries that were left out have not been set aside: %q", kept)
				}
			})
		})
	}
}

// failOneLogRead fails the first read of the log that follows a read of a volume's index, as when a copy is opened.
func failOneLogRead() crashdisk.Fault {
	opened, failed := false, false
	return func(op crashdisk.Op, path string) error {
		if opened = opened || op == crashdisk.Write && strings.HasSuffix(path, "/index"); opened && !failed && op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
			failed = true
			return syscall.EIO
		}
		return nil
	}
}

// All nodes lose power while copies lag by different amounts, and f of them never return.
func TestRecoverKeepsEveryWriteThatFLossesLeave(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				random, f := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%2)
				c := newCluster(t, seed, 2*f+1)
				c.create(specWith("never", fmt.Sprintf("f: %d\n", f)))
				var saved []string
				for round := range 3 {
					c.mendLinks()
					c.awaitRedundantAt(c.machines[0])
					order := random.Perm(len(c.machines))
					for i, cut := range order[:f] {
						c.isolate(c.machines[cut], true)
						time.Sleep(3 * time.Second)
						saved = append(saved, c.bookMany(c.machines[order[f]], fmt.Sprintf("saved %d %d ", round, i), 1+random.IntN(5))...)
					}
				}
				for _, m := range c.machines {
					c.powerOff(m)
				}
				c.mendLinks()
				left := random.Perm(len(c.machines))[f:]
				for _, i := range left {
					c.boot(c.machines[i])
				}
				at := c.machines[left[0]]
				c.recoverIfStuck(at)
				if lost := c.missing(at, saved); len(lost) > 0 {
					t.Errorf("%d of %d acknowledged writes are lost: %q", len(lost), len(saved), lost)
				}
			})
		})
	}
}

func TestRecoverFromANodeSetsTheOtherCopyAside(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
		c.create(specWith("never", ""))
		saved := c.bookMany(primary, "saved", 3)
		for _, m := range c.machines {
			c.powerOff(m)
		}
		c.boot(primary)
		c.boot(backup)
		time.Sleep(30 * time.Second)
		if _, err := primary.operator.PlanRecoveryFrom(t.Context(), serviceName, witness.Name); err == nil {
			t.Error("there is a plan to go on from a node that is off")
		}
		plan := testkit.Must(primary.operator.PlanRecoveryFrom(t.Context(), serviceName, backup.Name))
		testkit.Check(t, primary.operator.Recover(t.Context(), serviceName, plan))
		c.boot(witness)
		if s := c.awaitRedundantAt(primary); s.Primary.Node != backup.Name || len(c.missing(primary, saved)) > 0 {
			t.Errorf("want all writes, and the primary at %s: %+v", backup.Name, s)
		}
		time.Sleep(10 * time.Second)
		if kept := primary.host.SetAside.Notices(serviceName); len(kept) != 1 {
			t.Errorf("the other copy has not been set aside: %q", kept)
		}
	})
}

// A drain goes by this list, so it must have what is neither a member nor set aside.
func TestANodeListsTheCopyThatARecoveryMayStillNeed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
		c.create(specWith("never", ""))
		old, _ := c.registry.Service(serviceName)
		c.bookMany(primary, "saved", 3)
		c.powerOff(primary)
		c.powerOff(witness)
		time.Sleep(30 * time.Second)
		plan := testkit.Must(backup.operator.PlanRecoveryFrom(t.Context(), serviceName, backup.Name))
		testkit.Check(t, backup.operator.Recover(t.Context(), serviceName, plan))
		c.powerOff(backup)
		for _, m := range []*machine{primary, witness} {
			c.boot(m)
			time.Sleep(10 * time.Second)
			if inPlace, aside, err := m.host.Kept(); err != nil || !slices.Contains(inPlace, old.ID) || len(aside) > 0 {
				t.Errorf("%s lists %v, and %v as set aside: %v", m.Name, inPlace, aside, err)
			}
		}
	})
}

// Only the founder can know that its deploy never finished.
func TestAnAbandonedDeployIsErasedOnlyIfItNeverServed(t *testing.T) {
	t.Parallel()
	for name, finished := range map[string]bool{"it finished": true, "it did not": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				founder := c.machines[0]
				c.create(specWith("never", "f: 0\n"))
				record, _ := c.registry.Service(serviceName)
				if !finished {
					testkit.Check(t, founder.host.Files(record.ID).MarkNeverServed())
				}
				c.registry.update(func(r *catalog.Service) bool { r.State, r.Abandoned = catalog.Deleted, true; return true })
				time.Sleep(10 * time.Second)
				left, kept := testkit.Must(founder.disk.List("services")), founder.host.SetAside.Notices(serviceName)
				if len(left) > 0 || (len(kept) == 1) != finished {
					t.Errorf("%q are left, and set aside are %q", left, kept)
				}
			})
		})
	}
}

// A founder that is restored to a moment in its deploy catches up, and then holds saved writes like any other member.
func TestARestoredFounderNoLongerSaysThatItNeverServed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		founder := c.machines[0]
		c.create(specWith("never", ""))
		record, _ := c.registry.Service(serviceName)
		testkit.Check(t, founder.host.Files(record.ID).MarkNeverServed())
		c.powerOff(founder)
		c.boot(founder)
		c.awaitRedundantAt(founder)
		if founder.host.Files(record.ID).NeverServed() {
			t.Error("its copy could be erased without a deletion")
		}
	})
}

func TestARecoveryKeepsTheOrdersToThePlanner(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		declared := awakeSpec("")
		declared.Placement = spec.PlacementAuto
		c.create(declared)
		primary := c.awaitRedundant()
		testkit.Must(primary.operator.Placement(t.Context(), serviceName, placement.Order{Verb: placement.Pin, Site: primary.Site}))
		want := testkit.Must(primary.operator.Placement(t.Context(), serviceName, placement.Order{Verb: placement.Pause})).Orders
		c.powerOff(c.machines[1])
		c.powerOff(c.machines[2])
		time.Sleep(30 * time.Second)
		testkit.Check(t, c.recoverNow(primary))
		if got := testkit.Must(primary.operator.Placement(t.Context(), serviceName, placement.Order{})).Orders; !got.Equal(want) {
			t.Errorf("the orders are %+v, and were %+v", got, want)
		}
	})
}
