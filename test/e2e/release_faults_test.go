package e2e_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// migrationBytes take about a second over the links of these tests, and so does an image.
const migrationBytes = 6 << 20

// A deployPhase begins when the primary logs some text, and then when so many
// more bytes have crossed the links.
type deployPhase struct {
	name, text string
	bytes      int64
}

var deployPhases = []deployPhase{
	{"staging", "", 1 << 20},
	{"rehearsing", "event=release-rehearsing", 0},
	{"switching", "event=release-switching", 0},
	{"committing", "event=release-switching", migrationBytes / 3},
	{"publishing", "event=released", 0},
}

func bytesOnLinks(c *rig.Cluster) (bytes int64) {
	for _, link := range c.Sample().Links {
		bytes += link.Bytes
	}
	return bytes
}

// watch returns a function that waits for the phase, after now.
func (p deployPhase) watch(c *rig.Cluster, primary string) (await func()) {
	awaitText := watchLog(c, primary, p.text)
	return func() {
		awaitText()
		before := bytesOnLinks(c)
		c.Eventually("the deploy to be "+p.name, func() error {
			if got := bytesOnLinks(c) - before; got < p.bytes {
				return fmt.Errorf("%d bytes have crossed the links", got)
			}
			return nil
		})
	}
}

func TestADeploySurvivesAFaultInEachPhase(t *testing.T) {
	t.Parallel()
	killed, paused, cutOff := moveFaults[0], moveFaults[1], moveFaults[2]
	for name, blow := range map[string]struct {
		fault moveFault
		at    status.Role
		// orphaned kills the command too.
		orphaned bool
	}{
		"primary killed":             {killed, status.RolePrimary, false},
		"primary cut off":            {cutOff, status.RolePrimary, false},
		"primary paused, and nobody": {paused, status.RolePrimary, true},
		"backup killed":              {killed, status.RoleBackup, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			deployThroughFaults(t, blow.fault, blow.at, blow.orphaned)
		})
	}
}

func deployThroughFaults(t *testing.T, fault moveFault, at status.Role, orphaned bool) {
	topology := threeSites()
	topology.LinkMbit = 50
	c := rig.Up(t, topology)
	s := c.Deploy(rig.Hostile("mmap").With(rig.Spec{"consistency": "session", "readers": "live"}).WithEnv(apps.EnvSchema, "first"))
	clients, judge := s.Load(load.Config{Rate: 100, MaxInFlight: maxInFlight}), s.WatchReleases()
	for i, phase := range deployPhases {
		clients.Writes(20)
		status := s.AwaitRedundant()
		var victim string
		for _, m := range status.Members {
			if m.Role == at {
				victim = string(m.Node)
			}
		}
		next := c.Rebuilt(s.Spec, phase.name).WithEnv(apps.EnvSchema, phase.name, apps.EnvMigrationTime, "300ms", apps.EnvMigrationBytes, fmt.Sprint(migrationBytes))
		awaitPhase := phase.watch(c, string(status.Primary.Node))
		ctx, kill := context.WithCancel(t.Context())
		command, commanded := c.Command(ctx, deployArgs(c, next)...), make(chan error, 1)
		go func() {
			out, err := command.CombinedOutput()
			if err != nil && ctx.Err() == nil {
				commanded <- fmt.Errorf("%w\n%s", err, out)
			}
			close(commanded)
		}()

		awaitPhase()
		clients.Notef("%s %s while %s", victim, fault.name, phase.name)
		c.Must(fault.strike(c.Cluster, t.Context(), victim))
		// Until a release is in the log, only the command knows of it.
		if orphaned && phase.name != "staging" {
			kill()
		}
		if err := <-commanded; err != nil {
			t.Fatalf("with %s %s while %s: %v", victim, fault.name, phase.name, err)
		}
		kill()
		clients.Writes(20)
		if releases := s.Releases(); len(releases) != i+2 || releases[i+1].State != release.Current {
			t.Fatalf("with %s %s while %s, the releases are %+v", victim, fault.name, phase.name, releases)
		}
		c.Must(fault.mend(c.Cluster, t.Context(), victim))
	}
	clients.Writes(50)
	t.Log(clients.Check(check.Options{}).Summary)
	s.Verify()
	expectSchema(s, deployPhases[len(deployPhases)-1].name)
	judge()
}
