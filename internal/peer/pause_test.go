package peer_test

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/peer/peertest"
)

const pausedEnv = "PEER_TEST_PAUSED"

// A stalled machine stops both meshes of the child process at once, and when
// they wake neither has any reason to think that the other is down.
func TestOwnPauseIsNotHeldAgainstPeers(t *testing.T) {
	if os.Getenv(pausedEnv) != "" {
		bePaused(t)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pausedEnv+"=1")
	stdin, _ := child.StdinPipe()
	stdout, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	output := bufio.NewReader(stdout)
	ready, _ := output.ReadString('\n')
	if err := child.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(2*time.Second, func() {
		_ = child.Process.Signal(syscall.SIGCONT)
		_ = stdin.Close()
	})
	rest, _ := io.ReadAll(output)
	if err := child.Wait(); err != nil {
		t.Errorf("%v: %s%s", err, ready, rest)
	}
}

func bePaused(t *testing.T) {
	a := peertest.New(t, "a", "b").Mesh("a")
	fmt.Println("ready")
	_, _ = io.ReadAll(os.Stdin)
	before := a.Stats()[0].ReceivedBytes
	peertest.Until(t, "several more heartbeats", func() bool { return a.Stats()[0].ReceivedBytes > before+300 })
	if s := a.Stats()[0]; s.Downs > 0 {
		t.Errorf("after the pause: %+v", s)
	}
}

const starvedEnv = "PEER_TEST_STARVED"

// Timers run ahead of the goroutines that the network wakes, so in a process
// that is short of CPU the beats go on while the pongs lie unread.
func TestOwnStarvationIsNotHeldAgainstPeers(t *testing.T) {
	t.Parallel()
	if os.Getenv(starvedEnv) != "" {
		beStarved(t)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), starvedEnv+"=1", "GOMAXPROCS=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func beStarved(t *testing.T) {
	const hogs = 30 // each has the one core for 10 to 20 ms at a time
	a := peertest.New(t, "a", "b").Mesh("a")
	var fed atomic.Bool
	defer fed.Store(true)
	for range hogs {
		go func() {
			for !fed.Load() {
				_ = sha256.Sum256(nil)
			}
		}()
	}
	peertest.Until(t, "pongs that took longer than the timeout", func() bool { return a.Stats()[0].Downs > 0 || a.LatestRTT("b") > time.Second })
	if s := a.Stats()[0]; s.Downs > 0 {
		t.Errorf("while starved: %+v", s)
	}
}
