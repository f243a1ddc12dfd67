package container

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/testkit"
)

// sidecar returns a probe that is ready when it listens on port, unless that is zero.
func sidecar(name string, port int, args ...string) Sidecar {
	config := probe(args...)
	config.Name = name
	return Sidecar{config, Role{Port: port}}
}

func TestSidecarsStartInOrderInTheAppsNetworkAndSeeOnlyTheirOwnState(t *testing.T) {
	for _, namespaced := range []bool{true, false} {
		var sidecarSaid, appSaid bytes.Buffer
		state := t.TempDir()
		check(t, errors.Join(os.Mkdir(state+"/app", 0o755), os.Mkdir(state+"/db", 0o755), os.WriteFile(state+"/app/secret", nil, 0o644)))
		db := sidecar("db", 7001, "read", "/data/secret", "read", "/data/../app/secret", "write", "/data/rows", "write", "/stray", "burn", "200", "echo", ":7001")
		db.State, db.Output = []Directory{{Source: "db", Target: "/data"}}, &sidecarSaid
		config := probe("dial", "the_cache:7002", "dial", "localhost:7001", "read", "/data/secret", "read", "/data/rows", "echo", ":8080")
		config.StateSource, config.State, config.Output = state, []Directory{{Source: "app", Target: "/data"}}, &appSaid
		config.Sidecars = []Sidecar{db, sidecar("the_cache", 7002, "dial", "db:7001", "burn", "200", "echo", ":7002")}
		rt := newRuntime(t, t.TempDir())
		rt.namespaced = rt.namespaced && namespaced
		c, err := rt.Start(config)
		check(t, err)
		eventually(t, "the app listens or fails", func() bool { return c.accepts(8080) || c.Err() != nil })
		check(t, errors.Join(c.Err(), c.Awaited()))
		written, err := c.Written(func(string) bool { return false })
		check(t, errors.Join(err, c.Close()))
		if sidecarSaid.String() != "false\nfalse\n" || appSaid.String() != "true\nfalse\n" || written["db:/stray"].Size == 0 {
			t.Errorf("the sidecar said %q and wrote %v, and the app said %q", &sidecarSaid, written, &appSaid)
		}
	}
}

func TestTheEndOfOneContainerEndsTheOthers(t *testing.T) {
	waiting := sidecar("first", 0, "wait", "")
	for _, c := range []struct {
		app      Config
		sidecars []Sidecar
		want     ExitError
	}{
		{probe("exit", "3"), []Sidecar{waiting}, ExitError{Code: 3}},
		{probe("wait", ""), []Sidecar{waiting, sidecar("db", 0, "burn", "200", "exit", "4")}, ExitError{Sidecar: "db", Code: 4}},
		{probe("say", "ran"), []Sidecar{waiting, sidecar("db", 7001, "exit", "0")}, ExitError{Sidecar: "db"}},
	} {
		c.app.Sidecars = c.sidecars
		if said, exit := run(t, c.app); exit != c.want || said != "" {
			t.Errorf("got %v after %q, want %v", &exit, said, &c.want)
		}
	}
}

func TestASidecarIsKnownToBeLostOnceItsConnectionsBreak(t *testing.T) {
	config := probe("wait", "")
	config.Sidecars = []Sidecar{sidecar("db", 7001, "echo", ":7001")}
	c := start(t, config)
	eventually(t, "the sidecar listens", func() bool { return c.Awaited() == nil })
	conn := testkit.Must(c.Dial(t.Context(), 7001))
	defer conn.Close()
	if c.LostSidecar() {
		t.Error("a running sidecar is lost")
	}
	check(t, c.sidecars[0].process.Signal(syscall.SIGKILL))
	if _, err := conn.Read(make([]byte, 1)); err == nil || !c.LostSidecar() {
		t.Errorf("the connection ended with %v, and the sidecar is not lost", err)
	}
}

// The app exits until it can reach port 7002, which the sidecar opens only when the test has seen it do so.
func TestAnAppIsStartedAgainUntilItIsReady(t *testing.T) {
	for _, namespaced := range []bool{true, false} {
		config, db := probe("dial", "db:7002", "echo", ":8080"), sidecar("db", 0, "await", "/data/recovered", "echo", ":7002")
		db.State = wholeAtData
		config.StateSource, config.Sidecars, config.RetryUntilReady = t.TempDir(), []Sidecar{db}, true
		rt := newRuntime(t, t.TempDir())
		rt.namespaced = rt.namespaced && namespaced
		c, err := rt.Start(config)
		check(t, err)
		eventually(t, "the app has exited", func() bool { return c.Retried() != nil || c.Err() != nil })
		check(t, os.WriteFile(filepath.Join(config.StateSource, "recovered"), nil, 0o644))
		eventually(t, "the app is ready", func() bool {
			check(t, errors.Join(c.Err(), c.Freeze(), c.Thaw())) // cuts go on meanwhile
			return c.accepts(8080) && c.Ready() == nil
		})
		check(t, c.process.Signal(syscall.SIGKILL))
		eventually(t, "the app's end is final", func() bool { return c.Err() != nil })
		check(t, c.Close())
	}
}

func TestAnAppThatExitsAfterNothingButJobsIsNotStartedAgain(t *testing.T) {
	config, job := probe("exit", "3"), sidecar("migrate", 0, "exit", "0")
	job.Job, job.AwaitExit = true, true
	config.Sidecars, config.RetryUntilReady = []Sidecar{job}, true
	c := start(t, config)
	eventually(t, "the app has exited", func() bool { return c.Retried() != nil || c.Err() != nil })
	if c.Retried() != nil {
		t.Errorf("it was started again after %v", c.Retried())
	}
}

// An app may answer before it can do what the job asks of it.
func TestAJobThatFollowsTheAppIsStartedAgain(t *testing.T) {
	config, job := probe("wait", ""), sidecar("seed", 0, "exit", "3")
	job.Job, job.AwaitExit, job.AfterApp = true, true, true
	config.Sidecars, config.RetryUntilReady = []Sidecar{job}, true
	c := start(t, config)
	eventually(t, "the job has exited", func() bool { return c.Ready() != nil && (c.Retried() != nil || c.Err() != nil) })
	if c.Retried() == nil {
		t.Errorf("it ended the start: %v", c.Err())
	}
}

func TestAnAppThatKeepsExitingCanBeKilled(t *testing.T) {
	config := probe("burn", "100", "exit", "3")
	config.Sidecars, config.RetryUntilReady = []Sidecar{sidecar("db", 0, "wait", "")}, true
	for _, running := range []bool{false, true} {
		c := start(t, config)
		eventually(t, "the app has exited", func() bool { return c.Retried() != nil && (!running || len(testkit.Must(c.cgroup.Pids())) > 1) })
		check(t, c.Close())
	}
}

func TestASidecarThatCannotBeCreatedLeavesNothing(t *testing.T) {
	config, broken := probe("wait", ""), sidecar("db", 0)
	broken.Command = []string{"/missing"}
	config.Sidecars = []Sidecar{sidecar("first", 0, "wait", ""), broken}
	if _, err := newRuntime(t, t.TempDir()).Start(config); err == nil || !strings.Contains(err.Error(), "the sidecar db") {
		t.Errorf("got %v", err)
	}
}

func TestAFreezeCoversSidecars(t *testing.T) {
	config, counter := probe("wait", ""), sidecar("db", 0, "count", "/data/count")
	counter.State = wholeAtData
	config.StateSource, config.Sidecars = t.TempDir(), []Sidecar{counter}
	c := start(t, config)
	count := func() int {
		content, _ := os.ReadFile(filepath.Join(config.StateSource, "count")) // it is missing at first
		return len(content)
	}
	for range 50 {
		before := count()
		eventually(t, "the sidecar counts", func() bool { return count() > before })
		check(t, c.Freeze())
		frozen := count()
		if pids, err := c.cgroup.Pids(); err != nil || len(pids) != 2 || count() != frozen {
			t.Fatalf("frozen at %d, now at %d, with processes %v, %v", frozen, count(), pids, err)
		}
		check(t, c.Thaw())
	}
	check(t, errors.Join(c.Freeze(), c.Kill()))
	if exit, _ := errors.AsType[*ExitError](c.Err()); exit == nil || exit.Sidecar != "" {
		t.Errorf("a kill was reported as: %v", c.Err())
	}
}

func TestLimitsAreForAllContainersTogether(t *testing.T) {
	// Either would fit alone.
	config := probe("hog", "80000000", "wait", "")
	config.Sidecars = []Sidecar{sidecar("db", 7001, "hog", "80000000", "echo", ":7001")}
	config.Resources.MemoryBytes = 128 << 20
	c := start(t, config)
	eventually(t, "one of them is killed", func() bool { return c.Err() != nil })
	if exit, _ := errors.AsType[*ExitError](c.Err()); exit == nil || !exit.OutOfMemory {
		t.Errorf("got %v", c.Err())
	}
}

func TestStopGoesFromTheAppToTheFirstSidecar(t *testing.T) {
	config := probe("farewell", "app", "echo", ":8080")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	config.Sidecars = []Sidecar{sidecar("a", 7001, "farewell", "a", "echo", ":7001"), sidecar("b", 7002, "farewell", "b", "echo", ":7002")}
	config.Sidecars[0].State, config.Sidecars[1].State = wholeAtData, wholeAtData
	c := start(t, config)
	eventually(t, "the app listens", func() bool { return c.accepts(8080) })
	check(t, c.Stop(t.Context(), time.Hour))
	if order, err := os.ReadFile(filepath.Join(config.StateSource, "farewells")); string(order) != "app b a " {
		t.Errorf("they stopped in the order %q (%v)", order, err)
	}
}

func TestStopSignalsTheSidecarsThatHaveStartedAndStartsNoOther(t *testing.T) {
	config := probe("farewell", "app", "echo", ":8080")
	config.StateSource, config.State, config.RetryUntilReady = t.TempDir(), wholeAtData, true
	// The second never opens the port that is awaited.
	config.Sidecars = []Sidecar{sidecar("a", 7001, "farewell", "a", "echo", ":7001"), sidecar("b", 7002, "farewell", "b", "echo", ":7003")}
	config.Sidecars[0].State, config.Sidecars[1].State = wholeAtData, wholeAtData
	c := start(t, config)
	eventually(t, "the second sidecar runs", func() bool { return c.accepts(7003) })
	check(t, c.Stop(t.Context(), time.Hour))
	if order, err := os.ReadFile(filepath.Join(config.StateSource, "farewells")); string(order) != "b a " {
		t.Errorf("they stopped in the order %q (%v)", order, err)
	}
}

func TestStopKillsAnAppThatOutlastsItsGrace(t *testing.T) {
	c := start(t, probe("stubborn", "", "echo", ":8080"))
	eventually(t, "the app listens", func() bool { return c.accepts(8080) })
	check(t, c.Stop(t.Context(), 10*time.Millisecond))
	if exit, _ := errors.AsType[*ExitError](c.Err()); exit == nil || exit.Signal != syscall.SIGKILL {
		t.Errorf("got %v", c.Err())
	}
}

func TestALaterSidecarIsStartedAgainUntilTheAppIsReady(t *testing.T) {
	config, db := probe("echo", ":8080"), sidecar("db", 0, "await", "/data/recovered", "echo", ":7001")
	db.State = wholeAtData
	config.StateSource, config.RetryUntilReady = t.TempDir(), true
	config.Sidecars = []Sidecar{db, sidecar("pool", 7002, "dial", "db:7001", "echo", ":7002")}
	c := start(t, config)
	eventually(t, "the pool has exited", func() bool { return c.Retried() != nil || c.Err() != nil })
	check(t, os.WriteFile(filepath.Join(config.StateSource, "recovered"), nil, 0o644))
	eventually(t, "the app is ready", func() bool {
		_ = c.LostSidecar() // cuts ask meanwhile
		check(t, errors.Join(c.Err(), c.Freeze(), c.Thaw()))
		return c.accepts(8080) && c.Ready() == nil
	})
	check(t, c.sidecars[1].process.Signal(syscall.SIGKILL))
	eventually(t, "the pool's end is final", func() bool { return c.Err() != nil })
}

// The worker has been ready once. It is then killed, and opens its port again only when the test lets it.
func TestASidecarThatIsStartedAgainMustBeReadyAgainAndStayUp(t *testing.T) {
	config, worker := probe("echo", ":8080"), sidecar("worker", 7002, "await", "/data/go", "echo", ":7002")
	worker.State = wholeAtData
	config.StateSource, config.RetryUntilReady = t.TempDir(), true
	config.Sidecars = []Sidecar{sidecar("db", 0, "wait", ""), worker}
	gate := filepath.Join(config.StateSource, "go")
	check(t, os.WriteFile(gate, nil, 0o644))
	c := start(t, config)
	eventually(t, "the app listens", func() bool { return c.Awaited() == nil && c.accepts(8080) })
	check(t, os.Remove(gate))
	check(t, syscall.Kill(int(c.sidecars[1].commandPid.Load()), syscall.SIGKILL))
	eventually(t, "the worker runs again", func() bool { return c.Retried() != nil && c.Awaited() == nil })
	if c.Ready() == nil {
		t.Fatal("the containers are ready, though the worker's port is shut")
	}
	check(t, os.WriteFile(gate, nil, 0o644))
	forEver := func(longest time.Duration) time.Duration { return min(longest, 1) * time.Hour }
	eventually(t, "the worker has only to stay up", func() bool {
		err := c.ReadyAfter(forEver)
		if err == nil {
			t.Fatal("the worker's first life was not counted")
		}
		return strings.Contains(err.Error(), "worker has not yet stayed up")
	})
	check(t, c.Ready())
}

// expectCallFrom has the app call a sidecar by name.
func expectCallFrom(t *testing.T, want netip.Addr, listens string, change func(*Config)) {
	proxy := probe("source", "shop:7001")
	proxy.Sidecars = []Sidecar{sidecar("shop", 7001, "tell-source", listens)}
	change(&proxy)
	if from, _ := run(t, proxy); !strings.HasPrefix(from, want.String()+":") {
		t.Errorf("the call to %s came from %s", listens, from)
	}
}

func TestACallByNameDoesNotComeFromTheLoopback(t *testing.T) {
	expectCallFrom(t, outbound.Self, ":7001", func(c *Config) { c.Aliases = []string{"proxy"} })
}

func TestWithoutAliasesACallByNameDoesNotComeFromTheLoopback(t *testing.T) {
	expectCallFrom(t, outbound.Self, ":7001", func(c *Config) { c.Sidecars[0].NamedAtEth0 = true })
}

func TestADetourReachesEveryServerThatTheLoopbackDoesButComesFromEth0(t *testing.T) {
	for _, listens := range []string{":7001", "127.0.0.1:7001", "shop:7001"} {
		for _, hasOutbound := range []bool{false, true} {
			expectCallFrom(t, outbound.Self, listens, func(c *Config) {
				c.Sidecars[0].NamedAtDetour, c.Outbound = true, hasOutbound
			})
		}
	}
}

func TestAnyOtherNameReachesAServerOnTheLoopbackAlone(t *testing.T) {
	expectCallFrom(t, netip.MustParseAddr("127.0.0.1"), "127.0.0.1:7001", func(*Config) {})
}
