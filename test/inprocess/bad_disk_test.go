package inprocess

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A segment of the node's log has a sector that cannot be read until it is written again. After a restart the
// member must be rebuilt from the others. With f = 0 its copy is sound, so `recover` must be able to use that.
func TestAMemberReturnsThoughItsLogHasABadSector(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		spec string
		bad  bool
	}{"f=1": {"", true}, "f=0": {"f: 0\n", true}, "control": {"", false}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				a, b := c.machines[0], c.machines[1]
				c.create(specWith("never", test.spec))
				saved := c.bookMany(b, "saved", 5)
				a.stop()
				<-a.stopped
				bad := test.bad
				a.disk.SetFault(func(op crashdisk.Op, path string) error {
					if !strings.HasSuffix(path, ".wal") {
						return nil
					} else if bad = bad && op == crashdisk.Read; bad {
						return syscall.EIO
					}
					return nil
				})
				c.boot(a)
				time.Sleep(10 * time.Minute)
				if s, _ := b.operator.Status(t.Context(), serviceName); s.Primary.Node == "" {
					t.Log("recover:", c.recoverNow(b))
				}
				if s, ok := c.becomesRedundant(b); !ok {
					t.Fatalf("over ten minutes later: %s", s.Problem)
				}
				if lost := c.missing(b, saved); len(lost) > 0 {
					t.Errorf("%q are lost", lost)
				}
			})
		})
	}
}

// A copy that reuses a retained one is marked as damaged until it is whole. The sync that follows the mark's
// removal fails, with the rest of the disk, for 3 s. The copy serves, and a later power cut must not bring the mark back.
func TestARebuiltCopyStaysTrusted(t *testing.T) {
	t.Parallel()
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint("fails=", fails), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				s := &strike{cluster: newCluster(t, 99, 3)}
				a, b, c := s.machines[0], s.machines[1], s.machines[2]
				testkit.Check(t, s.create("f: 0\n"))
				s.bookMany(c, "saved", 3)
				s.ask(c, mover.MovePrimary, b.Site)
				s.ask(c, mover.DropCopyAt, a.Site)
				time.Sleep(7 * time.Second)
				marks, until := 0, time.Time{}
				a.disk.SetFault(func(op crashdisk.Op, path string) error {
					if time.Now().Before(until) {
						return syscall.EIO
					} else if op == crashdisk.Name && strings.HasSuffix(path, "/damaged") {
						marks++
						if marks == 2 && fails {
							until = time.Now().Add(3 * time.Second)
						}
					}
					return nil
				})
				s.ask(c, mover.MovePrimary, a.Site)
				s.ask(c, mover.DropCopyAt, b.Site)
				s.bookMany(c, "later", 3)
				time.Sleep(time.Minute)
				s.powerOff(a)
				if _, err := a.disk.Open("services/market@1/damaged"); err == nil {
					t.Error("the only copy is marked as damaged again")
				}
				s.boot(a)
			})
		})
	}
}

// Half of it could come back otherwise, and be reported as damage.
func TestACopyThatLeftItsGroupStaysErasedAfterAPowerCut(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := &strike{cluster: newCluster(t, 1, 2)}
		a, b := s.machines[0], s.machines[1]
		testkit.Check(t, s.create("f: 0\n"))
		s.ask(b, mover.MovePrimary, b.Site)
		s.ask(b, mover.DropCopyAt, a.Site)
		time.Sleep(7 * time.Second)
		s.powerOff(a)
		if left := testkit.Must(a.disk.List("services")); len(left) > 0 {
			t.Errorf("%q has come back", left)
		}
	})
}

// A disk reports a bad sector as an error, and not as wrong bytes. The scrub must not pass over that in silence.
func TestTheScrubReportsALogThatCannotBeRead(t *testing.T) {
	t.Parallel()
	for name, unreadable := range map[string]bool{"reads fail": true, "control, a bit flips": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				witness := c.machines[2]
				c.create(awakeSpec(""))
				for i := range 20 {
					c.book(witness, fmt.Sprint("saved ", i))
				}
				if unreadable {
					witness.disk.SetFault(func(op crashdisk.Op, path string) error {
						if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
							return syscall.EIO
						}
						return nil
					})
				}
				for _, path := range witness.disk.Files() {
					for offset := int64(3000); !unreadable && strings.HasSuffix(path, ".wal") && offset < 4000; offset += 100 {
						testkit.Check(t, witness.disk.FlipBit(path, offset, 0))
					}
				}
				time.Sleep(10 * time.Minute)
				if s := testkit.Must(witness.operator.Status(t.Context(), serviceName)); c.count("member-failed")+c.count("log-damaged") == 0 {
					t.Errorf("after ten minutes there is no event, and the service is redundant: %t", s.Redundant)
				}
			})
		})
	}
}

// Every read fails for some minutes, though writes succeed. No sector is bad, so the only log must not be given up.
func TestTheOnlyLogOutlivesADiskThatCannotBeReadForAWhile(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				a, b := c.machines[0], c.machines[1]
				c.create(specWith("never", "f: 0\n"))
				saved := c.bookMany(b, "saved", 5)
				if restarts {
					c.powerOff(a)
				}
				a.disk.SetFault(func(op crashdisk.Op, path string) error {
					if op == crashdisk.Read && strings.HasPrefix(path, "log/") {
						return syscall.EIO
					}
					return nil
				})
				if restarts {
					c.boot(a)
				}
				time.Sleep(10 * time.Minute)
				a.disk.SetFault(nil)
				if s, ok := c.becomesRedundant(b); !ok {
					t.Fatalf("the disk is back, and %s", s.Problem)
				}
				if lost := c.missing(b, saved); len(lost) > 0 {
					t.Errorf("%q are lost", lost)
				}
			})
		})
	}
}

// The part of the disk that has the log is away as the node starts, and new files go to another part.
func TestTheOnlyLogOutlivesFilesThatCannotBeReadForAWhile(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b := c.machines[0], c.machines[1]
		c.create(specWith("never", "f: 0\n"))
		saved := c.bookMany(b, "saved", 5)
		c.powerOff(a)
		a.disk.SetFault(func(op crashdisk.Op, path string) error {
			if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
				return syscall.EIO
			}
			return nil
		})
		c.boot(a)
		time.Sleep(2 * time.Minute)
		a.disk.SetFault(nil)
		if _, ok := c.becomesRedundant(b); !ok {
			t.Log("recover:", c.recoverNow(b))
		}
		if lost := c.missing(b, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

// setTheOnlyLogAside restarts the only member of a new service with a log whose files cannot be read, until it has given them up.
func (c *cluster) setTheOnlyLogAside() {
	a := c.machines[0]
	c.create(specWith("never", "f: 0\n"))
	c.bookMany(c.machines[1], "private", 1)
	c.powerOff(a)
	a.disk.SetFault(func(op crashdisk.Op, path string) error {
		if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
			return syscall.EIO
		}
		return nil
	})
	c.boot(a)
	time.Sleep(time.Minute)
}

// An operator who knew of the log could bring its disk back first, and lose nothing.
func TestStatusAndARecoverysPlanTellOfALogThatWasSetAside(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.setTheOnlyLogAside()
		client := c.machines[1].operator
		if s := testkit.Must(client.Status(t.Context(), serviceName)); !warnsOf(s, "log.unread") && !strings.Contains(s.Problem, "log.unread") {
			t.Errorf("status does not tell of the log: %q, %q", s.Problem, s.Warnings)
		}
		if plan := testkit.Must(client.PlanRecovery(t.Context(), serviceName)); !strings.Contains(plan.Warning, "log.unread") {
			t.Errorf("the plan does not tell of the log: %q", plan.Warning)
		}
	})
}

func TestADeletionErasesAServiceFromALogThatWasSetAside(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.setTheOnlyLogAside()
		d := c.machines[0].disk
		d.SetFault(nil)
		c.registry.update(func(r *catalog.Service) bool {
			r.State, r.Endings = catalog.Deleted, r.EndingsWith(catalog.Retired{})
			return true
		})
		time.Sleep(time.Minute)
		for _, path := range d.Files() {
			file := testkit.Must(d.Open(path))
			content := make([]byte, testkit.Must(file.Size()))
			if _, _ = file.ReadAt(content, 0); bytes.Contains(content, []byte("private")) {
				t.Errorf("%s still has the booking", path)
			}
		}
	})
}

// keepUnreadable lets all of a disk work again, but for the logs that it has set aside.
func keepUnreadable(d *crashdisk.Disk) {
	d.SetFault(func(op crashdisk.Op, path string) error {
		if op == crashdisk.Read && strings.HasPrefix(path, "log.unread/") && !strings.Contains(path, "/copy/") && strings.HasSuffix(path, ".wal") {
			return syscall.EIO
		}
		return nil
	})
}

// salvageWithAllLogs returns the version to which a copy is taken by the logs that its machine has set aside.
func (c *cluster) salvageWithAllLogs(m *machine, kept string) id.Version {
	var logs []string
	for _, dir := range m.host.SetAside.Dirs(id.Service{Name: serviceName, Incarnation: 1}) {
		logs = append(logs, filepath.Join(dir, tail.LogName))
	}
	v, _, err := tail.Open(m.disk, kept, logs...)
	testkit.Check(c.t, err)
	defer func() { testkit.Check(c.t, v.Close()) }()
	return v.Stats().Version
}

// The operator does not wait for the disk. When that comes back, the write can still be had.
func TestALogThatComesBackAfterARecoveryCanBeSalvaged(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b := c.machines[0], c.machines[1]
		c.setTheOnlyLogAside()
		keepUnreadable(a.disk)
		testkit.Check(t, c.recoverNow(b))
		c.bookMany(b, "later", 3)
		time.Sleep(time.Minute)
		before := c.salvage(a)
		kept := c.keptAt(a)
		a.disk.SetFault(nil)
		time.Sleep(time.Minute)
		if after := c.salvageWithAllLogs(a, kept); after <= before {
			t.Errorf("the copy was at version %d, and the log takes it to %d", before, after)
		}
		if left := testkit.Must(wal.SetAside(a.disk, "log")); len(left) > 0 {
			t.Errorf("%q is left", left)
		}
	})
}

// The sector never comes back, but the group gives the member a new log.
func TestALogThatWasSetAsideGoesOnceNoServiceNeedsIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b := c.machines[0], c.machines[1]
		c.create(specWith("never", ""))
		saved := c.bookMany(b, "saved", 5)
		c.powerOff(a)
		c.isolate(a, true)
		a.disk.SetFault(func(op crashdisk.Op, path string) error {
			if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
				return syscall.EIO
			}
			return nil
		})
		c.boot(a)
		time.Sleep(40 * time.Second)
		keepUnreadable(a.disk)
		if len(testkit.Must(wal.SetAside(a.disk, "log"))) == 0 {
			t.Fatal("the log is not kept while the member has no other")
		}
		c.isolate(a, false)
		c.awaitRedundantAt(b)
		time.Sleep(10 * time.Second)
		if left, s := testkit.Must(wal.SetAside(a.disk, "log")), c.awaitRedundantAt(b); len(left) > 0 || warnsOf(s, "log.unread") {
			t.Errorf("%q is left, with the warnings %q", left, s.Warnings)
		}
		if lost := c.missing(b, saved); len(lost) > 0 {
			t.Errorf("%q are lost", lost)
		}
	})
}

// A copy that was set aside earlier has all of its own log, and so no use for one that fails later.
func TestAnOldCopyThatWasSetAsideKeepsNoLaterLog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		d, old := c.machines[0].disk, id.Service{Name: "old", Incarnation: 7}
		testkit.Check(t, d.MkdirAll("copy"), c.machines[0].host.SetAside.Keep(old, "copy", "a test"))
		c.setTheOnlyLogAside()
		if host := c.machines[0].host; len(host.SetAside.Dirs(old)) != 1 || len(host.UnreadNotices(old.Name)) > 0 {
			t.Errorf("the node keeps %q, and says %q", host.SetAside.Dirs(old), host.UnreadNotices(old.Name))
		}
	})
}

func TestTheUnfitMemberOfASleepingServiceIsReplaced(t *testing.T) {
	t.Parallel()
	for _, role := range []status.Role{status.RolePrimary, status.RoleBackup, status.RoleWitness} {
		t.Run(string(role), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 4)
				c.create(specWith("5s", ""))
				saved := c.bookMany(c.machines[0], "saved", 5)
				members := c.awaitRedundantAt(c.machines[0]).Members
				unfit := members[slices.IndexFunc(members, func(m status.MemberStatus) bool { return m.Role == role })].Node
				time.Sleep(time.Minute)
				c.machines[unfit[0]-'a'].host.DiskIsSlow.Store(true)
				time.Sleep(15 * time.Minute)
				s := c.awaitRedundantAt(c.machines[3])
				if !s.Asleep || slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return m.Node == unfit }) {
					t.Errorf("%s is unfit. Asleep: %t, with the members %+v", unfit, s.Asleep, s.Members)
				}
				if removals := c.count("removed"); removals > 2 { // The leader and the member each record it.
					t.Errorf("there are %d events of removals", removals)
				}
				if lost := c.missing(c.machines[3], saved); len(lost) > 0 {
					t.Errorf("%q are lost", lost)
				}
			})
		})
	}
}

// Nothing is gained by moving, so the service must go on where it is.
func TestAServiceStaysWhereItIsWhileEveryDiskIsSlow(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		c.create(awakeSpec(""))
		c.awaitRedundantAt(c.machines[0])
		changes := func() int {
			return c.count("copy-started") + c.count("witness-added") + c.count("removed") + c.count("demoted")
		}
		before := changes()
		for _, m := range c.machines {
			m.host.DiskIsSlow.Store(true)
		}
		var saved []string
		for i := range 20 {
			time.Sleep(30 * time.Second)
			saved = append(saved, c.bookMany(c.machines[0], fmt.Sprint("saved", i), 1)...)
		}
		if changes() != before || len(saved) < 20 {
			t.Errorf("the group has changed %d times, and %d of 20 writes were saved", changes()-before, len(saved))
		}
	})
}

// Some disks are full for the first 3 s of a deploy with a state to import, as a restore is. No other node could take their place.
func TestAFirstDeployOutlastsDisksThatAreFullForAMoment(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := &strike{cluster: newCluster(t, 1, 3)}
		for _, m := range s.machines[1:] {
			m.disk.SetCapacity(m.disk.Used() + 100<<20)
			time.AfterFunc(3500*time.Millisecond, func() { m.disk.SetCapacity(1 << 40) })
		}
		testkit.Check(t, s.create(""))
	})
}

// The founder's disk fills before its app is ready, so it hands the service over.
func TestAFirstDeploySucceedsThoughItsFounderHandsOver(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := &strike{cluster: newCluster(t, 1, 3)}
		d := s.machines[0].disk
		time.AfterFunc(10*time.Millisecond, func() { d.SetCapacity(d.Used() + 1) })
		time.AfterFunc(3*time.Second, func() { d.SetCapacity(1 << 40) })
		testkit.Check(t, s.create(""))
	})
}

// The group takes a member back, and its other disk with the last writes is lost before the member has them again.
func TestALogThatWasSetAsideStaysUntilItsMemberHasCaughtUp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b, w := c.machines[0], c.machines[1], c.machines[2]
		c.create(specWith("never", ""))
		c.awaitRedundantAt(a)
		c.bookMany(a, "saved", 5)
		c.powerOff(w)
		c.isolate(w, true)
		w.disk.SetFault(func(op crashdisk.Op, path string) error {
			if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
				return syscall.EIO
			}
			return nil
		})
		c.boot(w)
		time.Sleep(40 * time.Second)
		keepUnreadable(w.disk)
		joined := c.count("joined")
		for c.isolate(w, false); c.count("joined") == joined; {
			time.Sleep(100 * time.Microsecond)
		}
		c.powerOff(a)
		c.powerOff(b)
		time.Sleep(20 * time.Second)
		if len(testkit.Must(wal.SetAside(w.disk, "log"))) == 0 {
			t.Error("the only log with the last writes has been erased")
		}
	})
}
