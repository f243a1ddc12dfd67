package e2e_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// twin is a copy of london-1's disk, on which a service with f = 0 has its only voter.
type twin struct {
	*rig.Service
	t    *testing.T
	args []string
}

func newTwin(t *testing.T) twin {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler().With(rig.Spec{"f": 0, "consistency": "linearizable"}), "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "before")
	machines := testkit.Must(c.Status(t.Context()))
	argsOf := func(node string) []string {
		line := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", machines.Node(node).Pid)))
		return strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")[1:]
	}
	dir, paris := filepath.Join(t.TempDir(), "copy"), argsOf("paris-1")
	c.Eventually("a copy of the disk", func() error { return exec.Command("cp", "-axT", machines.Node("london-1").Dir, dir).Run() })
	// The simulated network takes it to be in Paris.
	return twin{s, t, append(argsOf("london-1"), "--dir", dir, "--gateway", "127.0.0.1:0", "--admin", "127.0.0.1:0", "--source-ip", paris[slices.Index(paris, "--source-ip")+1])}
}

// start returns a channel for its exit. Unless it has an address of its own, it advertises the original's.
func (w twin) start(ownAddress bool) <-chan error {
	listener := testkit.Must(net.Listen("tcp", "127.77.0.1:0")) // Nobody else takes ports there.
	args := slices.Concat(w.args, []string{"--peer", listener.Addr().String()})
	testkit.Check(w.t, listener.Close())
	if ownAddress {
		args = append(args, "--advertise", listener.Addr().String())
	}
	cmd := exec.Command(testkit.Must(rig.Binary()), args...)
	cmd.Stderr = w.t.Output()
	testkit.Check(w.t, cmd.Start())
	exit := make(chan error, 1)
	go func() { exit <- cmd.Wait(); close(exit) }()
	w.t.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt)
		for range exit {
		}
	})
	return exit
}

// takeOver starts it while the original is out of reach.
func (w twin) takeOver() {
	w.start(true)
	w.Cluster.Eventually("a write at the copy", func() error {
		if answer := w.Send("paris-1", "PUT /files/a", "at the copy"); answer.Status != 200 {
			return fmt.Errorf("status %d", answer.Status)
		}
		return nil
	})
}

func (w twin) expectEnd(exit <-chan error, within time.Duration) {
	select {
	case err := <-exit:
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 {
			w.t.Fatalf("the copy ended with %v", err)
		}
	case <-time.After(within):
		w.t.Fatal("the copy runs beside the original")
	}
}

// startAtSameAddress returns once a copy that advertises the original's address has looked for that in vain.
func (w twin) startAtSameAddress() <-chan error {
	listener := testkit.Must(net.Listen("tcp", "127.77.0.1:0"))
	testkit.Check(w.t, listener.Close())
	w.args = append(w.args, "--gateway", listener.Addr().String())
	exit, client := w.start(false), http.Client{Timeout: time.Second}
	w.Cluster.Eventually("the copy's gateway", func() error {
		answer, err := client.Get("http://" + listener.Addr().String())
		if err != nil {
			return err
		}
		return answer.Body.Close()
	})
	return exit
}

func TestACopyOfARunningMachineDoesNotStart(t *testing.T) {
	t.Parallel()
	w := newTwin(t)
	w.Expect("200", "paris-1", "PUT /files/a", "after")
	for _, ownAddress := range []bool{false, true} {
		w.expectEnd(w.start(ownAddress), time.Minute)
	}
	stateExpectFile(t, w.Service, "once the copy has been refused", "a", "after")
}

func TestAMachineThatReturnsEndsIfItsCopyHasTakenOver(t *testing.T) {
	t.Parallel()
	w := newTwin(t)
	w.Cluster.Must(w.Cluster.Isolate(t.Context(), "london-1", false))
	w.takeOver()
	w.expectTheOriginalToGiveWay()
}

// expectTheOriginalToGiveWay lets the two hear of each other.
func (w twin) expectTheOriginalToGiveWay() {
	c := w.Cluster
	c.Must(c.Heal(w.t.Context()))
	c.Eventually("the original's end", func() error {
		if testkit.Must(c.Status(w.t.Context())).Node("london-1").Up {
			return errors.New("it runs on")
		}
		return nil
	})
	stateExpectFile(w.t, w.Service, "once the original has ended", "a", "at the copy")
}

func TestACopyAtTheSameAddressEndsOnceTheOriginalAnswers(t *testing.T) {
	t.Parallel()
	w := newTwin(t)
	w.Cluster.Must(w.Cluster.Pause(t.Context(), "london-1"))
	exit := w.startAtSameAddress()
	w.Cluster.Must(w.Cluster.Resume(t.Context(), "london-1"))
	w.expectEnd(exit, time.Minute)
	stateExpectFile(t, w.Service, "once the copy has ended", "a", "before")
}

// Neither reaches the other, as when the address leads each to itself. But a third node and the catalog hear both.
func TestACopyAtTheSameAddressEndsThoughOnlyOthersHearBoth(t *testing.T) {
	t.Parallel()
	w := newTwin(t)
	w.Cluster.Must(w.Cluster.Cut(t.Context(), "paris-1", "london-1", false))
	w.expectEnd(w.startAtSameAddress(), 12*time.Second)
	w.Cluster.Must(w.Cluster.Heal(t.Context()))
	stateExpectFile(t, w.Service, "once the copy has ended", "a", "before")
}

// Neither can know of the other. This is outside the fault model.
func TestAMachineThatIsCutOffServesBesideItsCopyUntilItHearsOfIt(t *testing.T) {
	t.Parallel()
	w := newTwin(t)
	w.Cluster.Must(w.Cluster.Isolate(t.Context(), "london-1", false))
	w.takeOver()
	if body := w.Expect("200", "london-1", "GET /files/a", "").Body; body != "before" {
		t.Errorf("the original answers with %q", body)
	}
	w.expectTheOriginalToGiveWay()
}
