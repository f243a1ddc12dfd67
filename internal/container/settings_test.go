package container

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAUserAndADirectoryReplaceTheImages(t *testing.T) {
	config := probe("self", "", "read", "/etc/hostname", "read", "/etc/resolv.conf")
	config.User, config.WorkingDir = &image.User{UID: 1000, GID: 100}, "/srv/shop"
	wantOutput(t, config, "1 1000 100 /srv/shop shop-1 3 shop-1 true nameserver 127.0.0.53 options edns0 true")
}

func TestAServerMayListenOnlyOnItsPrivateAddress(t *testing.T) {
	c := start(t, probe("echo", net.JoinHostPort(outbound.Self.String(), "8080")))
	eventually(t, "the app listens or fails", func() bool { return c.accepts(8080) || c.Err() != nil })
	if !outbound.Self.IsPrivate() || c.Err() != nil {
		t.Errorf("on %v: %v", outbound.Self, c.Err())
	}
}

func TestFilesAndReadOnlySharesCannotBeChanged(t *testing.T) {
	source, state := t.TempDir(), t.TempDir()
	check(t, errors.Join(os.Mkdir(source+"/dir", 0o755), os.WriteFile(source+"/dir/a", []byte("a "), 0o666),
		os.WriteFile(state+"/b", []byte("b "), 0o666), os.Symlink("/etc", source+"/link")))
	configure := func(args ...string) Config {
		config := probe(args...)
		config.FileSource, config.StateSource = &image.Image{Root: source}, state
		config.Files = []Directory{{Source: "dir/a", Target: "/data/a"}, {Source: "dir", Target: "/etc/app.d"}}
		config.State = []Directory{{Source: ".", Target: "/data"}, {Source: ".", Target: "/view", ReadOnly: true}}
		return config
	}
	wantOutput(t, configure("read", "/data/a", "read", "/etc/app.d/a", "read", "/view/b"), "a true a true b true")
	for _, target := range []string{"/data/a", "/etc/app.d/new", "/view/b"} {
		if said, _ := run(t, configure("write", target)); !strings.Contains(said, "read-only") {
			t.Errorf("a write to %s gave %q", target, said)
		}
	}
	for _, name := range []string{"link", "link/passwd", "../..", "absent"} {
		config := configure("say", "started")
		config.Files[0].Source = name
		if _, err := newRuntime(t, t.TempDir()).Start(config); err == nil || !strings.Contains(err.Error(), "packed") {
			t.Errorf("a file at %s gave %v", name, err)
		}
	}
}

func TestAnInitProcessPassesOnSignalsAndTheStatusAndWaitsForOrphans(t *testing.T) {
	for _, tenant := range []string{"", "acme"} {
		underInit := func(args ...string) Config {
			config := probe(args...)
			config.Init, config.Tenant, config.Env = true, tenant, map[string]string{"A": "set"}
			return config
		}
		if said, exit := run(t, underInit("env", "A", "read", "/proc/1/environ", "exit", "3")); said != "set false" ||
			exit.Code != 3 {
			t.Errorf("it said %q, and %v", said, &exit)
		}

		c := start(t, underInit("orphan", "", "echo", ":8080"))
		eventually(t, "the app has started", func() bool { return c.accepts(8080) || c.Err() != nil })
		check(t, c.Err())
		eventually(t, "the command is the only child of the init process", func() bool {
			children := 0
			for _, process := range testkit.Must(procfs.AllProcs()) {
				if stat, err := process.Stat(); err == nil && stat.PPID == int(c.pid.Load()) {
					children++
				}
			}
			return children == 1
		})
		check(t, c.Stop(t.Context(), time.Minute))
		if exit, _ := errors.AsType[*ExitError](c.Err()); exit == nil || exit.Code != SignalStatus+int(unix.SIGTERM) {
			t.Errorf("it ended with %v", c.Err())
		}
	}
}

func TestAContainerIsEndingBeforeItsInitProcessExits(t *testing.T) {
	config := probe("echo", ":8080")
	config.Init = true
	c := start(t, config)
	eventually(t, "the app listens", func() bool { return c.accepts(8080) })
	if c.Ending() {
		t.Fatal("it is ending already")
	}
	check(t, errors.Join(unix.Kill(int(c.pid.Load()), unix.SIGSTOP), unix.Kill(int(c.commandPid.Load()), unix.SIGKILL)))
	eventually(t, "the port is closed", func() bool { return !c.accepts(8080) })
	if !c.Ending() || c.Err() != nil {
		t.Errorf("ending is %v, with %v", c.Ending(), c.Err())
	}
}

func TestEachContainerWaitsForTheJobOrTheCheckBeforeIt(t *testing.T) {
	var appSaid, lateSaid bytes.Buffer
	state := t.TempDir()
	allow := func(name string) { check(t, os.WriteFile(filepath.Join(state, name), nil, 0o644)) }
	db, job := sidecar("db", 0, "await", "/data/1", "echo", ":7001"), sidecar("job", 0, "await", "/data/2")
	db.HealthCheck, db.Aliases = HealthCheck{[]string{"/probe", "dial", "store.local:7001"}, time.Minute},
		[]string{"store.local"}
	chore, late := sidecar("chore", 0, "await", "/data/4"), sidecar("late", 7002, "read", "/data/3", "echo", ":7002")
	job.Job, job.AwaitExit, chore.Job, late.AfterApp, late.Output = true, true, true, true, &lateSaid
	config := probe("read", "/data/2", "await", "/data/3", "echo", ":8080")
	config.HealthCheck = HealthCheck{[]string{"/probe", "dial", "localhost:8080"}, time.Minute}
	config.StateSource, config.State, config.Output, config.RetryUntilReady = state, wholeAtData, &appSaid, true
	for _, each := range []Sidecar{db, job, chore, late} {
		each.State = wholeAtData
		config.Sidecars = append(config.Sidecars, each)
	}
	c := start(t, config)
	await := func(state func() error, text string) {
		eventually(t, text, func() bool { err := state(); return err != nil && strings.Contains(err.Error(), text) })
	}
	await(c.Awaited, "the health check of the sidecar db fails")
	allow("1")
	await(c.Awaited, "the sidecar job has not finished")
	allow("2")
	await(c.Ready, "the health check of the app fails")
	allow("3")
	eventually(t, "all are ready", func() bool { return c.Ready() == nil })
	allow("4")
	<-c.sidecars[2].exited
	if c.Ending() || !c.accepts(8080) {
		t.Errorf("the end of a job has ended the others: %v", c.Err())
	}
	check(t, c.Stop(t.Context(), time.Minute))
	if appSaid.String() != "true\n" || lateSaid.String() != "true\n" {
		t.Errorf("the app said %q, and the last sidecar %q", &appSaid, &lateSaid)
	}
}

func TestAJobThatFailsEndsTheOthers(t *testing.T) {
	config, job := probe("say", "started"), sidecar("migrate", 0, "exit", "4")
	job.Job, job.AwaitExit = true, true
	config.Sidecars = []Sidecar{job}
	if said, exit := run(t, config); said != "" || exit != (ExitError{Sidecar: "migrate", Code: 4}) {
		t.Errorf("the app said %q, and %v", said, &exit)
	}
}

func TestAnyUserCanWriteInADirectoryThatIsMade(t *testing.T) {
	config := probe("write", "/var/shop/cache/a", "read", "/var/shop/cache/a")
	config.User, config.MadeDirs = &image.User{UID: 1000, GID: 100}, []string{"/var/shop/cache", "/tmp"}
	wantOutput(t, config, "written true")
}
