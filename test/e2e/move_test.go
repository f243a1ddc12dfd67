package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// checkUndisturbed is for a run without faults, in which no ordinary request may
// be refused, lost or left in doubt, even once.
func checkUndisturbed(c *rig.Cluster, clients *rig.Load) {
	c.T.Helper()
	c.T.Log(clients.Check(check.Options{}).Summary)
	record, err := load.ReadFile(clients.Path)
	c.Must(err)
	for _, a := range record.Attempts {
		if a.Traits.Has(load.Timed) && !a.FromApp() {
			c.T.Fatalf("a request failed: %+v", a)
		}
	}
}

// lastEvent returns the message of a service's last event of that kind, or nothing.
func lastEvent(service *rig.Service, kind string) string {
	var last event.Event
	for _, e := range service.Cluster.Events(service.Name) {
		if e.Kind == kind {
			last = e
		}
	}
	return last.Message
}

func awaitNoSpares(c *rig.Cluster, node string) {
	status, err := c.Status(c.T.Context())
	c.Must(err)
	c.Eventually("dropped copies to be erased", func() error {
		left, err := filepath.Glob(filepath.Join(status.Node(node).Dir, "s*", "quaystall*", "*"))
		if err == nil && len(left) > 0 {
			err = fmt.Errorf("%v is still there", left)
		}
		return err
	})
}

func TestHandoversInARowFailNoRequest(t *testing.T) {
	t.Parallel()
	handovers := 6
	if *allMoves {
		handovers = 100
	}
	c := rig.Up(t, twoContinents())
	service := c.Deploy(rig.Quaystall().With(rig.Spec{"readers": "live"}), "--primary", "paris")
	clients := service.Load(load.Config{Rate: 500})
	for i := range handovers {
		site := []string{"tokyo", "london", "paris"}[i%3]
		clients.Writes(20)
		var status status.Service
		c.Must(c.TryJSON(&status, "move", service.Name, "--primary", site))
		if string(status.Primary.Site) != site {
			t.Fatalf("after move %d, to %s: %+v", i, site, status)
		}
	}
	clients.Writes(20)
	checkUndisturbed(c, clients)
	service.Verify()
}

func TestAnInterruptedMoveGoesOnAndAReturningCopyIsReused(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, twoContinents())
	service := deployAtParis(c, rig.Quaystall().With(rig.Spec{"consistency": "session"}))
	clients := service.Load(load.Config{Rate: 300})

	interrupt := inBackground(c, "move", service.Name, "--primary", "tokyo")
	awaitCopying(c, "london", "tokyo")
	interrupt()
	service.Await("a primary at tokyo, with a witness beside it", func(s status.Service) bool {
		return planOver(s) && s.Primary.Site == "tokyo" && memberAt(s, "seoul-1").Voter && memberAt(s, "milan-1").Node == ""
	})

	c.Run("copy", "remove", service.Name, "--site", "london")
	clients.Writes(100)
	c.Run("copy", "add", service.Name, "--site", "london")
	var received, reused int64
	_, figures, _ := strings.Cut(lastEvent(service, "copied"), ": ")
	if _, err := fmt.Sscanf(figures, "%d bytes received, %d reused", &received, &reused); err != nil || reused < ballastBytes || received > ballastBytes/2 {
		t.Errorf("the copy that returned says %q (%v)", figures, err)
	}
	checkUndisturbed(c, clients)
	service.Verify()

	c.Run("copy", "remove", service.Name, "--site", "london")
	c.Run("delete", service.Name, "--yes")
	awaitNoSpares(c, "london-1")
}

func TestAMoveThatCannotWorkIsRefusedOrAbandoned(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, twoContinents())
	service := deployAtParis(c, rig.Quaystall().With(rig.Spec{"copies": 3, "sites": []string{"paris", "london", "milan", "tokyo"}}))
	clients := service.Load(load.Config{Rate: 300})
	refused := func(reason string, args ...string) {
		t.Helper()
		if _, err := c.Try(append(args, service.Name)...); err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("%v: got %v, want a refusal that says %q", args, err, reason)
		}
	}

	copies := lastEvent(service, "copy-started")
	c.Must(c.FillDisk(t.Context(), "tokyo-1", 170<<20))
	refused("free disk", "move", "--primary", "tokyo")
	c.Must(c.FreeDisk(t.Context(), "tokyo-1"))
	refused("confines it", "move", "--primary", "seoul")
	refused("no site named", "move", "--primary", "atlantis")
	refused("move it first", "copy", "remove", "--site", "paris")
	refused("add one first", "copy", "remove", "--site", "london")
	if now := lastEvent(service, "copy-started"); now != copies {
		t.Errorf("a request that was refused %s", now)
	}

	// The witness's disk fills while it is getting a copy, and it must go on voting.
	inBackground(c, "move", service.Name, "--primary", "milan")
	awaitCopying(c, "london", "milan")
	c.Must(c.FillDisk(t.Context(), "milan-1", 120<<20))
	reported := service.Await("the move to be abandoned", planOver)
	if milan := memberAt(reported, "milan-1"); reported.Primary.Site != "paris" || milan.Role != status.RoleWitness || !milan.Voter {
		t.Errorf("the group is left as %+v", reported)
	}
	if why := lastEvent(service, "plan-abandoned"); !strings.Contains(why, "no room") {
		t.Errorf("the reason given is %q", why)
	}
	c.Must(c.FreeDisk(t.Context(), "milan-1"))

	c.Run("copy", "add", service.Name, "--site", "milan")
	refused("copies: 3", "move", "--primary", "tokyo")
	checkUndisturbed(c, clients)
	service.Verify()
}

func TestALostStandbyIsReplacedByAWitnessAndThenByACopy(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, twoContinents())
	service := c.Deploy(rig.Quaystall(), "--primary", "paris")
	clients := service.Load(load.Config{Rate: 100})
	c.Must(c.PowerOff(t.Context(), "london-1"))

	count := func(s status.Service, role status.Role) int {
		return len(slices.DeleteFunc(slices.Clone(s.Members), func(m status.MemberStatus) bool { return m.Role != role || !m.Voter || !m.Up }))
	}
	service.Await("a second witness", func(s status.Service) bool { return count(s, status.RoleWitness) == 2 })
	service.Await("a new standby", func(s status.Service) bool { return s.Redundant && count(s, status.RoleBackup) == 1 })
	c.Must(c.PowerOff(t.Context(), "paris-1"))
	clients.Writes(50)
	t.Log(clients.Check(check.Options{}).Summary)
}

func TestThePrimarysNodeIsStoppedAndThenDrained(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "paris", "london", "milan", "oslo"))
	service := deployAtParis(c, rig.Quaystall())
	var elsewhere []load.Gateway
	for _, node := range c.Nodes()[1:] {
		elsewhere = append(elsewhere, load.Gateway{Site: node.Site, URL: node.Gateway})
	}
	clients := service.Load(load.Config{Rate: 300, Gateways: elsewhere})
	clients.Writes(50)

	awaitOffer := watchLog(c, "paris-1", "hands over to")
	c.Must(c.Stop(t.Context(), "paris-1"))
	awaitOffer()
	c.Must(c.Start(t.Context(), "paris-1"))
	service.AwaitRedundant()
	c.Run("move", service.Name, "--primary", "paris")

	c.Run("node", "drain", "paris-1")
	if status := service.AwaitRedundant(); memberAt(status, "paris-1").Node != "" {
		t.Errorf("after the drain: %+v", status)
	}
	awaitNoSpares(c, "paris-1")
	c.Must(c.Stop(t.Context(), "paris-1"))
	clients.Writes(50)
	checkUndisturbed(c, clients)
	service.Verify()
}

func TestACopyLeavesASourceThatBecomesThePrimary(t *testing.T) {
	t.Parallel()
	topology := twoContinents()
	topology.LinkMbit = 10 // so that a failover takes a small part of the copy's time
	c := rig.Up(t, topology)
	service := c.Deploy(rig.Quaystall(), "--import", faults.ColdState(t, ballastBytes/2), "--primary", "paris")
	service.AwaitRedundant()
	before := c.Sample().Link("london", "tokyo").Bytes
	inBackground(c, "copy", "add", service.Name, "--site", "tokyo")
	c.Eventually("the copy has begun", func() error {
		if got := c.Sample().Link("london", "tokyo").Bytes - before; got < 1<<20 {
			return fmt.Errorf("london has sent %d bytes", got)
		}
		return nil
	})
	elected := watchLog(c, "london-1", "event=elected")
	c.Must(c.Pause(t.Context(), "paris-1"))
	elected()
	c.Must(c.Resume(t.Context(), "paris-1"))

	service.Await("a copy at tokyo", func(s status.Service) bool { return memberAt(s, "tokyo-1").Role == status.RoleBackup })
	if copied := lastEvent(service, "copied"); !strings.Contains(copied, "from paris-1") {
		t.Errorf("the copy ended with %q", copied)
	}
	service.Verify()
}
