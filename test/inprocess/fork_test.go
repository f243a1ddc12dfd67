package inprocess

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The former members are restored with the catalog and all the nodes that they know, and so form a second group. That cannot be
// prevented, and neither group can be shown to be the real one. Then one link is mended.
func TestTwoGroupsBothStopAndKeepTheirWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		longerLog, powerLosses int
		choosesSecond          bool
	}{
		"the second's log is the longer":           {longerLog: 0},
		"the second's log is the shorter":          {longerLog: 3},
		"the second has given out more member IDs": {longerLog: 3, powerLosses: 8},
		"the operator chooses the second":          {longerLog: 3, choosesSecond: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 6)
				c.leaveOldDisksBehind()
				former, present := c.machines[:3], c.machines[3:]
				c.restoreWithTheCatalog(former, present)
				busy := c.machines[test.longerLog]
				c.awaitRedundantAt(busy)
				for range 100 {
					testkit.Must(busy.operator.Verify(t.Context(), serviceName))
				}
				for i := range 1 + test.powerLosses {
					m := busy // for a configuration at the end of that log
					if i > 0 {
						m = former[i%3]
					}
					c.powerOff(m)
					c.boot(m)
					time.Sleep(5 * time.Second)
					c.awaitRedundantAt(m)
				}
				c.book(former[0], "second")
				c.book(present[0], "present")
				time.Sleep(time.Second)
				chosen, other, want := c.awaitRedundantAt(present[0]), c.awaitRedundantAt(former[0]), "present"
				if test.choosesSecond {
					chosen, other, want = other, chosen, "second"
				}

				c.sever(former[1], present[1], false)
				c.sever(present[1], former[1], false)
				time.Sleep(5 * time.Second)
				c.expectAllStopped()
				for _, m := range c.machines {
					c.powerOff(m)
					m.restored = nil
					c.boot(m)
				}
				c.mendLinks()
				time.Sleep(time.Minute)
				c.expectAllStopped()

				at := present[2]
				if _, err := at.operator.PlanRecovery(t.Context(), serviceName); err == nil || !strings.Contains(err.Error(), "--from") {
					t.Fatalf("a recovery that names no node: %v", err)
				}
				testkit.Check(t, at.operator.Recover(t.Context(), serviceName, testkit.Must(at.operator.PlanRecoveryFrom(t.Context(), serviceName, chosen.Primary.Node))))
				c.awaitRedundantAt(at)
				if customers := c.customers(at); !slices.Equal(customers, []string{want}) {
					t.Errorf("the bookings are %q, want %q", customers, want)
				}
				time.Sleep(time.Minute)
				s, copies := testkit.Must(at.operator.Status(t.Context(), serviceName)), 0
				for _, m := range c.machines {
					if was := other.Member(m.Name); was.Up && was.Role != status.RoleWitness {
						c.expectSetAside(m, other)
						copies++
						if !warnsOf(s, string(m.Name)+" keeps it in") {
							t.Errorf("no warning tells of the copy at %s: %q", m.Name, s.Warnings)
						}
					}
				}
				if events := c.count("set-aside"); copies < 2 || events < copies {
					t.Errorf("%d copies are set aside, with %d events", copies, events)
				}
			})
		})
	}
}

func (c *cluster) expectAllStopped() {
	c.t.Helper()
	for _, m := range c.machines {
		if s := testkit.Must(m.operator.Status(c.t.Context(), serviceName)); s.Primary.Node != "" || !strings.Contains(s.Problem, "two histories") {
			c.t.Fatalf("%s sees the primary %q and the problem %q", m.Name, s.Primary.Node, s.Problem)
		}
		if code, _ := c.send(m, http.MethodGet, "/bookings", ""); code != http.StatusServiceUnavailable {
			c.t.Fatalf("%s answers a read with %d", m.Name, code)
		}
	}
}

// expectSetAside demands that a machine has set a copy aside, with all that the service once had.
func (c *cluster) expectSetAside(m *machine, once status.Service) {
	c.t.Helper()
	if version := c.salvage(m); version < once.Version {
		c.t.Errorf("%s has kept version %d of %d", m.Name, version, once.Version)
	}
}

// keptAt returns the directory that a machine has set aside.
func (c *cluster) keptAt(m *machine) string {
	c.t.Helper()
	dir := filepath.Join("set-aside", serviceName+"@1")
	copies, err := m.disk.List(dir)
	if err != nil || len(copies) == 0 {
		c.t.Fatalf("%s has set nothing aside: %v", m.Name, err)
	}
	return filepath.Join(dir, copies[0])
}

// salvage returns the version that `driftwell salvage` would write out.
func (c *cluster) salvage(m *machine, logs ...string) id.Version {
	c.t.Helper()
	kept, _, err := tail.Open(m.disk, c.keptAt(m), logs...)
	testkit.Check(c.t, err)
	version := kept.Stats().Version
	testkit.Check(c.t, kept.Close())
	return version
}

// The group restarts so often that its configurations no longer show whether a former member's copy is of its history.
func TestACopyThatIsTooOldToPlaceIsSetAside(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		c.leaveOldDisksBehind()
		former, present := c.machines[0], c.machines[3:]
		c.book(present[0], "saved")
		c.machines[1].oldRecord.Store(nil)
		c.machines[1].disk = crashdisk.New(1)
		c.boot(c.machines[1]) // so that most nodes are up
		for range lineage.MaxRestarts + 1 {
			voters := c.awaitRedundantAt(present[0]).Members
			for _, m := range c.machines {
				if slices.ContainsFunc(voters, func(v status.MemberStatus) bool { return v.Node == m.Name && v.Up }) {
					c.powerOff(m)
					c.boot(m)
				}
			}
			time.Sleep(3 * time.Second)
		}
		former.oldRecord.Store(nil)
		c.boot(former)
		time.Sleep(time.Minute)
		c.expectSetAside(former, status.Service{})
		c.awaitRedundantAt(former)
		if customers := c.customers(former); !slices.Equal(customers, []string{"saved"}) {
			t.Errorf("the bookings are %q", customers)
		}
	})
}

// With f = 0 the one voter's disk goes back, and a copy without a vote does not. That has the only trace of a write.
func TestACopyThatIsAheadOfItsRestoredVoterIsSetAsideAndRebuilt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b := c.machines[0], c.machines[1]
		c.create(specWith("never", "f: 0\n"))
		c.change(a, mover.AddCopyAt, b.Site)
		time.Sleep(5 * time.Second)
		snapshot := a.disk.Clone()
		c.bookMany(a, "lost", 10)
		time.Sleep(5 * time.Second)
		before := c.awaitRedundantAt(a)
		c.powerOff(a)
		a.disk = snapshot
		c.boot(a)
		time.Sleep(30 * time.Second)
		c.book(a, "later")
		time.Sleep(30 * time.Second)
		c.expectSetAside(b, before)
		c.change(a, mover.MovePrimary, b.Site)
		if customers := c.customers(b); !slices.Equal(customers, []string{"later"}) || c.count("set-aside") != 1 {
			t.Errorf("the bookings are %q, after %d copies were set aside", customers, c.count("set-aside"))
		}
	})
}

// returnAfterCompaction has b's copy, which has no vote, miss a restart of the only voter, and more writes than that keeps in its log.
func returnAfterCompaction(t *testing.T, restored bool) (c *cluster, b *machine, before status.Service) {
	c = newCluster(t, 1, 3)
	a, b := c.machines[0], c.machines[1]
	c.create(specWith("never", "f: 0\n"))
	c.change(a, mover.AddCopyAt, b.Site)
	time.Sleep(5 * time.Second)
	snapshot := a.disk.Clone()
	c.bookMany(a, "first", 10)
	time.Sleep(5 * time.Second)
	before = c.awaitRedundantAt(a)
	c.powerOff(b)
	c.powerOff(a)
	if restored {
		a.disk = snapshot
	}
	c.boot(a)
	time.Sleep(20 * time.Second)
	a.disk.SetCapacity(a.disk.Used() + 300<<20)
	c.bookMany(a, strings.Repeat("later", 10), 40)
	time.Sleep(40 * time.Second)
	fetches := c.count("fetching")
	c.boot(b)
	time.Sleep(30 * time.Second)
	if c.count("fetching") == fetches {
		t.Fatal("the log has caught it up, so the test shows nothing")
	}
	return c, b, before
}

func TestACopyThatIsAheadOfItsRestoredVoterIsSetAsideThoughTheLogHasPassedIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, b, before := returnAfterCompaction(t, true)
		c.expectSetAside(b, before)
	})
}

func TestACopyThatHasOnlyMissedARestartIsNotSetAside(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		if c, _, _ := returnAfterCompaction(t, false); c.count("set-aside") != 0 {
			t.Error("a copy that was merely behind has been set aside")
		}
	})
}

// Nothing then shows that the copy has been through the voter's restart, so it is set aside. That must not wait for the sector.
func TestACopyWithoutAVoteReturnsThoughItsLogHasABadSector(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		a, b := c.machines[0], c.machines[1]
		c.create(specWith("never", "f: 0\n"))
		c.change(a, mover.AddCopyAt, b.Site)
		c.powerOff(a)
		c.boot(a)
		time.Sleep(20 * time.Second)
		saved := c.bookMany(a, "saved", 5)
		time.Sleep(5 * time.Second)
		b.stop()
		<-b.stopped
		b.disk.SetFault(func(op crashdisk.Op, path string) error {
			if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
				return syscall.EIO
			}
			return nil
		})
		c.boot(b)
		time.Sleep(40 * time.Second)
		keepUnreadable(b.disk)
		time.Sleep(time.Minute)
		c.change(a, mover.MovePrimary, b.Site)
		if lost := c.missing(b, saved); len(lost) > 0 || c.count("set-aside") != 1 {
			t.Errorf("%q are lost, and %d copies were set aside", lost, c.count("set-aside"))
		}
	})
}

// The second group restarts so often that its configurations no longer show where it left the present one's history.
func TestASecondGroupThatKeepsRestartingDoesNotDisplaceThePresentOne(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		former, present := c.restartASecondGroupOften()
		c.book(former[0], "second")
		c.book(present[0], "present")
		chosen := c.awaitRedundantAt(present[0]).Primary.Node
		c.expectNoneToTakeOver(former)
		c.expectAllStopped()

		for _, m := range former {
			c.powerOff(m)
			m.restored = nil
			c.boot(m)
		}
		time.Sleep(time.Minute)
		at := present[0]
		testkit.Check(t, at.operator.Recover(t.Context(), serviceName, testkit.Must(at.operator.PlanRecoveryFrom(t.Context(), serviceName, chosen))))
		c.awaitRedundantAt(at)
		if customers := c.customers(at); !slices.Equal(customers, []string{"present"}) {
			t.Errorf("the bookings are %q", customers)
		}
	})
}

// The present group has no leader when they meet, so its members look like old disks of the second's own past.
func TestASecondGroupThatKeepsRestartingDoesNotDisplaceOneThatIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		former, present := c.restartASecondGroupOften()
		for _, m := range present {
			c.powerOff(m)
		}
		c.mendLinks()
		for _, m := range present {
			c.boot(m)
			time.Sleep(10 * time.Second)
		}
		c.expectNoneToTakeOver(former)
		c.expectAllStopped()
	})
}

func (c *cluster) restartASecondGroupOften() (former, present []*machine) {
	c.leaveOldDisksBehind()
	former, present = c.machines[:3], c.machines[3:]
	c.restoreWithTheCatalog(former, present)
	c.awaitRedundantAt(former[0])
	for range 100 { // or the present group's position alone would give the fork away
		testkit.Must(former[0].operator.Verify(c.t.Context(), serviceName))
	}
	for range lineage.MaxRestarts + 3 {
		c.awaitRedundantAt(former[0])
		for _, m := range former {
			c.powerOff(m)
			c.boot(m)
		}
		time.Sleep(3 * time.Second)
	}
	return former, present
}

// expectNoneToTakeOver lets two groups meet.
func (c *cluster) expectNoneToTakeOver(former []*machine) {
	c.t.Helper()
	c.mendLinks()
	time.Sleep(time.Minute)
	for _, m := range c.machines {
		if s := testkit.Must(m.operator.Status(c.t.Context(), serviceName)); slices.ContainsFunc(former, func(f *machine) bool { return f.Name == s.Primary.Node }) {
			c.t.Fatalf("the second group has taken the service: %s sees the primary %s", m.Name, s.Primary.Node)
		}
	}
}

// Most nodes are gone for good, so a group that restarts can never be sure that it has not moved.
func TestAnOperatorCanEndTheWaitForMostNodes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		a := c.machines[0]
		c.create(awakeSpec("f: 0\n"))
		c.book(a, "saved")
		c.powerOff(c.machines[1])
		c.powerOff(a)
		c.boot(a)
		time.Sleep(time.Minute)
		if s := testkit.Must(a.operator.Status(t.Context(), serviceName)); s.Primary.Node != "" || !strings.Contains(s.Problem, "1 of 2 have answered, and not b") {
			t.Fatalf("the primary is %q, and the problem %q", s.Primary.Node, s.Problem)
		}
		testkit.Check(t, a.operator.Recover(t.Context(), serviceName, testkit.Must(a.operator.PlanRecoveryFrom(t.Context(), serviceName, a.Name))))
		if customers := c.customers(a); !slices.Equal(customers, []string{"saved"}) {
			t.Errorf("the bookings are %q", customers)
		}
	})
}
