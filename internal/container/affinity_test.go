package container

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// onOneCPUEnv marks the copy of the test program that runs as if under taskset.
const onOneCPUEnv = "ON_ONE_CPU"

func rerunOnOneCPU(t *testing.T) {
	cpus := cgroup.CPUs()
	if len(cpus) < 2 {
		t.Skip("there is no other CPU to escape to")
	}
	runtime.LockOSThread() // for good, so that the thread ends with the test
	var one unix.CPUSet
	one.Set(cpus[len(cpus)-1])
	check(t, unix.SchedSetaffinity(0, &one))
	rerun := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	rerun.Env = append(os.Environ(), onOneCPUEnv+"=1")
	output, err := rerun.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("--- PASS")) {
		t.Errorf("%v: %s", err, output)
	}
}

func TestEveryProcessKeepsToTheNodesCPUs(t *testing.T) {
	if os.Getenv(onOneCPUEnv) == "" {
		rerunOnOneCPU(t)
		return
	}
	t.Run("in a cpuset", func(t *testing.T) { expectOneCPU(t, newRuntime(t, t.TempDir())) })
	if seccomp.Enabled {
		t.Run("with no cpuset", func(t *testing.T) {
			rt := newRuntime(t, t.TempDir())
			check(t, rt.cgroup.Destroy(killTimeout))
			rt.pinsProcesses = true
			expectOneCPU(t, rt)
		})
	}
}

func expectOneCPU(t *testing.T, rt *Runtime) {
	for _, tenant := range []string{"", "acme"} {
		var app, beside, command bytes.Buffer
		db := sidecar("db", 7001, "cpus", "", "echo", ":7001")
		config := probe("cpus", "", "echo", ":8080")
		db.Output, config.Output = &beside, &app
		config.Tenant, config.Init, config.Sidecars = tenant, tenant == "", []Sidecar{db}
		c, err := rt.Start(config)
		check(t, err)
		eventually(t, "the app listens or fails", func() bool { return c.accepts(8080) || c.Err() != nil })
		check(t, execProbe(t, c, &command, "cpus", "")())
		threads, err := rt.cgroup.Threads() // with those of the reapers, and of a tenant's copiers
		check(t, err)
		for _, thread := range append(threads, os.Getpid()) {
			var set unix.CPUSet
			if unix.SchedGetaffinity(thread, &set) == nil && set.Count() != 1 {
				t.Errorf("tenant %q: thread %d may run on %d CPUs", tenant, thread, set.Count())
			}
		}
		check(t, c.Close())
		for who, said := range map[string]*bytes.Buffer{"the app": &app, "a sidecar": &beside, "a command": &command} {
			if got := strings.TrimSpace(said.String()); got != "1 1" {
				t.Errorf("tenant %q: %s had these many CPUs before and after it asked for all: %s", tenant, who, got)
			}
		}
	}
}
