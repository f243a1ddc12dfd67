package e2e_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/creack/pty"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// shell is a `driftwell exec` of the hostile image's shell.
type shell struct {
	c      *rig.Cluster
	cmd    *exec.Cmd
	in     io.Writer
	out    *bufio.Reader
	stderr bytes.Buffer
}

func shellCommand(c *rig.Cluster, service string, flags ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(c.T.Context(), rig.Patience)
	c.T.Cleanup(cancel)
	return c.Command(ctx, append(append([]string{"exec", service}, flags...), "--", "/hostile", apps.Shell)...)
}

func openShell(c *rig.Cluster, service string, flags ...string) *shell {
	s := &shell{c: c, cmd: shellCommand(c, service, flags...)}
	in, err := s.cmd.StdinPipe()
	c.Must(err)
	out, err := s.cmd.StdoutPipe()
	c.Must(err)
	s.in, s.out, s.cmd.Stderr = in, bufio.NewReader(out), &s.stderr
	c.Must(s.cmd.Start())
	return s
}

func (s *shell) send(line string) {
	_, err := fmt.Fprintln(s.in, line)
	s.c.Must(err)
}

// ask returns the reply to a line, and passes over a terminal's echo.
func (s *shell) ask(line string) string {
	s.c.T.Helper()
	for s.send(line); ; {
		text, err := s.out.ReadString('\n')
		if err != nil {
			s.c.T.Fatalf("%s: %v; %v: %s", line, err, s.cmd.Wait(), &s.stderr)
		}
		if reply, ok := strings.CutPrefix(text, "> "); ok {
			return strings.TrimSpace(reply)
		}
	}
}

func (s *shell) expect(line, want string) {
	s.c.T.Helper()
	if reply := s.ask(line); !strings.Contains(reply, want) {
		s.c.T.Fatalf("%s: got %q, want %q", line, reply, want)
	}
}

func (s *shell) await(line, want string) {
	s.c.T.Helper()
	s.c.Eventually(line+" to give "+want, func() error {
		if reply := s.ask(line); reply != want {
			return fmt.Errorf("it gives %s", reply)
		}
		return nil
	})
}

// ends demands an exit with that status and message, and no further output.
func (s *shell) ends(code int, message string) {
	s.c.T.Helper()
	rest, _ := io.ReadAll(s.out) // a terminal ends with an error
	_ = s.cmd.Wait()
	if got := s.cmd.ProcessState.ExitCode(); got != code || bytes.Contains(rest, []byte("> ")) || !strings.Contains(s.stderr.String(), message) {
		s.c.T.Fatalf("got status %d, the output %q and %q; want %d and %q", got, rest, &s.stderr, code, message)
	}
}

func TestWhatACommandShowsIsSaved(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("cached"), "--primary", "london")
	awaitSuccessor := func() {
		s.Await("another primary", func(reported status.Service) bool {
			return reported.Primary.Site != "" && reported.Primary.Site != "london"
		})
	}

	// The command prints nothing, so only its exit status says that the write is saved.
	writer := openShell(c.At("london-1"), s.Name)
	writer.send("exit-after-writing /data/note saved")
	writer.ends(0, "")
	c.Must(c.PowerOff(t.Context(), "london-1"))
	awaitSuccessor()
	reader := openShell(c, s.Name)
	reader.expect("read /data/note", "saved")

	c.Must(c.Start(t.Context(), "london-1"))
	s.AwaitRedundant()
	c.Run("move", s.Name, "--primary", "london", "--force")
	reader.ends(125, "Its effects may be partial")

	talker, silent := openShell(c.At("london-1"), s.Name), openShell(c.At("london-1"), s.Name)
	talker.expect("read /data/note", "saved")
	silent.expect("read /data/note", "saved")
	c.Must(c.Isolate(t.Context(), "london-1", false))
	talker.send("write /data/note lost")
	silent.send("exit-after-writing /data/note lost")
	talker.ends(125, "Its effects may be partial")
	silent.ends(125, "Its effects may be partial")
	awaitSuccessor()
	openShell(c.At("rome-1"), s.Name).expect("read /data/note", "saved")
}

func TestACommandRunsLikeTheAppAndOnlyForItsOwner(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	owner := c.Tenant("owner")
	s := owner.Deploy(splitApp().With(rig.Spec{"env": map[string]string{"WHO": "app"}, "sleep": "1s"}).
		With(recordsSidecar(rig.Spec{"env": map[string]string{"WHO": "sidecar"}})), "--primary", "london")
	owner = owner.At("rome-1")
	awaitEvent := func(text string) {
		c.Eventually(text, func() error {
			if events := c.Run("events", s.Name); !bytes.Contains(events, []byte(text)) {
				return fmt.Errorf("the events are:\n%s", events)
			}
			return nil
		})
	}
	openShell(c.Tenant("stranger"), s.Name).ends(3, "there is no service named")
	awaitEvent("until the next request")

	first := openShell(owner, s.Name)
	first.expect("env WHO", "app")
	first.expect("size", "inappropriate ioctl")
	awaitEvent(`the tenant owner ran "/hostile" in the app's container`)
	expectFailure(owner, []string{"exec", s.Name, "--", "/missing"}, "exit status 126", "no such file")
	openShell(owner, s.Name, "--sidecar", "missing").ends(126, "no sidecar named")
	sidecar := openShell(owner, s.Name, "--sidecar", apps.SplitRecords)
	sidecar.expect("env WHO", "sidecar")
	sidecar.send("warn careful\nexit 7")
	sidecar.ends(7, "careful")

	// A command dies with its client, and so does all that it has started.
	before := first.ask("processes")
	abandoned := openShell(owner, s.Name)
	abandoned.expect("detach", "detached")
	c.Must(abandoned.cmd.Process.Kill())
	abandoned.ends(-1, "")
	first.await("processes", before)

	terminal := &shell{c: c, cmd: shellCommand(owner, s.Name)}
	keyboard, err := pty.StartWithSize(terminal.cmd, &pty.Winsize{Rows: 30, Cols: 100})
	c.Must(err)
	defer keyboard.Close()
	terminal.in, terminal.out = keyboard, bufio.NewReader(keyboard)
	terminal.expect("size", "30x100")
	c.Must(pty.Setsize(keyboard, &pty.Winsize{Rows: 40, Cols: 120}))
	terminal.await("size", "40x120")
	terminal.send("\x04") // only the far terminal can turn this into the end of the input
	terminal.ends(0, "")

	for range primary.MaxCommands - 1 {
		openShell(owner, s.Name).expect("env WHO", "app")
	}
	openShell(owner, s.Name).ends(4, "the most that it may have")
	first.expect("env WHO", "app") // the service has stayed awake for it
	s.Cluster = c
	s.Send("rome-1", "POST /faults/crash-sidecar", "")
	first.ends(125, "its container has ended")
}

func TestACommandInAStoppedServiceIsSavedAndGivesWayToAStart(t *testing.T) {
	t.Parallel()
	topology := threeSites()
	topology.Sites[0].Nodes = 2
	c := rig.Up(t, topology)
	owner := c.Tenant("owner")
	spec := splitApp().With(recordsSidecar(rig.Spec{"env": map[string]string{"WHO": "sidecar"}}))
	s := owner.Deploy(spec, "--primary", "london")
	s.AwaitRedundant()
	owner.Run("stop", s.Name)

	first, sidecar := openShell(owner, s.Name), openShell(owner, s.Name, "--sidecar", apps.SplitRecords)
	sidecar.expect("env WHO", "sidecar")
	sidecar.send("exit 7")
	sidecar.ends(7, "")
	first.expect("write /note saved", "")
	for _, node := range []string{"london-2", "london-1"} {
		c.Run("move", s.Name, "--primary", node, "--force")
		s.Await("the move", func(seen status.Service) bool { return string(seen.Primary.Node) == node })
	}
	first.ends(125, "")

	last := openShell(owner, s.Name)
	last.expect("read /note", "saved")
	owner.Run("start", s.Name)
	last.ends(125, "")
	openShell(owner, s.Name).expect("read /note", "saved")
}

// docs/deploying.md: if the primary moves or is replaced by a deploy, the command is killed and exec exits with 125.
func TestADumpThatAMoveCutsShortDoesNotSucceed(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string]rig.Spec{"no grace": {"stop_grace": "0s"}, "stop_grace": {"stop_grace": "5s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			spec := errandSpec().With(changes)
			s := c.Deploy(spec, "--primary", "london")
			s.AwaitRedundant()
			for _, change := range [][]string{
				{"move", s.Name, "--primary", "paris", "--force"},
				{"deploy", c.WriteSpec(spec.With(rig.Spec{"env": map[string]string{"RELEASE": "2"}}))},
			} {
				cmd, _, out := errandStart(c, "dump")
				_, err := out.ReadString('\n')
				c.Must(err)
				c.Run(change...)
				rest, _ := io.ReadAll(out)
				_ = cmd.Wait()
				if rows, status := 1+bytes.Count(rest, []byte("\n")), cmd.ProcessState.ExitCode(); rows < 300 && status != 125 {
					t.Errorf("%s: exec exited with %d and said %q, after %d of 300 rows", change[0], status, cmd.Stderr, rows)
				} else {
					t.Logf("%s: status %d after %d rows: %s", change[0], status, rows, cmd.Stderr)
				}
			}
		})
	}
}

func TestAMoveWaitsForACommand(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome", "dublin"))
	s := c.Deploy(rig.Hostile("journal"), "--primary", "london")
	for earlier, args := range [][]string{{"move", s.Name, "--primary", "paris"}, {"node", "drain", "paris-1"}} {
		sh := openShell(c, s.Name)
		sh.ask("write /data/note saved")
		move := c.Command(t.Context(), args...)
		c.Must(move.Start())
		c.Eventually("the move to wait", func() error {
			events, err := c.Try("events", s.Name)
			if bytes.Count(events, []byte("handover-waiting")) <= earlier {
				return fmt.Errorf("the events are (%w):\n%s", err, events)
			}
			return nil
		})
		sh.expect("read /data/note", "saved")
		sh.send("exit-after-writing /data/note done")
		sh.ends(0, "")
		c.Must(move.Wait())
	}
}
