package container

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fscommon"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func ownerOf(t *testing.T, path string) string {
	t.Helper()
	var stat syscall.Stat_t
	check(t, syscall.Stat(path, &stat))
	return fmt.Sprintf("%d:%d", stat.Uid, stat.Gid)
}

func TestEachContainersRootIsAnotherNobodyOnTheHost(t *testing.T) {
	needUserNamespaces(t)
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

func TestNoStateDirectoryIsMountedThroughALink(t *testing.T) {
	state, outside := t.TempDir(), t.TempDir()
	check(t, errors.Join(os.Mkdir(filepath.Join(outside, "inner"), 0o755), os.Symlink(outside, filepath.Join(state, "link"))))
	check(t, errors.Join(os.Chmod(filepath.Dir(outside), 0o755), os.Chmod(outside, 0o755)))
	for _, source := range []string{"link", "link/inner"} {
		config := of("mallory", "wait", "")
		config.StateSource, config.State = state, []Directory{{Source: source, Target: "/data"}}
		for _, namespaced := range []bool{true, false} {
			rt := newRuntime(t, t.TempDir())
			rt.namespaced = rt.namespaced && namespaced
			if _, err := rt.Start(config); err == nil || !strings.Contains(err.Error(), unix.ELOOP.Error()) {
				t.Errorf("mounting %s gave %v", source, err)
			}
		}
	}
}

func TestAnAppFollowsItsOwnLinksInItsState(t *testing.T) {
	state := t.TempDir()
	check(t, os.Mkdir(filepath.Join(state, "dir"), 0o755))
	check(t, errors.Join(os.Symlink("file", filepath.Join(state, "dir/relative")), os.Symlink("/data/file", filepath.Join(state, "dir/absolute"))))
	for _, tenant := range []string{"", "alice"} {
		config := of(tenant, "write", "/data/relative", "read", "/data/absolute", "read", "/whole/dir/relative")
		config.StateSource, config.State = state, []Directory{{Source: "dir", Target: "/data"}, {Source: ".", Target: "/whole"}}
		wantOutput(t, config, "written true written true")
	}
}

// The test makes no such pair, since nothing could end it.
func TestTwoProcessesCannotKeepEachOtherFromDying(t *testing.T) {
	const oldSetOptions = 21
	for _, request := range []int{unix.PTRACE_SEIZE, unix.PTRACE_SETOPTIONS, oldSetOptions} {
		config := probe("trace", fmt.Sprint(request, unix.PTRACE_O_TRACEEXIT|unix.PTRACE_O_TRACECLONE), "trace", fmt.Sprint(request, unix.PTRACE_O_TRACECLONE))
		wantOutput(t, config, fmt.Sprint(int(unix.EPERM), int(unix.ESRCH)))
	}
}

func TestATenantsProcessesHaveTheirLimitsAndNothingOfTheNodes(t *testing.T) {
	config := of("mallory", "read", "/proc/self/limits", "list", "/proc/self/fd")
	config.Resources.Files = 64
	for i := range 32 {
		config.StateSource, config.State = cmp.Or(config.StateSource, t.TempDir()), append(config.State, Directory{Source: ".", Target: fmt.Sprint("/data", i)})
		config.Scratch = append(config.Scratch, fmt.Sprint("/a", i), fmt.Sprint("/b", i))
	}
	app, _ := run(t, config)
	var command strings.Builder
	args := config.args()
	config.Command = probe("wait", "").args()
	_, err := testkit.Must(start(t, config).Exec(Command{Args: args, Stdout: &command, Stderr: io.Discard})).Wait(t.Context())
	check(t, err)
	for _, got := range []string{app, strings.Join(strings.Fields(command.String()), " ")} {
		for _, want := range []string{"open files 64 64", "core file size 0 0", "locked memory 65536 65536", "pending signals 4096 4096", "pipe:"} {
			if !strings.Contains(got, want) {
				t.Errorf("%q is not in %s", want, got)
			}
		}
		if strings.Contains(got, "socket:") || strings.Contains(got, "seccomp") {
			t.Errorf("it has a descriptor of the node's: %s", got)
		}
	}
}

func TestAPrivateProxyComesFromAPrivateAddressThatIsNotTheApps(t *testing.T) {
	for _, address := range []string{"127.0.0.1:80", "[::1]:80", "172.30.255.254:80"} {
		config := of("alice", "echo", address)
		config.Outbound, config.PrivateProxy = true, true
		conn := testkit.Must(newStreet(t, func(*Runtime) {}).settle(config).Dial(t.Context(), 80))
		if from := conn.LocalAddr().(*net.TCPAddr).IP; !from.IsPrivate() || from.String() == "172.30.255.254" {
			t.Errorf("%s is reached from %s", address, from)
		}
		check(t, conn.Close())
	}
}

func TestConnectionsComeFromTheNodesAddressWithAnOutboundNetwork(t *testing.T) {
	for _, address := range []string{"127.0.0.1:80", "[::1]:80", ":80"} {
		config := of("alice", "echo", address)
		config.Outbound = true
		c := newStreet(t, func(*Runtime) {}).settle(config)
		conn := testkit.Must(c.Dial(t.Context(), 80))
		if from := conn.LocalAddr().(*net.TCPAddr).IP; from.IsLoopback() {
			t.Errorf("%s is reached from %s", address, from)
		}
		check(t, conn.Close())
	}
}
