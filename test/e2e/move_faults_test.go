package e2e_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var allMoves = flag.Bool("all-moves", false, "try every fault in every phase of a move, and 100 handovers in a row")

// ballastBytes take about two seconds over a link of twoContinents.
const ballastBytes = 24 << 20

// twoContinents has three sites in Europe and two in Asia. A service that is
// deployed at paris gets its backup at london and its witness at milan.
func twoContinents() devcluster.Topology {
	topology := rig.Sites(80*time.Millisecond, "paris", "london", "milan", "tokyo", "seoul")
	topology.RTTMillis["paris"]["london"] = 4
	topology.RTTMillis["paris"]["milan"] = 20
	topology.RTTMillis["london"]["milan"] = 20
	topology.RTTMillis["tokyo"]["seoul"] = 10
	topology.LinkMbit = 100
	return topology
}

// deployAtParis deploys a service whose state is large enough for a copy to be caught in the act.
func deployAtParis(c *rig.Cluster, spec rig.Spec) *rig.Service {
	dir, ballast := c.T.TempDir(), make([]byte, ballastBytes)
	_, _ = rand.Read(ballast) // it never fails
	c.Must(os.WriteFile(filepath.Join(dir, "ballast"), ballast, 0o644))
	return c.Deploy(spec, "--import", dir, "--primary", "paris")
}

// inBackground starts a command, which is killed when stop is called or the test ends.
func inBackground(c *rig.Cluster, args ...string) (stop func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	cmd := c.Command(ctx, args...)
	c.Must(cmd.Start())
	stop = func() { cancel(); _ = cmd.Wait() }
	c.T.Cleanup(stop)
	return stop
}

// watchLog returns a function that waits until a node has logged text, after now.
// It is quick enough to catch a phase that lasts one round trip.
func watchLog(c *rig.Cluster, node, text string) (await func()) {
	status, err := c.Status(c.T.Context())
	c.Must(err)
	path := status.Node(node).Log
	before, err := os.ReadFile(path)
	c.Must(err)
	return func() {
		c.T.Helper()
		deadline := time.Now().Add(rig.Patience)
		for tick := time.Tick(2 * time.Millisecond); time.Now().Before(deadline); <-tick {
			log, err := os.ReadFile(path)
			c.Must(err)
			if bytes.Contains(log[len(before):], []byte(text)) {
				return
			}
		}
		c.T.Fatalf("%s never logged %q", node, text)
	}
}

// awaitCopying returns when a node has received part of its copy.
func awaitCopying(c *rig.Cluster, source, target string) {
	before := c.Sample().Link(source, target).Bytes
	c.Eventually("part of a copy", func() error {
		if got := c.Sample().Link(source, target).Bytes - before; got < ballastBytes/4 {
			return fmt.Errorf("%d bytes have gone from %s to %s", got, source, target)
		}
		return nil
	})
}

func memberAt(reported status.Service, node string) status.MemberStatus {
	if i := slices.IndexFunc(reported.Members, func(m status.MemberStatus) bool { return string(m.Node) == node }); i >= 0 {
		return reported.Members[i]
	}
	return status.MemberStatus{}
}

func planOver(status status.Service) bool {
	return status.Plan == mover.Plan{} && status.Problem == ""
}

// A movePhase begins when a node logs some text.
type movePhase struct {
	name, node, text string
	// targetLeads says that the move may be complete before the fault.
	targetLeads bool
}

var movePhases = []movePhase{
	{"copying", "tokyo-1", "event=fetching", false},
	{"catching-up", "tokyo-1", "event=copied", false},
	{"changing-voters", "paris-1", "gave tokyo-1 a vote", true},
	{"draining", "paris-1", "handing over to tokyo-1", true},
	{"electing", "paris-1", "hands over to tokyo-1", true},
	{"starting", "tokyo-1", "event=primary-started", true},
}

type moveVictim struct{ name, node string }

var moveVictims = []moveVictim{
	{"source", "london-1"}, {"target", "tokyo-1"}, {"old-primary", "paris-1"},
	{"old-witness", "milan-1"}, {"new-witness", "seoul-1"},
}

type moveFault struct {
	name         string
	strike, mend func(c *devcluster.Cluster, ctx context.Context, node string) error
}

var moveFaults = []moveFault{
	{"killed", (*devcluster.Cluster).Kill, (*devcluster.Cluster).Start},
	{"paused", (*devcluster.Cluster).Pause, (*devcluster.Cluster).Resume},
	{
		"cut-off",
		func(c *devcluster.Cluster, ctx context.Context, node string) error {
			return c.Isolate(ctx, node, false)
		},
		func(c *devcluster.Cluster, ctx context.Context, _ string) error { return c.Heal(ctx) },
	},
}

// sampledMoveFaults has every phase, every victim and every fault at least once.
var sampledMoveFaults = []string{
	"copying/source/killed", "catching-up/old-witness/paused", "changing-voters/new-witness/cut-off",
	"draining/old-primary/killed", "electing/target/paused", "starting/old-primary/cut-off", "copying/target/cut-off",
}

func TestAMoveSurvivesAFault(t *testing.T) {
	t.Parallel()
	for _, phase := range movePhases {
		for _, victim := range moveVictims {
			for _, fault := range moveFaults {
				if name := phase.name + "/" + victim.name + "/" + fault.name; *allMoves || slices.Contains(sampledMoveFaults, name) {
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						moveThroughFault(t, phase, victim, fault)
					})
				}
			}
		}
	}
}

func moveThroughFault(t *testing.T, phase movePhase, victim moveVictim, fault moveFault) {
	c := rig.Up(t, twoContinents())
	service := deployAtParis(c, rig.Quaystall())
	clients := service.Load(load.Config{Rate: 400})
	clients.Writes(50)

	awaitPhase := watchLog(c, phase.node, phase.text)
	commanded := make(chan error, 1)
	go func() {
		_, err := c.Try("move", service.Name, "--primary", "tokyo")
		commanded <- err
	}()
	awaitPhase()
	if phase.name == "copying" {
		awaitCopying(c, "london", "tokyo")
	}
	clients.Notef("%s %s while %s", victim.node, fault.name, phase.name)
	c.Must(fault.strike(c.Cluster, t.Context(), victim.node))
	clients.Writes(200)
	c.Must(fault.mend(c.Cluster, t.Context(), victim.node))

	// The plan is in the log, so it is carried out whoever was lost. But a new
	// primary that fails is replaced like any other.
	mayBeUndone := phase.targetLeads && victim.name == "target"
	if err := <-commanded; err != nil && !mayBeUndone {
		t.Error(err)
	}
	service.Await("the end of the move", func(s status.Service) bool {
		return planOver(s) && memberAt(s, "tokyo-1").Role != status.RoleCopying && (s.Primary.Site == "tokyo" || mayBeUndone)
	})
	clients.Writes(50)
	t.Log(clients.Check(check.Options{}).Summary)
	service.Verify()
}
