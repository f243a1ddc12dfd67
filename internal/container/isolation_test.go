package container

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fscommon"
	"golang.org/x/sys/unix"
)

func ownerOf(t *testing.T, path string) string {
	t.Helper()
	var stat syscall.Stat_t
	check(t, syscall.Stat(path, &stat))
	return fmt.Sprintf("%d:%d", stat.Uid, stat.Gid)
}

func TestEachContainersRootIsAnotherNobodyOnTheHost(t *testing.T) {
	rt := newRuntime(t, t.TempDir())
	owners := map[string]bool{"0:0": true}
	for range 3 {
		c, err := rt.Start(probe("wait", ""))
		check(t, err)
		pids, err := c.cgroup.Pids()
		check(t, err)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pids[0]))
		check(t, err)
		_, ids, _ := strings.Cut(string(status), "Uid:")
		owner := strings.Fields(ids)[0] + ":" + strings.Fields(ids)[6]
		if owners[owner] {
			t.Errorf("%s is in use: %v", owner, owners)
		}
		owners[owner] = true
	}
}

func TestTheStateHoldsTheAppsOwnIDs(t *testing.T) {
	for _, account := range []int{0, 33, 65534, 1_000_650_000} {
		state := t.TempDir()
		check(t, os.Chown(state, account, account))
		config := probe("write", "/data/file", "write", "/data/logs/file", "owner", "/data/file", "owner", "/data/logs/file", "owner", "/probe")
		config.StateSource, config.State, config.Scratch = state, wholeAtData, []string{"/data/logs"}
		config.Image.User.UID, config.Image.User.GID = account, account
		want := fmt.Sprintf("%d:%[1]d", account)
		wantOutput(t, config, want+" "+want+" 0:0")
		if got := ownerOf(t, filepath.Join(state, "file")); got != want {
			t.Errorf("a file of %s is stored as %s's", want, got)
		}
	}
}

func TestAMachineWithoutUserNamespacesStillRunsApps(t *testing.T) {
	rt := newRuntime(t, t.TempDir())
	rt.namespaced = false
	config := probe("write", "/data/file", "write", "/tmp/file")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	c, err := rt.Start(config)
	check(t, err)
	<-c.Done()
	if written, err := c.Written(func(string) bool { return false }); err != nil || written["/tmp/file"].Size == 0 || ownerOf(t, filepath.Join(config.StateSource, "file")) != "0:0" {
		t.Errorf("it wrote %v, %v, and ended with %v", written, err, c.Err())
	}
}

func TestLimitsOnDiskTellTheApp(t *testing.T) {
	for _, path := range []string{"/file", "/tmp/file", "/data/logs/file"} {
		config := probe("fill", path)
		config.StateSource, config.State, config.Scratch = t.TempDir(), wholeAtData, []string{"/data/logs"}
		config.Resources = Resources{MemoryBytes: 256 << 20, ScratchBytes: 64 << 20}
		wantOutput(t, config, unix.ENOSPC.Error())
	}
}

func TestAnAppsSocketsHoldNoMoreThanItsMemory(t *testing.T) {
	const memoryBytes = 64 << 20
	for _, sidecars := range [][]Sidecar{nil, {sidecar("idle", 0, "wait", "")}} {
		config := probe("clog", "64")
		config.Resources.MemoryBytes, config.Sidecars = memoryBytes, sidecars
		output, _ := run(t, config) // On cgroup v2 the app may be killed.
		// The kernel lets each socket have a little beyond the limit.
		if held, err := strconv.Atoi(output[strings.LastIndex(output, " ")+1:]); err != nil || held > 2*memoryBytes {
			t.Errorf("with %d sidecars its sockets took %d MiB: %v", len(sidecars), held>>20, err)
		}
	}
}

func TestLimitsHaveSafeDefaults(t *testing.T) {
	c := start(t, probe("wait", ""))
	for file, want := range map[string]uint64{"pids.max": defaultProcesses, "memory.limit_in_bytes": uint64(MachineBytes() / 2)} {
		controller, _, _ := strings.Cut(file, ".")
		dir := c.cgroup.Dir(controller)
		if cgroups.IsCgroup2UnifiedMode() {
			file = strings.Replace(file, "limit_in_bytes", "max", 1)
		}
		// Memory is rounded down to whole pages.
		if got, err := fscommon.GetCgroupParamUint(dir, file); err != nil || got > want || got < want-want/1000 {
			t.Errorf("%s is %d, not %d: %v", file, got, want, err)
		}
	}
	config := probe("read", "/proc/self/limits")
	config.Resources.Files = 100
	if got, _ := run(t, config); !strings.Contains(got, "open files 100 100") || !strings.Contains(got, "core file size 0 0") {
		t.Fatalf("the limits are %s", got)
	}
}

func TestLimitsOnCPUThrottle(t *testing.T) {
	config := probe("burn", "200")
	config.Resources.CPUs = 0.1
	c := start(t, config)
	<-c.Done()
	if times, err := fscommon.GetValueByKey(c.cgroup.Dir("cpu"), "cpu.stat", "nr_throttled"); err != nil || times == 0 {
		t.Errorf("it was throttled %d times: %v", times, err)
	}
}

func TestAPreferredContainerOutweighsTheOthers(t *testing.T) {
	weightOf := func(preferred bool) uint64 {
		config := probe("burn", "1")
		config.Resources.Preferred = preferred
		dir := start(t, config).cgroup.Dir("cpu")
		if weight, err := fscommon.GetCgroupParamUint(dir, "cpu.weight"); err == nil {
			return weight
		}
		weight, _ := fscommon.GetCgroupParamUint(dir, "cpu.shares")
		return weight
	}
	if preferred, other := weightOf(true), weightOf(false); preferred <= 2*other {
		t.Errorf("the weights are %d and %d", preferred, other)
	}
}
