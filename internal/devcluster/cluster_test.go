package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
)

// binary is the real program, which these tests run as a user would.
var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "devcluster")
	if err != nil {
		log.Fatal(err)
	}
	binary = filepath.Join(dir, "driftwell")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../../cmd/driftwell")
	build.Stderr = os.Stderr
	status := 1
	if build.Run() == nil {
		status = m.Run()
	}
	_ = os.RemoveAll(dir)
	os.Exit(status)
}

var check = testkit.Check

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := poll(ctx, func() error {
		if !condition() {
			return errors.New("timed out waiting until " + what)
		}
		return nil
	})
	check(t, err)
}

type testCluster struct {
	*Cluster
	t    *testing.T
	plan plan
}

func testOptions(t *testing.T, sites ...string) Options {
	options := Options{Dir: filepath.Join(t.TempDir(), strings.Repeat("long", 40)), Binary: binary, EndWithCaller: true}
	for _, name := range sites {
		options.Topology.Sites = append(options.Topology.Sites, Site{Name: name, Disk: "1GiB"})
	}
	return options
}

// up also checks, when the test ends, that Down leaves nothing behind.
func up(t *testing.T, options Options) testCluster {
	cluster, err := Up(t.Context(), options)
	check(t, err)
	c := testCluster{Cluster: cluster, t: t}
	t.Cleanup(func() {
		check(t, c.Down())
		c.wantNothingLeft()
	})
	c.plan, err = c.dir.loadPlan()
	check(t, err)
	return c
}

func (c testCluster) wantNothingLeft() {
	for _, pattern := range []string{"/proc/[0-9]*/cmdline", "/proc/[0-9]*/mounts", "/sys/block/loop*/loop/backing_file"} {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			if text, _ := os.ReadFile(path); bytes.Contains(text, []byte(c.dir)) {
				c.t.Errorf("%s still names the cluster", path)
			}
		}
	}
	for _, path := range c.plan.Cgroup.Child("") {
		if _, err := os.Stat(path); err == nil {
			c.t.Errorf("%s is left", path)
		}
	}
	if _, err := os.Stat(c.dir.machines()); err == nil {
		c.t.Error("the machines' files are left")
	}
}

func (c testCluster) status() Status {
	status, err := c.Status(c.t.Context())
	check(c.t, err)
	return status
}

// health returns the status of a node's health check, or zero if it does not answer.
func (c testCluster) health(node string) int {
	client := http.Client{Transport: direct.Transport, Timeout: 500 * time.Millisecond}
	answer, err := client.Get(c.status().Node(node).Gateway + "/.driftwell/health")
	if err != nil {
		return 0
	}
	_ = answer.Body.Close()
	return answer.StatusCode
}

func (c testCluster) awaitHealth(node string, want int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("the health of %s is %d", node, want), func() bool { return c.health(node) == want })
}

func (c testCluster) write(node, name string, sync bool) error {
	file, err := os.Create(filepath.Join(c.status().Node(node).Dir, name))
	if err != nil {
		return err
	}
	if _, err = file.WriteString(name); err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (c testCluster) wantFiles(node string, want map[string]bool) {
	c.t.Helper()
	for name, kept := range want {
		if text, _ := os.ReadFile(filepath.Join(c.status().Node(node).Dir, name)); (string(text) == name) != kept {
			c.t.Errorf("%s of %s holds %q; it should have been kept: %t", name, node, text, kept)
		}
	}
}

func TestTheDefaultClusterComesUpReady(t *testing.T) {
	t.Parallel()
	options := testOptions(t)
	c := up(t, options)
	status := c.status()
	if len(status.Nodes) != 6 || len(status.Catalog) != 3 || len(status.Links) != 30 {
		t.Fatalf("the cluster is %+v", status)
	}
	for _, node := range status.Nodes {
		program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", node.Pid))
		if !node.Up || program != binary {
			t.Errorf("%+v runs %q", node, program)
		}
	}
	for _, link := range status.Links {
		if link.Bytes == 0 {
			t.Errorf("nothing crossed %+v", link)
		}
	}
	if output, err := exec.Command(binary, "list", "--config", c.ConfigPath()).CombinedOutput(); err != nil {
		t.Errorf("list: %v: %s", err, output)
	}
	if _, err := Up(t.Context(), options); err == nil || !c.status().Nodes[0].Up {
		t.Errorf("a second Up in the same directory gave %v", err)
	}
	if err := c.Kill(t.Context(), "atlantis"); err == nil {
		t.Error("a node that does not exist was killed")
	}
}

func TestFaultsOfProcesses(t *testing.T) {
	t.Parallel()
	c, ctx := up(t, testOptions(t, "a", "b", "c")), t.Context()
	gateway := c.status().Node("a-1").Gateway
	check(t, c.Kill(ctx, Catalog))
	for name, end := range map[string]func(context.Context, string) error{"kill": c.Kill, "stop": c.Stop, "power-off": c.PowerOff} {
		check(t, c.Pause(ctx, "a-1"))
		if c.health("a-1") != 0 {
			t.Error("a paused node answered")
		}
		check(t, c.write("a-1", name+"-synced", true))
		check(t, c.write("a-1", name+"-unsynced", false))
		check(t, end(ctx, "a-1"))
		if node := c.status().Node("a-1"); node.Up || node.Pid != 0 || c.health("a-1") != 0 {
			t.Errorf("after %s the node is %+v", name, node)
		}
		c.wantFiles("a-1", map[string]bool{name + "-synced": true, name + "-unsynced": name != "power-off"})
		check(t, c.Start(ctx, "a-1"))
		c.awaitHealth("a-1", http.StatusOK)
	}
	check(t, c.Start(ctx, Catalog))
	check(t, errors.Join(c.Pause(ctx, "b"), c.Resume(ctx, "b")))
	c.awaitHealth("b-1", http.StatusOK)
	if now := c.status().Node("a-1").Gateway; now != gateway {
		t.Errorf("the gateway moved from %s to %s", gateway, now)
	}
}

func TestNodesKnowTheirPeersAsSoonAsTheClusterIsUp(t *testing.T) {
	t.Parallel()
	c, ctx := up(t, testOptions(t, "a", "b", "c")), t.Context()
	nodes := []string{"a-1", "b-1", "c-1"}
	check(t, inParallel(append(nodes, Catalog), func(target string) error { return c.PowerOff(ctx, target) }))
	check(t, inParallel(nodes, func(node string) error { return c.Start(ctx, node) }))
	for _, node := range nodes {
		c.awaitHealth(node, http.StatusOK)
	}
}

func TestFaultsOfTheNetwork(t *testing.T) {
	t.Parallel()
	c, ctx := up(t, testOptions(t, "a", "b", "c")), t.Context()
	for _, fault := range []func() error{
		func() error { return c.Isolate(ctx, "a-1", false) },
		func() error { return c.Isolate(ctx, "a", true) },
		func() error { return errors.Join(c.Cut(ctx, "a", "b", false), c.Cut(ctx, "c", "a", true)) },
		func() error {
			return errors.Join(c.Cut(ctx, "a", "b", false), c.Slow(ctx, "a", "c", Slowness{Delay: 3 * time.Second}))
		},
	} {
		check(t, fault())
		c.awaitHealth("a-1", http.StatusServiceUnavailable)
		c.awaitHealth("b-1", http.StatusOK)
		check(t, c.Heal(ctx))
		c.awaitHealth("a-1", http.StatusOK)
	}
}

func TestFaultsOfDisks(t *testing.T) {
	t.Parallel()
	c, ctx := up(t, testOptions(t, "a", "b")), t.Context()
	check(t, errors.Join(c.write("a-1", "old", false), c.SaveDisk(ctx, "a-1"), c.write("a-1", "new", true)))
	check(t, errors.Join(c.RestoreDisk(ctx, "a-1"), c.Start(ctx, "a-1")))
	c.wantFiles("a-1", map[string]bool{"old": true, "new": false})

	check(t, errors.Join(c.Pause(ctx, "a-1"), c.FillDisk(ctx, "a-1", 0)))
	if err := c.write("a-1", "full", true); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a write to a full disk gave %v", err)
	}
	check(t, errors.Join(c.FreeDisk(ctx, "a-1"), c.Resume(ctx, "a-1"), c.write("a-1", "freed", true)))

	for _, end := range []func(context.Context, string) error{c.ThawDisk, c.Kill, c.PowerOff, c.Stop} {
		check(t, errors.Join(c.HangDisk(ctx, "a-1"), end(ctx, "a-1"), c.Start(ctx, "a-1"), c.write("a-1", "thawed", true)))
	}

	check(t, c.FailDisk(ctx, "a-1"))
	if c.write("a-1", "failed", true) == nil {
		t.Error("a failed disk synced")
	}
	check(t, errors.Join(c.Kill(ctx, "a-1"), c.Start(ctx, "a-1"), c.write("a-1", "mended", true)))
	c.wantFiles("a-1", map[string]bool{"freed": true, "failed": false})

	check(t, errors.Join(c.Wipe(ctx, "a-1"), c.Start(ctx, "a-1")))
	c.wantFiles("a-1", map[string]bool{"old": false})
	c.awaitHealth("a-1", http.StatusOK)
}

func TestContainersShareTheirNodesFate(t *testing.T) {
	t.Parallel()
	c, ctx := up(t, testOptions(t, "a")), t.Context()
	archive, err := images.Quaystall.Archive(ctx)
	check(t, err)
	spec := filepath.Join(t.TempDir(), "driftwell.yaml")
	// A restarted member would otherwise be asleep, unless it happened to have a cut to replay.
	check(t, os.WriteFile(spec, fmt.Appendf(nil, "{name: shop, image: %q, port: 8080, state: /data, f: 0, sleep: never}", archive), 0o600))
	if output, err := exec.Command(binary, "deploy", spec, "--config", c.ConfigPath()).CombinedOutput(); err != nil {
		t.Fatalf("deploy: %v: %s", err, output)
	}
	for _, end := range []func(context.Context, string) error{c.Kill, c.PowerOff} {
		check(t, c.Start(ctx, "a-1"))
		eventually(t, "the app runs", func() bool { return len(c.status().Node("a-1").ContainerPids) > 0 })
		check(t, c.Pause(ctx, "a-1"))
		pids := c.status().Node("a-1").ContainerPids
		// The freezer, and Down, reach just what is beneath the node's groups.
		groups, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pids[0]))
		check(t, err)
		for line := range strings.Lines(string(groups)) {
			if strings.Contains(line, "/driftwell-") && !strings.Contains(line, "/a-1/") {
				t.Errorf("the container has left its node's group: %s", line)
			}
		}
		check(t, end(ctx, "a-1"))
		for _, pid := range pids {
			if unix.Kill(pid, 0) == nil {
				t.Errorf("process %d has outlived its node", pid)
			}
		}
	}
}

func TestAKilledSupervisorCanBeClearedUpAfter(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "a")
	for range 2 { // first by Up, then by Down
		c := up(t, options)
		check(t, errors.Join(c.Pause(t.Context(), "a-1"), c.FailDisk(t.Context(), "a-1")))
		check(t, unix.Kill(c.status().SupervisorPid, unix.SIGKILL))
		eventually(t, "the supervisor is gone", func() bool {
			_, err := c.Status(t.Context())
			return errors.Is(err, ErrNotRunning)
		})
	}
}

func TestAFailedUpSaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "a", "b")
	options.Extra.Flags = []string{"--no-such-flag"}
	if _, err := Up(t.Context(), options); err == nil || !strings.Contains(err.Error(), "no-such-flag") {
		t.Errorf("Up gave %v", err)
	}
	testCluster{Cluster: &Cluster{layout(options.Dir)}, t: t}.wantNothingLeft()
}

// poll tries at least once, and until ctx ends. It returns the last try's error.
func poll(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !notify.Sleep(ctx, pollInterval) {
			return err
		}
	}
}
