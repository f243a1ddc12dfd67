package container

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyAnAppThatMeansToEndsAConnectionCleanly(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		args             []string
		died, needsNotes bool
	}{
		"it closes":                  {args: []string{"supervise", "accept echo close live"}},
		"it closes after its client": {args: []string{"supervise", "accept echo drain close live"}},
		"it exits":                   {args: []string{"end", "accept echo exit"}, died: true},
		"it fails under a script":    {args: []string{"supervise", "accept echo fail"}, died: true},
		"its server exits":           {args: []string{"supervise", "accept echo exit", "pause", ""}, died: true},
		"its server fails":           {args: []string{"supervise", "accept echo drain fail", "pause", ""}, died: true},
		"its server is killed":       {args: []string{"supervise", "accept echo drain die", "pause", ""}, died: true},
		"a worker exits":             {args: []string{"end", "accept fork echo exit"}},
		"a worker fails":             {args: []string{"end", "accept fork echo fail"}, died: true, needsNotes: true},
		"a worker is killed":         {args: []string{"end", "accept fork echo drain die"}, died: true, needsNotes: true},
	} {
		for kernel, on := range kernels {
			if c.needsNotes && kernel != "the kernel tells" {
				continue
			}
			t.Run(name+"/"+kernel, func(t *testing.T) {
				t.Parallel()
				if c.needsNotes {
					needHangUps(t)
				}
				app := on(start(t, probe(c.args...)))
				conn := dialWorker(t, app)
				end := app.WatchEnd(conn)
				defer end.Close()
				check(t, conn.(*net.TCPConn).CloseWrite())
				_, err := io.ReadAll(conn)
				check(t, err)
				if end.Died() != c.died {
					t.Errorf("the end is taken for a death: %v", !c.died)
				}
			})
		}
	}
}

func TestAnAppThatIsBeingStoppedEndsNoClientsConnectionCleanly(t *testing.T) {
	t.Parallel()
	app := start(t, probe("end", "accept echo await-stop close live"))
	conn := dialWorker(t, app)
	end := app.WatchEnd(conn)
	defer end.Close()
	testkit.Run(t, func(ctx context.Context) { _ = app.Stop(ctx, time.Hour) })
	_, err := io.ReadAll(conn)
	check(t, err)
	if !end.Died() {
		t.Error("the end is taken for a clean one")
	}
}

func TestOnlyACallerThatMeansToEndsACallCleanly(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	for name, c := range map[string]struct {
		args             []string
		isStopped, whole bool
	}{
		"it closes":             {args: []string{"end", "call echo close live"}, whole: true},
		"a helper exits":        {args: []string{"supervise", "call echo exit", "pause", ""}, whole: true},
		"a helper fails":        {args: []string{"supervise", "call echo fail", "pause", ""}},
		"a helper is killed":    {args: []string{"supervise", "call echo die", "pause", ""}},
		"it fails":              {args: []string{"end", "call echo fail"}},
		"it exits as it stops":  {args: []string{"end", "call echo await-stop exit"}, isStopped: true},
		"it closes as it stops": {args: []string{"end", "call echo await-stop close live"}, isStopped: true, whole: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app, takeCall := startCaller(t, c.args...)
			call := takeCall()
			if c.isStopped {
				testkit.Run(t, func(ctx context.Context) { _ = app.Stop(ctx, time.Hour) })
			}
			if _, err := io.ReadAll(call); (err == nil) != c.whole {
				t.Errorf("the call ended with %v", err)
			}
		})
	}
}

// Python does that at sys.exit, in the middle of an upload.
func TestACallThatIsClosedOnTheWayOutOfAStopIsNotWhole(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	app, takeCall := startCaller(t, "end", "call echo await-stop close exit")
	call := takeCall()
	app.fate.stopping.Store(true) // as while a sidecar takes its time to stop
	check(t, app.process.Signal(unix.SIGTERM))
	<-app.Done()
	if _, err := io.ReadAll(call); err == nil {
		t.Error("the call ended cleanly")
	}
}

func TestWhatAnAppSendsAsItStopsIsPassedOnAfterItsExit(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	config, heard := probe("end", "accept echo await-stop call say close exit"), make(chan string, 1)
	started := make(chan *Container, 1)
	config.Internal = outbound.Internal{
		Hosts: []string{"sink.internal"},
		Carry: func(ctx context.Context, call stream.Conn, _ string, _ int) error {
			app := <-started
			<-app.Done()
			app.fate.killed.Store(true) // as when the stop tidies up before the exit has been noted
			said, err := io.ReadAll(call)
			heard <- fmt.Sprintf("%s %v %v", said, err, ctx.Err())
			return call.Close()
		},
	}
	app := start(t, config)
	started <- app
	dialWorker(t, app)
	check(t, app.Stop(t.Context(), time.Hour))
	if got := <-heard; got != "farewell <nil> <nil>" {
		t.Errorf("the call gave %s", got)
	}
}

// Only with cgroup v2 alone does the kernel know a command by another group than its container.
func TestACommandThatIsKilledEndsNoCallCleanly(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	app, takeCall := startCaller(t, "pause", "")
	command := testkit.Must(app.Exec(Command{
		Args: []string{"/probe", "end", "call echo die"}, Stdout: io.Discard, Stderr: io.Discard,
	}))
	testkit.Run(t, func(ctx context.Context) { _, _ = command.Wait(ctx) })
	if _, err := io.ReadAll(takeCall()); err == nil {
		t.Error("the call ended cleanly")
	}
}

// Python does this after an uncaught exception. A peer that is connected directly gets a clean end too.
func TestACommandThatClosesOnItsWayToAFailureEndsItsCallCleanly(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	app, takeCall := startCaller(t, "pause", "")
	wait := execProbe(t, app, io.Discard, "end", "call echo close fail")
	call := takeCall()
	check(t, wait())
	_, err := io.ReadAll(call)
	if err != nil {
		t.Errorf("a call that the command has closed ended with %v", err)
	}
}

// startCaller starts an app that may call. takeCall returns a call once that has echoed a byte.
func startCaller(t *testing.T, args ...string) (app *Container, takeCall func() stream.Conn) {
	config, calls := probe(args...), make(chan stream.Conn, 1)
	config.Internal = outbound.Internal{
		Hosts: []string{"sink.internal"},
		Carry: func(_ context.Context, app stream.Conn, _ string, _ int) error { calls <- app; return nil },
	}
	return start(t, config), func() stream.Conn {
		call := <-calls
		t.Cleanup(func() { _ = call.Close() })
		testkit.Must(call.Write([]byte{1}))
		testkit.Must(io.ReadFull(call, make([]byte, 1)))
		return call
	}
}
