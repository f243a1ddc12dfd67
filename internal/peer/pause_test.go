package peer_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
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
