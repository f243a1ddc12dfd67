package container

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/reaper"
	"github.com/driftwell/driftwell/internal/testkit"
)

func quietly(args ...string) Command {
	return Command{Args: probe(args...).args(), Stdout: io.Discard, Stderr: io.Discard}
}

func TestAContainerDiesThoughACommandIsStartingInIt(t *testing.T) {
	for range 10 {
		c := start(t, probe("wait", ""))
		var starting sync.WaitGroup
		over := make(chan struct{})
		starting.Go(func() {
			p, err := c.Exec(quietly("wait", ""))
			close(over)
			if err == nil {
				_, _ = p.Wait(t.Context())
			}
		})
		// The app crashes as soon as a second process shows in its namespace.
		inside := filepath.Join(filepath.Dir(c.namespace("pid")), "../root/proc/[0-9]*")
		for waiting := true; waiting; {
			select {
			case <-over:
				waiting = false
			default:
				waiting = len(testkit.Must(filepath.Glob(inside))) < 2
			}
		}
		check(t, c.process.Signal(unix.SIGKILL))
		starting.Wait()
		check(t, c.Close())
	}
}

func TestAScriptWithoutItsInterpreterHasNotStarted(t *testing.T) {
	t.Parallel()
	config := probe("wait", "")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	check(t, os.WriteFile(filepath.Join(config.StateSource, "migrate"), []byte("#!/bin/missing\n"), 0o755))
	command := quietly()
	command.Args = []string{"/data/migrate"}
	status, err := testkit.Must(start(t, config).Exec(command)).Wait(t.Context())
	if !errors.Is(err, reaper.ErrUnstarted) {
		t.Errorf("it ended with %d, %v", status, err)
	}
}

func TestACommandEndsWithItsLeaseThoughTheNodeDoesNothing(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{probe("wait", ""), of("mallory", "wait", "")} {
		c, command := start(t, config), quietly("brood", "3", "exit", "7")
		command.Lease = reaper.Now() + time.Hour
		if status, err := testkit.Must(c.Exec(command)).Wait(t.Context()); status != 7 || err != nil {
			t.Errorf("within its lease, it ended with %d, %v", status, err)
		}

		command.Args = probe("brood", "3", "wait", "").args()
		p := testkit.Must(c.Exec(command))
		wait := sync.OnceValues(func() (int, error) { return p.Wait(t.Context()) })
		t.Cleanup(func() { _, _ = wait() })
		eventually(t, "the children run", func() bool { return len(testkit.Must(p.group.Pids())) > 4 })
		p.Renew(reaper.Now())
		eventually(t, "all are dead", func() bool { return len(testkit.Must(p.group.Pids())) == 0 })
		if status, err := wait(); !errors.Is(err, reaper.ErrLapsed) {
			t.Errorf("past its lease, it ended with %d, %v", status, err)
		}
	}
}

func TestNothingOfACommandWhoseReaperIsKilledPassesToTheFirstProcess(t *testing.T) {
	if testkit.KnownBug(t, "the app is the command's parent") {
		return
	}
	var ready spoke
	c, command := start(t, probe("wait", "")), quietly("say", "", "wait", "")
	command.Stdout = &ready
	p := testkit.Must(c.Exec(command))
	var waiting sync.WaitGroup
	waiting.Go(func() { _, _ = p.Wait(t.Context()) })
	eventually(t, "the command runs", ready.Load)
	check(t, p.inner.Signal(unix.SIGKILL))
	waiting.Wait()
	for _, process := range testkit.Must(procfs.AllProcs()) {
		if stat, err := process.Stat(); err == nil && stat.PPID == int(c.pid.Load()) {
			t.Error("the app is the command's parent")
		}
	}
}

func TestNoAppInheritsAnIgnoredHangup(t *testing.T) {
	const marker = "DRIFTWELL_TEST_IGNORES_HANGUPS"
	if os.Getenv(marker) == "" { // It changes the whole process.
		again := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
		again.Env = append(again.Environ(), marker+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	signal.Ignore(unix.SIGHUP)
	c := start(t, probe("wait", ""))
	// Under make, the C library's own signals, from 32 on, are ignored too.
	ignoresNone := regexp.MustCompile(`SigIgn:\t0000000[01][08]0000000`)
	if facts := confinementOf(int(c.pid.Load())); !ignoresNone.MatchString(facts) {
		t.Error(facts)
	}
}
