//go:build upgrade

package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// With one site down no leader can give out an ID, so each start rests on what the last program has left behind.
func TestMidUpgradeACleanStopCountsForEitherProgramWhileASiteIsDown(t *testing.T) {
	c := upOn(t, previousProgram(), 4*time.Millisecond, "london", "paris", "rome")
	service := c.Deploy(rig.Quaystall(), "--primary", "london")
	service.AwaitRedundant()
	clients := service.Load(load.Config{Rate: 50})
	clients.Writes(20)
	c.Must(c.PowerOff(t.Context(), "rome-1"))
	for _, reboots := range []bool{false, true} {
		for _, step := range []struct{ node, program string }{
			{"paris-1", newProgram()}, {"paris-1", previousProgram()}, {"paris-1", newProgram()},
			{"london-1", newProgram()}, {"paris-1", previousProgram()}, {"london-1", previousProgram()},
		} {
			runtimeDir := c.runtimeDirOf(step.node)
			c.Must(c.Stop(t.Context(), step.node))
			if reboots { // The cluster's supervisor is of the old program, which has no such step.
				prepare := exec.Command(newProgram(), "node", "prepare-reboot", "--runtime-dir", runtimeDir)
				if out, err := prepare.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
				c.Must(c.PowerOff(t.Context(), step.node))
			}
			c.install(step.program)
			c.Must(c.Start(t.Context(), step.node))
			clients.Writes(20)
		}
	}
	c.Must(c.Start(t.Context(), "rome-1"))
	service.AwaitRedundant()
	clients.Check(check.Options{})
	service.Verify()
}

// runtimeDirOf needs the node to be running.
func (c mixedCluster) runtimeDirOf(node string) string {
	environment := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/environ", machineOf(c.Cluster, node).Pid)))
	return string(regexp.MustCompile(`RUNTIME_DIRECTORY=([^\x00]+)`).FindSubmatch(environment)[1])
}
