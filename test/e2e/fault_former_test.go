package e2e_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// comeback says what else is wrong when former members start again.
type comeback struct {
	name              string
	cutOff, noCatalog bool
	// cleanStop has all their disks saved after a clean stop, so that they hold each other's proofs of it.
	cleanStop bool
	// emptyCatalog has the catalog rebuilt on empty disks. damagedCache spoils the former members' records of the present nodes.
	emptyCatalog, damagedCache bool
	// oldCatalog has the catalog restored from disks that were saved together with the former members'.
	oldCatalog bool
	// presentUnregistered keeps the present members stopped, and so out of an empty catalog, until the cut is healed.
	presentUnregistered bool
}

func upWithShortDeadline(t *testing.T, topology devcluster.Topology) *rig.Cluster {
	return rig.UpWith(t, devcluster.Options{Topology: topology, Extra: devcluster.Extra{Flags: []string{"--request-deadline", "3s"}}})
}

// spoilNodeRecords breaks the checksums of some nodes' records in a node's cache of the catalog.
func spoilNodeRecords(c *rig.Cluster, at devcluster.Machine, nodes []string) {
	path := filepath.Join(at.Dir, "catalog-cache", "records")
	records := string(testkit.Must(os.ReadFile(path)))
	for _, node := range nodes {
		records = strings.ReplaceAll(records, " node."+node+" {", " node."+node+" ?")
	}
	c.Must(os.WriteFile(path, []byte(records), 0o600))
}

const savedSuffix = ".saved"

// saveCatalog copies the directory of each of the catalog's members.
func saveCatalog(c *rig.Cluster) {
	ctx := c.T.Context()
	c.Must(c.Stop(ctx, devcluster.Catalog))
	for _, member := range testkit.Must(c.Status(ctx)).Catalog {
		c.Must(os.CopyFS(member.Dir+savedSuffix, os.DirFS(member.Dir)))
	}
	c.Must(c.Start(ctx, devcluster.Catalog))
}

// restoreCatalog puts those copies back, while the catalog is down.
func restoreCatalog(c *rig.Cluster) {
	for _, member := range testkit.Must(c.Status(c.T.Context())).Catalog {
		c.Must(os.RemoveAll(member.Dir))
		c.Must(os.Rename(member.Dir+savedSuffix, member.Dir))
	}
}

func TestADeletedNameCanBeUsedAgainAfterTheCatalogIsRestored(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b"))
	spec := rig.Quaystall().With(rig.Spec{"f": 0})
	s := c.Deploy(spec, "--primary", "a")
	deleted := s.AwaitRedundant().Incarnation
	saveCatalog(c)
	c.Run("delete", s.Name, "--yes")
	c.Must(c.PowerOff(t.Context(), devcluster.Catalog))
	restoreCatalog(c)
	c.Must(c.Start(t.Context(), devcluster.Catalog))
	c.Eventually("the name to be free", func() error {
		_, err := c.Try("deploy", c.WriteSpec(spec), "--primary", "a")
		return err
	})
	if reported := s.AwaitRedundant(); reported.Incarnation <= deleted {
		t.Errorf("the new service is incarnation %d, which the tombstone has ended", reported.Incarnation)
	}
}

// play starts the former members together under load, and demands that they never serve, and are cleaned up.
func (how comeback) play(s *rig.Service, clients *rig.Load, former, present []string) {
	c, ctx := s.Cluster, s.Cluster.T.Context()
	clients.Writes(20)
	if how.presentUnregistered {
		faults.Together(c, c.Stop, present...)
	}
	if how.noCatalog || how.emptyCatalog || how.oldCatalog {
		c.Must(c.PowerOff(ctx, devcluster.Catalog))
	}
	if how.oldCatalog {
		restoreCatalog(c)
	}
	if how.emptyCatalog {
		for _, member := range testkit.Must(c.Status(ctx)).Catalog {
			c.Must(os.RemoveAll(member.Dir))
		}
		c.Must(c.Start(ctx, devcluster.Catalog))
	}
	for _, node := range c.Nodes() {
		if how.damagedCache && slices.Contains(former, node.Name) {
			spoilNodeRecords(c, node, present)
		}
	}
	if how.cutOff {
		for _, from := range former {
			for _, to := range present {
				c.Must(c.Cut(ctx, from, to, false))
			}
		}
	}
	starting := former
	if how.oldCatalog {
		starting = append(slices.Clone(former), devcluster.Catalog)
	}
	faults.Together(c, c.Start, starting...)
	if how.cutOff {
		there := &rig.Service{Cluster: c.At(former[0]), Name: s.Name}
		there.Await("the former members to say why they wait", func(reported status.Service) bool {
			if reported.Primary.Node != "" {
				c.T.Fatalf("the former members have a primary: %+v", reported)
			}
			return strings.Contains(reported.Problem, "has not moved") && !how.oldCatalog || strings.Contains(reported.Problem, "changed its members")
		})
		s.Expect("503 unavailable", former[0], "GET /stalls/1", "")
		c.Must(c.Heal(ctx))
	}
	if how.presentUnregistered {
		faults.Together(c, c.Start, present...)
	}
	if how.damagedCache && how.noCatalog { // only the catalog can tell them where the present members are
		c.Must(c.Start(ctx, devcluster.Catalog))
	}
	faults.AwaitCleanup(s, former...)
	clients.Writes(50)
	clients.Check(check.Options{})
	for _, member := range s.AwaitRedundant().Members {
		if !slices.Contains(present, string(member.Node)) {
			c.T.Errorf("%s is a member again", member.Node)
		}
	}
	s.Verify()
}

// The service leaves a, b and c for d, e and f, across an ocean. Then the former members start together:
// one on an old disk, one on an empty one, and one on the disk that it had when it lost power.
func TestFormerMembersDoNotReviveTheGroup(t *testing.T) {
	t.Parallel()
	for _, how := range []comeback{
		{name: "with nothing else wrong"},
		{name: "cut off", cutOff: true},
		{name: "with proofs and no catalog", cleanStop: true, noCatalog: true},
		{name: "with proofs and no catalog, cut off", cleanStop: true, noCatalog: true, cutOff: true},
	} {
		t.Run(how.name, func(t *testing.T) {
			t.Parallel()
			topology := rig.Sites(250*time.Millisecond, "a", "b", "c", "d", "e", "f")
			rtt := topology.RTTMillis
			rtt["a"]["b"], rtt["a"]["c"], rtt["b"]["c"], rtt["d"]["e"], rtt["d"]["f"], rtt["e"]["f"] = 5, 9, 9, 5, 9, 9
			c := upWithShortDeadline(t, topology)
			s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual"}), "--primary", "a")
			former, present := []string{"c-1", "b-1", "a-1"}, []string{"d-1", "e-1", "f-1"}
			clients := s.Load(load.Config{Rate: 100, MaxInFlight: maxInFlight})
			s.Await("members at a, b and c", func(reported status.Service) bool {
				return len(reported.Members) == 3 && reported.Member("b-1").Voter && reported.Member("c-1").Voter && reported.Redundant
			})

			saved := []string{"a-1"}
			if how.cleanStop {
				saved = former
				faults.Together(c, c.Stop, former...)
				faults.Together(c, c.PowerOff, former...) // which puts their claims on their disks
			}
			faults.Together(c, c.SaveDisk, saved...)
			if how.cleanStop {
				faults.Together(c, c.Start, former...)
				s.AwaitRedundant()
			} else {
				faults.Together(c, c.PowerOff, "c-1")
			}
			faults.Abandon(s, former...)
			for _, node := range former {
				c.Run("node", "drain", "--undo", node)
			}
			faults.Together(c, c.RestoreDisk, saved...)
			if !how.cleanStop {
				faults.Together(c, c.Wipe, "b-1")
			}
			how.play(s, clients, former, present)
		})
	}
}

// With f = 0, one former member on an old disk would be a whole group.
func TestAFormerLoneMemberDoesNotReviveTheGroup(t *testing.T) {
	t.Parallel()
	for _, how := range []comeback{
		{name: "with nothing else wrong"},
		{name: "cut off", cutOff: true},
		{name: "with no catalog", noCatalog: true},
		{name: "with no catalog, cut off", noCatalog: true, cutOff: true},
		{name: "with an empty catalog, cut off", emptyCatalog: true, cutOff: true},
		{name: "with an old catalog, cut off", oldCatalog: true, cutOff: true},
		{name: "with a damaged cache and no catalog, cut off", damagedCache: true, noCatalog: true, cutOff: true},
		{name: "with a damaged cache and an empty catalog, cut off", damagedCache: true, emptyCatalog: true, presentUnregistered: true, cutOff: true},
	} {
		t.Run(how.name, func(t *testing.T) {
			t.Parallel()
			c := upWithShortDeadline(t, rig.Sites(250*time.Millisecond, "a", "b"))
			s := c.Deploy(rig.Quaystall().With(rig.Spec{"f": 0, "placement": "manual"}), "--primary", "a")
			clients := s.Load(load.Config{Rate: 100, MaxInFlight: maxInFlight})
			faults.Together(c, c.SaveDisk, "a-1")
			if how.oldCatalog {
				saveCatalog(c)
			}
			c.Run("move", s.Name, "--primary", "b")
			c.Run("copy", "remove", s.Name, "--site", "a")
			faults.Abandon(s)
			faults.Together(c, c.RestoreDisk, "a-1")
			how.play(s, clients, []string{"a-1"}, []string{"b-1"})
		})
	}
}

// The former member is restored together with the catalog and most nodes while the present one is down, so nothing can tell it of the move.
// Both groups acknowledge writes, and nothing can tell which is the real one.
func TestTwoGroupsBothStopUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	c, ctx := upWithShortDeadline(t, rig.Sites(10*time.Millisecond, "a", "b", "c")), t.Context()
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"f": 0, "placement": "manual"}), "--primary", "a")
	faults.Together(c, c.SaveDisk, "a-1", "c-1")
	saveCatalog(c)
	c.Run("move", s.Name, "--primary", "b")
	c.Run("copy", "remove", s.Name, "--site", "a")
	book(s, "b-1", 1, "present")
	faults.Together(c, c.PowerOff, "b-1", devcluster.Catalog)
	restoreCatalog(c)
	faults.Together(c, c.RestoreDisk, "a-1", "c-1")
	faults.Together(c, c.Start, "a-1", "c-1", devcluster.Catalog)
	s.Await("a second group", func(reported status.Service) bool { return reported.Primary.Node == "a-1" })
	for i := range 50 {
		book(s, "a-1", 2, fmt.Sprint(i))
	}

	c.Must(c.Start(ctx, "b-1"))
	for _, node := range []string{"a-1", "b-1", "c-1"} {
		there := &rig.Service{Cluster: c.At(node), Name: s.Name}
		there.Await("both groups to stop, and to say what they have", func(reported status.Service) bool {
			return reported.Primary.Node == "" && strings.Contains(reported.Problem, "a-1 has version") && strings.Contains(reported.Problem, "b-1 has version")
		})
		s.Expect("503 unavailable", node, "GET /stalls/1", "")
	}
	expectFailure(c, []string{"recover", s.Name, "--yes"}, "two histories", "--from")
	c.Run("recover", s.Name, "--from", "b-1", "--yes")
	for _, node := range []string{"a-1", "b-1"} {
		there := &rig.Service{Cluster: c.At(node), Name: s.Name}
		there.Await("the present primary, and word of the second group", func(reported status.Service) bool {
			return reported.Primary.Node == "b-1" && strings.Contains(strings.Join(reported.Warnings, " "), "a-1 keeps")
		})
		if present, second := countBookings(s, node, 1), countBookings(s, node, 2); present != 1 || second != 0 {
			t.Errorf("%s shows %d of the present group's bookings, and %d of the second's", node, present, second)
		}
	}
	copies := filepath.Join(testkit.Must(c.Status(ctx)).Node("a-1").Dir, "set-aside", "*", "*")
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	c.Run("salvage", testkit.Must(filepath.Glob(copies))[0], salvaged)
	again := c.Deploy(rig.Quaystall().With(rig.Spec{"name": "again", "f": 0}), "--import", salvaged)
	if kept := countBookings(again, "a-1", 2); kept != 50 || !hasEvent(s, "set-aside") {
		t.Errorf("want an event, and a copy with all 50 bookings; it has %d", kept)
	}
	c.Run("delete", s.Name, "--yes")
	testkit.Await(t, "the deletion erases that copy too", func() bool { return len(testkit.Must(filepath.Glob(copies))) == 0 })
}

// These are the steps of "Restoring machines from snapshots" in docs/disasters.md.
func TestMachinesAreRestoredAsTheGuideSays(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c", "d"))
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual", "sites": []string{"a", "b", "c"}}), "--primary", "a")
	members := []string{"a-1", "b-1", "c-1"}
	expectBookings := func(want int) {
		t.Helper()
		s.AwaitRedundant()
		if got := countBookings(s, "d-1", 1); got != want {
			t.Fatalf("there are %d bookings, want %d", got, want)
		}
	}
	snapshot := func() {
		faults.Together(c, c.PowerOff, members...)
		faults.Together(c, c.SaveDisk, members...)
		faults.Together(c, c.Start, members...)
		s.AwaitRedundant()
	}
	restore := func(nodes ...string) {
		faults.Together(c, c.RestoreDisk, nodes...)
		faults.Together(c, c.Start, nodes...)
	}

	t.Log("one node")
	book(s, "a-1", 1, "first")
	saveCatalog(c)
	snapshot()
	book(s, "a-1", 1, "second")
	restore("a-1")
	expectBookings(2)

	t.Log("the whole cluster")
	faults.Together(c, c.Wipe, "d-1")
	faults.Together(c, c.PowerOff, append(slices.Clone(members), devcluster.Catalog)...)
	restoreCatalog(c)
	faults.Together(c, c.RestoreDisk, members...)
	faults.Together(c, c.Start, append(slices.Clone(members), "d-1", devcluster.Catalog)...)
	expectBookings(1)

	t.Log("all of a service's members, and not the catalog")
	snapshot()
	book(s, "a-1", 1, "third")
	c.Run("move", s.Name, "--primary", "b") // which the catalog records
	restore(members...)
	s.Await("the members to wait", func(reported status.Service) bool { return strings.Contains(reported.Problem, "changed its members") })
	c.Eventually("a recovery", func() error { _, err := c.Try("recover", s.Name, "--yes"); return err })
	expectBookings(1)
}

// The guide's restore of a whole cluster, with a machine that cannot be reached to be emptied. It returns later, and knows of the abandoned future.
func TestAMachineThatIsLeftOutOfARestoreIsRevokedAsTheGuideSays(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c", "d")), t.Context()
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual", "sites": []string{"a", "b", "c"}}), "--primary", "a")
	members := []string{"a-1", "b-1", "c-1"}
	book(s, "a-1", 1, "kept")
	saveCatalog(c)
	faults.Together(c, c.PowerOff, members...)
	faults.Together(c, c.SaveDisk, members...)
	faults.Together(c, c.Start, members...)
	s.AwaitRedundant()
	book(s, "a-1", 1, "given up")
	c.Must(c.Stop(ctx, "d-1"))

	faults.Together(c, c.PowerOff, append(slices.Clone(members), devcluster.Catalog)...)
	restoreCatalog(c)
	faults.Together(c, c.RestoreDisk, members...)
	faults.Together(c, c.Start, append(slices.Clone(members), devcluster.Catalog)...)
	c.Eventually("the revocation", func() error { _, err := c.Try("node", "revoke", "d-1", "--yes"); return err })
	_ = c.Start(ctx, "d-1") // it may refuse to
	book(s, "a-1", 1, "afterwards")
	if got := countBookings(s, "c-1", 1); got != 2 {
		t.Errorf("there are %d bookings, want 2", got)
	}
}

// Making sure that it has not moved must not keep a group from coming back by itself. Without the catalog,
// or without most nodes, it cannot tell itself from former members. It then says what it is waiting for.
func TestAWholeGroupRestartsWithTheCatalogAndMostNodes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		gone           []string
		waitsFor, says string
		emptyCatalog   bool
	}{
		"without the catalog":                  {gone: []string{devcluster.Catalog}, waitsFor: devcluster.Catalog, says: "waiting for the catalog"},
		"with an empty catalog and most nodes": {gone: []string{devcluster.Catalog, "d-1", "e-1"}, waitsFor: devcluster.Catalog, says: "waiting for the catalog", emptyCatalog: true},
		"with most nodes":                      {gone: []string{"d-1", "e-1"}},
		"with half of the nodes":               {gone: []string{"d-1", "e-1", "f-1"}, waitsFor: "d-1", says: "3 of 6 have answered, and not d-1, e-1, f-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c", "d", "e", "f"))
			s := c.Deploy(rig.Quaystall().With(rig.Spec{"sites": []string{"a", "b", "c"}}), "--primary", "a")
			members := []string{"a-1", "b-1", "c-1"}
			clients := s.Load(load.Config{Rate: 100, MaxInFlight: maxInFlight, Gateways: c.Gateways()[:3]})
			for _, halt := range []func(context.Context, string) error{c.Stop, c.PowerOff} {
				faults.Together(c, c.PowerOff, test.gone...)
				for _, member := range testkit.Must(c.Status(t.Context())).Catalog {
					if test.emptyCatalog {
						c.Must(os.RemoveAll(member.Dir))
					}
				}
				clients.Writes(20)
				faults.Together(c, halt, members...)
				faults.Together(c, c.Start, members...)
				if test.waitsFor != "" {
					s.Await("the group to say why it waits", func(reported status.Service) bool { return strings.Contains(reported.Problem, test.says) })
					faults.Together(c, c.Start, test.waitsFor)
				}
				s.AwaitRedundant()
			}
			clients.Writes(50)
			clients.Check(check.Options{})
			s.Verify()
		})
	}
}

// One of three sites is down. Another node is restarted cleanly, and cannot reach the third for its first seconds.
func TestACleanRestartOutlastsAShortOutageWhileOneSiteIsDown(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]time.Duration{"with an outage": 4 * time.Second, "control": 0} {
		t.Run(name, func(t *testing.T) {
			c, ctx := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c")), t.Context()
			s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual"}), "--primary", "a")
			s.AwaitRedundant()
			c.Must(c.PowerOff(ctx, "c-1"))
			book(s, "a-1", 1, "saved")
			c.Must(c.Stop(ctx, "b-1"))
			if outage > 0 {
				c.Must(c.Cut(ctx, "a-1", "b-1", false))
			}
			c.Must(c.Start(ctx, "b-1"))
			time.Sleep(outage)
			c.Must(c.Heal(ctx))
			if reported, ok := showsSoon(s, "a-1", 30*time.Second, func(reported status.Service) bool { return reported.Primary.Node != "" }); !ok {
				t.Errorf("one member has failed, and there is no primary: %s", reported.Problem)
			}
		})
	}
}

// The service leaves a, b and c for d, e and f. The first three are restored from disks that were saved before the others
// joined, while the catalog is down, and are killed a few times. No disk of the catalog or of the present group is touched.
func TestRestoredMachinesDoNotTakeTheServiceFromThePresentGroup(t *testing.T) {
	t.Parallel()
	topology := rig.Sites(30*time.Millisecond, "a", "b", "c", "d", "e", "f")
	rtt := topology.RTTMillis
	rtt["a"]["b"], rtt["a"]["c"], rtt["b"]["c"], rtt["d"]["e"], rtt["d"]["f"], rtt["e"]["f"] = 5, 9, 9, 5, 9, 9
	c, ctx := rig.Up(t, topology), t.Context()
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual"}), "--primary", "a")
	former, present := []string{"c-1", "b-1", "a-1"}, []string{"d-1", "e-1", "f-1"}
	s.Await("members at a, b and c", func(reported status.Service) bool {
		return len(reported.Members) == 3 && reported.Member("b-1").Voter && reported.Member("c-1").Voter && reported.Redundant
	})
	faults.Together(c, c.SaveDisk, former...)
	faults.Abandon(s, former...)
	for _, node := range former {
		c.Run("node", "drain", "--undo", node)
	}
	book(s, "d-1", 1, "saved")

	faults.Together(c, c.RestoreDisk, former...)
	for _, node := range c.Nodes() {
		if slices.Contains(former, node.Name) {
			forgetNodes(c, node, present)
			for _, other := range present {
				c.Must(c.Cut(ctx, node.Name, other, false))
			}
		}
	}
	c.Must(c.Stop(ctx, devcluster.Catalog))
	faults.Together(c, c.Start, former...)
	redundant := func(reported status.Service) bool { return reported.Redundant && reported.Problem == "" }
	for i := range 10 {
		if _, formed := showsSoon(s, former[i%3], 20*time.Second, redundant); !formed {
			break
		}
		c.Must(c.Kill(ctx, former[i%3]))
		c.Must(c.Start(ctx, former[i%3]))
		time.Sleep(time.Second)
	}

	c.Must(c.Heal(ctx))
	c.Must(c.Start(ctx, devcluster.Catalog))
	time.Sleep(15 * time.Second)
	reported, _ := showsSoon(s, "d-1", 20*time.Second, redundant)
	if bookings := countBookings(s, "d-1", 1); bookings != 1 {
		t.Errorf("an acknowledged write is lost: there are %d bookings, and the primary is %s", bookings, reported.Primary.Node)
	}
}

// forgetNodes makes a node's cache of the catalog what it would be if it had been saved before some nodes joined.
func forgetNodes(c *rig.Cluster, at devcluster.Machine, later []string) {
	path := filepath.Join(at.Dir, "catalog-cache", "records")
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(string(testkit.Must(os.ReadFile(path))))), func(line string) bool {
		return slices.ContainsFunc(later, func(node string) bool { return strings.Contains(line, " node."+node+" ") })
	})
	c.Must(os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
}

// showsSoon reports whether a node shows the service as wanted within a time.
func showsSoon(s *rig.Service, node string, patience time.Duration, wanted func(status.Service) bool) (reported status.Service, ok bool) {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		reported = status.Service{}
		_ = s.Cluster.At(node).TryJSON(&reported, "status", s.Name) // it fails while the service has a problem
		if wanted(reported) {
			return reported, true
		}
	}
	return reported, false
}
