package telemetry_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/opencontainers/cgroups"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The limit is on the group above the node's own, as that of a slice or a container is.
func TestANodeDeclinesMembersNearTheMemoryLimitOfItsControlGroup(t *testing.T) {
	const limitBytes, confined = 320 << 20, "CONFINED"
	if os.Getenv(confined) != "" {
		_, _ = io.ReadAll(os.Stdin) // until it has been put in its group
		if reached := new(telemetry.Limits).Reached(); reached != "" {
			t.Fatalf("before it has used any memory, %s", reached)
		}
		testkit.Must(syscall.Mmap(-1, 0, limitBytes-100<<20, syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_POPULATE))
		if reached := new(telemetry.Limits).Reached(); !strings.Contains(reached, "memory") {
			t.Errorf("with under 100 MiB left it says %q", reached)
		}
		return
	}
	testkit.Must(cgroup.Vacate())
	above := testkit.Must(cgroup.Beneath(fmt.Sprint("limits-test-", os.Getpid())))
	t.Cleanup(func() { testkit.Check(t, above.Destroy(10*time.Second)) })
	node := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	var output strings.Builder
	node.Env, node.Stdout = append(os.Environ(), confined+"=1"), &output
	begin := testkit.Must(node.StdinPipe())
	testkit.Check(t, node.Start())
	testkit.Check(t, above.Child("node").Add(node.Process.Pid))
	testkit.Check(t, above.Limit(cgroups.Resources{Memory: limitBytes}))
	if _ = begin.Close(); node.Wait() != nil {
		t.Error(output.String())
	}
}
