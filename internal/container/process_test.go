package container

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/opencontainers/cgroups"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// roles are what a copy of the test program can be asked to be.
var roles = map[string]func() error{
	"node": playNode,
	"isolated-node": func() error {
		if err := Isolate(); err != nil {
			return err
		}
		return playNode()
	},
	"isolated-end": func() error {
		if err := Isolate(); err != nil {
			return err
		}
		if os.Args[2] == "panic" {
			panic("as asked")
		}
		Exit(2)
		return nil
	},
	"isolated-wait": func() error {
		if err := Isolate(); err != nil {
			return err
		}
		stop := make(chan os.Signal, 1)
		signal.Notify(stop, unix.SIGTERM)
		fmt.Println("ignoring hangups:", signal.Ignored(unix.SIGHUP))
		<-stop
		os.Exit(stoppedStatus)
		return nil
	},
	"on-hierarchy": onHierarchy,
}

const stoppedStatus = 7

// playNode starts a container of the operator's and one of a tenant's, says so, and waits for SIGTERM.
func playNode() error {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, unix.SIGTERM)
	rt, err := NewRuntime(os.Args[2], quiet)
	if err != nil {
		return err
	}
	rt.TrustTenants = true // a hierarchy by itself may have no controllers
	for _, tenant := range []string{"", "acme"} {
		c, err := rt.Start(of(tenant, "wait", ""))
		if err != nil {
			return err
		}
		if os.Args[3] == "frozen" {
			if err := c.cgroup.Freeze(freezeTimeout); err != nil {
				return err
			}
		}
	}
	fmt.Println("started")
	<-stop
	os.Exit(stoppedStatus)
	return nil
}

// startNode returns the node and the group that holds its container.
func startNode(t *testing.T, role, dir, state string) (*exec.Cmd, cgroup.Group) {
	rt := newRuntime(t, dir)
	group := rt.cgroup
	if role == "isolated-node" {
		var err error
		group, err = cgroup.Beneath(rt.cgroupPath)
		check(t, err)
	}
	t.Cleanup(func() {
		check(t, group.Destroy(killTimeout))
		check(t, rt.sweep())
	})
	node := exec.Command(os.Args[0], role, dir, state)
	node.Stderr = os.Stderr
	output, err := node.StdoutPipe()
	check(t, err)
	check(t, node.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	check(t, err)
	if !populated(group) {
		t.Fatal("the container is not where a runtime of that directory would look")
	}
	return node, group
}

func populated(group cgroup.Group) bool {
	pids, err := group.Pids()
	return err != nil || len(pids) > 0
}

func TestContainersDieWithAnIsolatedNode(t *testing.T) {
	for signal, status := range map[syscall.Signal]int{unix.SIGKILL: -1, unix.SIGTERM: stoppedStatus} {
		node, group := startNode(t, "isolated-node", t.TempDir(), "running")
		check(t, node.Process.Signal(signal))
		if _ = node.Wait(); node.ProcessState.ExitCode() != status {
			t.Errorf("after %v the node ended with %v", signal, node.ProcessState)
		}
		eventually(t, "the container is dead", func() bool { return !populated(group) })
	}
}

func TestAnIsolatedNodeUnderNohupOutlivesAHangup(t *testing.T) {
	newRuntime(t, t.TempDir()) // which needs what Isolate needs
	node := exec.Command("sh", "-c", `trap '' HUP && exec "$@"`, "sh", os.Args[0], "isolated-wait")
	node.Stderr = os.Stderr
	output, err := node.StdoutPipe()
	check(t, err)
	check(t, node.Start())
	// Its containers would inherit an ignored signal.
	if said, _ := bufio.NewReader(output).ReadString('\n'); said != "ignoring hangups: false\n" {
		t.Errorf("it says %q", said)
	}
	check(t, node.Process.Signal(unix.SIGHUP))
	time.Sleep(100 * time.Millisecond)
	_ = node.Process.Signal(unix.SIGTERM) // it may have ended
	if _ = node.Wait(); node.ProcessState.ExitCode() != stoppedStatus {
		t.Errorf("the node ended with %v", node.ProcessState)
	}
}

// systemd leaves a node down after status 2.
func TestAnIsolatedNodeThatCrashesDoesNotExitAsAfterAMistake(t *testing.T) {
	newRuntime(t, t.TempDir()) // which needs what Isolate needs
	for _, traceback := range []string{"single", "crash"} {
		for end, status := range map[string]int{"panic": 134, "mistake": 2} {
			node := exec.Command("sh", "-c", `ulimit -c 0 && exec "$@"`, "sh", os.Args[0], "isolated-end", end)
			node.Env = append(os.Environ(), "GOTRACEBACK="+traceback)
			if output, err := node.CombinedOutput(); node.ProcessState.ExitCode() != status {
				t.Errorf("with GOTRACEBACK=%s, a %s ended the node with %v: %.200s", traceback, end, err, output)
			}
		}
	}
}

func TestANewRuntimeSweepsFrozenLeftovers(t *testing.T) {
	dir := t.TempDir()
	node, group := startNode(t, "node", dir, "frozen")
	check(t, node.Process.Kill())
	_ = node.Wait()
	newRuntime(t, dir)
	if left, _ := os.ReadDir(dir); populated(group) || len(left) > 0 {
		t.Errorf("processes or files are left: %v", left)
	}
}

// onHierarchy hides one half of a hybrid machine's control groups, in a mount
// namespace of its own, and runs the tests that follow among its arguments.
func onHierarchy() error {
	const root = "/sys/fs/cgroup"
	var err error
	if os.Args[2] == "v2" {
		err = unix.Mount(root+"/unified", root, "", unix.MS_BIND, "")
	} else {
		err = unix.Unmount(root+"/unified", unix.MNT_DETACH)
	}
	if err != nil {
		return err
	}
	return unix.Exec(os.Args[0], append(os.Args[:1:1], os.Args[3:]...), os.Environ())
}

// A machine that is not hybrid has only the hierarchy that the other tests use.
func TestEachHierarchyAlone(t *testing.T) {
	var versions []string
	if cgroups.IsCgroup2HybridMode() {
		versions = []string{"v1", "v2"}
	}
	for _, version := range versions {
		// Started below the root, where v2 forbids a group to hold both processes and children.
		outer, err := cgroup.Beneath(fmt.Sprintf("driftwell-test-%d", os.Getpid()))
		check(t, err)
		check(t, os.Mkdir(outer[""], 0o755))
		home, err := os.Open(outer[""])
		check(t, err)
		tests := exec.Command(os.Args[0], "on-hierarchy", version, "-test.run=Settings|Freeze|Isolated|Sweeps|Unaccepted")
		tests.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS, UseCgroupFD: true, CgroupFD: int(home.Fd())}
		if output, err := tests.CombinedOutput(); err != nil {
			t.Errorf("on %s: %v\n%s", version, err, output)
		}
		check(t, errors.Join(home.Close(), outer.Destroy(killTimeout)))
	}
}
