package container

import (
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/procstat"
	"github.com/driftwell/driftwell/internal/testkit"
)

// waitingCalls are the system calls that wait for the holder. The probe knows each by its name.
var waitingCalls = []string{"fsync", "fdatasync", "sync", "syncfs", "sync_file_range", "msync"}

// turnstile is a holder whose test ends each sync.
type turnstile struct {
	calls  chan chan error
	writes atomic.Int32
}

func (s *turnstile) AwaitSync() error {
	result := make(chan error)
	s.calls <- result
	return <-result
}

func (s *turnstile) ExpectSyncedWrites() { s.writes.Add(1) }

// held is a container whose syncs are held.
type held struct {
	*Container
	turnstile
	output strings.Builder
}

func startHeld(t *testing.T, config Config) *held {
	h := &held{turnstile: turnstile{calls: make(chan chan error, 8)}}
	config.HoldSyncs, config.Output = true, &h.output
	h.Container = testkit.Must(newRuntime(t, t.TempDir()).Create(config))
	h.HoldSyncs(&h.turnstile)
	check(t, h.Run())
	return h
}

func (h *held) nextSync(t *testing.T) (end chan<- error) {
	t.Helper()
	select {
	case end = <-h.calls:
	case <-h.Done():
		t.Fatalf("no sync was held: %v, after %q", h.Err(), h.output.String())
	}
	return end
}

func (h *held) wantOutput(t *testing.T, want string) {
	t.Helper()
	select {
	case <-h.calls:
		t.Fatal("a call was held that syncs nothing")
	case <-h.Done():
	}
	if got := strings.Join(strings.Fields(h.output.String()), " "); got != want {
		t.Errorf("got %q and %v, want %q", got, h.Err(), want)
	}
}

// syncingThread waits until a thread is in fsync.
func (h *held) syncingThread(t *testing.T) (thread int) {
	eventually(t, "a thread waits in fsync", func() bool {
		return slices.ContainsFunc(testkit.Must(h.cgroup.Threads()), func(each int) bool {
			number, blocked := procstat.BlockedIn(each)
			thread = each
			return blocked && number == unix.SYS_FSYNC
		})
	})
	return thread
}

func TestEveryWayOfSyncingWaitsForTheHolder(t *testing.T) {
	ways := append(slices.Clone(waitingCalls), "directory")
	var args []string
	for _, way := range ways {
		args = append(args, "sync-by", way)
	}
	for _, tenant := range []string{"", "alice"} {
		h := startHeld(t, of(tenant, args...))
		for range ways {
			h.nextSync(t) <- nil
		}
		h.wantOutput(t, strings.TrimSpace(strings.Repeat("<nil> ", len(ways))))
	}
}

func TestHintsPassAndWritesThatSyncAreAnnounced(t *testing.T) {
	h := startHeld(t, probe("sync-by", "range-hint", "sync-by", "map-hint", "sync-by", "plain-write",
		"sync-by", "RWF_SYNC", "sync-by", "RWF_DSYNC",
		"call", strconv.Itoa(unix.SYS_IO_SETUP), "call", strconv.Itoa(unix.SYS_IO_URING_SETUP)))
	h.wantOutput(t, "<nil> <nil> 1 <nil> 1 <nil> 1 <nil> 38 38") // ENOSYS
	if n := h.writes.Load(); n != 2 {
		t.Errorf("%d writes were announced, want 2", n)
	}
}

func TestTheSyncsOfSidecarsAndCommandsAreHeld(t *testing.T) {
	config := of("alice", "wait", "")
	config.Init, config.Sidecars = true, []Sidecar{sidecar("db", 0, "sync-by", "fsync", "wait", "")}
	h := startHeld(t, config)
	h.nextSync(t) <- nil
	eventually(t, "the app has started", func() bool { return h.Awaited() == nil })
	var output strings.Builder
	p := testkit.Must(h.Exec(Command{Args: probe("sync-by", "fsync").args(), Stdout: &output, Stderr: io.Discard}))
	h.nextSync(t) <- nil
	if status, err := p.Wait(t.Context()); status != 0 || err != nil || output.String() != "<nil>\n" {
		t.Errorf("got %q, status %d, %v", output.String(), status, err)
	}
}

func TestAHeldSyncOutlastsSignalsAndFreezes(t *testing.T) {
	h := startHeld(t, probe("sync-by", "fsync"))
	end := h.nextSync(t)
	for range 10 {
		check(t, unix.Tgkill(int(h.pid.Load()), h.syncingThread(t), unix.SIGUSR1))
		check(t, h.Freeze())
		check(t, h.Thaw())
	}
	check(t, h.Freeze())
	end <- nil
	check(t, h.Thaw())
	h.wantOutput(t, "<nil>")
}

// lenient is a holder that lets every sync return at once.
type lenient struct{}

func (lenient) AwaitSync() error    { return nil }
func (lenient) ExpectSyncedWrites() {}

// startLenient returns a tenant's container with a sidecar, and a function that runs a probe in it.
func startLenient(t *testing.T) (c *Container, run func(args ...string) string) {
	config := of("alice", "wait", "")
	config.HoldSyncs, config.Init, config.Sidecars = true, true, []Sidecar{sidecar("db", 0, "wait", "")}
	c = testkit.Must(newRuntime(t, t.TempDir()).Create(config))
	c.HoldSyncs(lenient{})
	check(t, c.Run())
	eventually(t, "the app has started", func() bool { return c.Awaited() == nil })
	return c, func(args ...string) string {
		var output strings.Builder
		command := Command{Args: probe(args...).args(), Stdout: &output, Stderr: io.Discard}
		testkit.Must(testkit.Must(c.Exec(command)).Wait(t.Context()))
		return strings.TrimSpace(output.String())
	}
}

func TestASignalThatCanEndASyncIsCounted(t *testing.T) {
	if err := CheckHeldSyncs(); err != nil {
		t.Skip(err)
	}
	c, run := startLenient(t)
	other, _ := startLenient(t)
	run("sync-by", "fsync")
	if n, counted := c.Interruptions(); n != 0 || !counted {
		t.Errorf("before any such signal, the count is %d, %v", n, counted)
	}
	run("sync-amid-signals", "sync")
	if n, counted := c.Interruptions(); n == 0 || !counted {
		t.Errorf("after such signals, the count is %d, %v", n, counted)
	}
	if n, _ := other.Interruptions(); n != 0 {
		t.Errorf("%d were counted for another container", n)
	}
}

func TestNoSignalFailsAHeldSync(t *testing.T) {
	if testkit.KnownBug(t, "interrupted system call") {
		return
	}
	_, run := startLenient(t)
	for range 100 {
		if got := run("sync-amid-signals", "fsync"); got != "<nil>" {
			t.Fatal(got)
		}
	}
}

func TestASyncThatCannotCommitNeverReturns(t *testing.T) {
	config := probe("sync-by", "fsync")
	h := startHeld(t, config)
	h.nextSync(t) <- errors.New("deposed")
	// A command's sync makes the whole round after that one has been given up.
	p := testkit.Must(h.Exec(Command{Args: probe("sync-by", "sync").args(), Stdout: io.Discard, Stderr: io.Discard}))
	h.nextSync(t) <- nil
	testkit.Must(p.Wait(t.Context()))
	h.syncingThread(t)
	check(t, h.Kill())
	h.wantOutput(t, "")
}

func TestATenantsSendfileWorksBesideHeldSyncs(t *testing.T) {
	config := of("", "sendfile-cases", "")
	config.Env["GODEBUG"] = "asyncpreemptoff=1" // a signal would cut a call short
	want, _ := run(t, config)
	config.Tenant = "alice"
	config.Image.Cmd = append(config.Image.Cmd, "sync-by", "fsync")
	h := startHeld(t, config)
	h.nextSync(t) <- nil
	h.wantOutput(t, want+" <nil>")
}
