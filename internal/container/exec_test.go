package container

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/opencontainers/runc/libcontainer/seccomp"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// execProbe runs the probe as a command, and returns a function that waits for its end.
func execProbe(t *testing.T, c *Container, out io.Writer, args ...string) (wait func() error) {
	p, err := c.Exec(Command{Args: probe(args...).args(), Stdout: out, Stderr: io.Discard})
	check(t, err)
	ended := make(chan error, 1)
	go func() {
		_, err := p.Wait(t.Context())
		ended <- err
	}()
	return func() error { return <-ended }
}

func TestACommandHasTheAppsUserAndFilter(t *testing.T) {
	config := probe("wait", "")
	config.Image.User.UID, config.Image.User.GID = 1000, 1001
	var out strings.Builder
	check(t, execProbe(t, start(t, config), &out, "self", "", "call", strconv.Itoa(unix.SYS_IO_URING_SETUP))())
	if text := out.String(); !strings.Contains(text, " 1000 1001 ") || seccomp.Enabled && !strings.HasSuffix(text, fmt.Sprintf("\n%d\n", int(unix.ENOSYS))) {
		t.Errorf("it printed %q", text)
	}
}

func TestAFreezeAndAKillCoverACommand(t *testing.T) {
	config := probe("wait", "")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	c := start(t, config)
	wait := execProbe(t, c, io.Discard, "count", "/data/count")
	count := func() int {
		content, _ := os.ReadFile(filepath.Join(config.StateSource, "count")) // it is missing at first
		return len(content)
	}
	for range 50 {
		before := count()
		eventually(t, "the command counts", func() bool { return count() > before })
		check(t, c.Freeze())
		frozen := count()
		if pids, err := c.cgroup.Pids(); err != nil || len(pids) != 3 || count() != frozen {
			t.Fatalf("frozen at %d, now at %d, with processes %v, %v", frozen, count(), pids, err)
		}
		check(t, c.Thaw())
	}
	check(t, c.Kill())
	if err := wait(); !errors.Is(err, errEnded) {
		t.Errorf("the command ended with %v", err)
	}
}

func TestATerminalLastsAsLongAsItsCommand(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{probe("wait", ""), of("mallory", "wait", "")} {
		var out strings.Builder
		p, err := start(t, config).Exec(Command{Args: probe("prompt", "Password:").args(), Terminal: true, Rows: 24, Columns: 80, Stdout: &out})
		check(t, err)
		if status, err := p.Wait(t.Context()); status != 0 || err != nil || out.String() != "Password:" {
			t.Errorf("the command said %q, and ended with %d, %v", out.String(), status, err)
		}
	}
}

func TestNothingOfACommandPassesToTheFirstProcess(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{probe("wait", ""), of("mallory", "wait", "")} {
		c := start(t, config)
		// The probe waits for no child, so whatever it has inherited stays listed.
		wantNoChild := func(after string) {
			for _, process := range testkit.Must(procfs.AllProcs()) {
				if stat, err := process.Stat(); err == nil && stat.PPID == int(c.pid.Load()) {
					t.Fatalf("after %s, the app is the parent of %d", after, stat.PID)
				}
			}
		}
		command := func(args ...string) Command {
			return Command{Args: probe(args...).args(), Stdout: io.Discard, Stderr: io.Discard}
		}

		status, err := testkit.Must(c.Exec(command("brood", "3", "exit", "7"))).Wait(t.Context())
		if status != 7 || err != nil {
			t.Errorf("the command ended with %d, %v", status, err)
		}
		wantNoChild("a command that left children behind")

		p := testkit.Must(c.Exec(command("brood", "3", "wait", "")))
		ctx, interrupt := context.WithCancel(t.Context())
		eventually(t, "the children run", func() bool { return len(testkit.Must(p.group.Pids())) > 3 })
		interrupt()
		if _, err := p.Wait(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("the command ended with %v", err)
		}
		wantNoChild("a command that was interrupted")

		if _, err := c.Exec(Command{Args: []string{"/missing"}, Stdout: io.Discard, Stderr: io.Discard}); err == nil {
			t.Error("a missing program was started")
		}
		wantNoChild("a command that could not start")
		if pids := testkit.Must(c.Pids()); len(pids) != 1 {
			t.Errorf("the processes %v are left", pids)
		}
	}
}

func TestACommandGetsNothingOfItsReaper(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{probe("wait", ""), of("mallory", "wait", "")} {
		config.Env = map[string]string{"WHO": "app"}
		c := start(t, config)
		var out strings.Builder
		args := probe("env", "WHO", "parent", "", "exit", "7").args()
		p := testkit.Must(c.Exec(Command{Args: args, Env: []string{"WHO=command"}, Stdout: &out, Stderr: io.Discard}))
		// The parent can be neither read nor ended by a signal that it could catch.
		if status, err := p.Wait(t.Context()); status != 7 || err != nil || out.String() != "command\n[]\n" {
			t.Errorf("the command said %q, and ended with %d, %v", out.String(), status, err)
		}

		var ready spoke
		p = testkit.Must(c.Exec(Command{Args: probe("say", "", "wait", "").args(), Stdout: &ready, Stderr: io.Discard}))
		go func() { _, _ = p.Wait(t.Context()) }() // it ends with the test
		eventually(t, "the command runs", ready.Load)
		pids := testkit.Must(p.group.Pids())
		command := pids[slices.IndexFunc(pids, func(pid int) bool { return pid != testkit.Must(p.inner.Pid()) })]
		if got, want := confinementOf(command), confinementOf(int(c.pid.Load())); got != want {
			t.Errorf("the command has\n%s\nand the app\n%s", got, want)
		}
	}
}

// confinementOf describes a process's identity, limits, signals and inherited files.
func confinementOf(pid int) string {
	read := func(name string) string {
		return string(testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))))
	}
	lines := regexp.MustCompile(`(?m)^(Umask|Uid|Gid|Groups|Cap|NoNewPrivs|Seccomp|SigIgn).*`)
	facts := append(lines.FindAllString(read("status"), -1), read("limits"), read("oom_score_adj"))
	for _, fd := range testkit.Must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))) {
		if !closesOnExec(pid, fd.Name()) {
			facts = append(facts, fd.Name())
		}
	}
	return strings.Join(facts, "\n")
}
