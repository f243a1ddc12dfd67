package e2e_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// To Go's runtime, SIGQUIT is a crash like a panic or a lack of memory.
func TestSystemdStartsADaemonAgainAfterACrash(t *testing.T) {
	t.Parallel()
	for _, daemon := range []string{"node", "catalog"} {
		unit := string(testkit.Must(os.ReadFile("../../packaging/systemd/driftwell-" + daemon + ".service")))
		// The program waits at a pipe, where it expects a file.
		pipe := filepath.Join(t.TempDir(), "driftwell.yaml")
		testkit.Check(t, syscall.Mkfifo(pipe, 0o600))
		cmd := exec.Command("sh", "-c", `ulimit -c 0 && exec "$@"`, "sh", testkit.Must(rig.Binary()), "check", pipe)
		cmd.Env = []string{}
		for _, setting := range regexp.MustCompile(`(?m)^Environment=(.*)`).FindAllStringSubmatch(unit, -1) {
			cmd.Env = append(cmd.Env, setting[1])
		}
		testkit.Check(t, cmd.Start())
		var writer *os.File
		testkit.Await(t, "the program to open the pipe", func() bool {
			writer, _ = os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return writer != nil
		})
		testkit.Check(t, cmd.Process.Signal(syscall.SIGQUIT))
		err := cmd.Wait()
		testkit.Check(t, writer.Close())
		if final := regexp.MustCompile(`RestartPreventExitStatus=(.*)`).FindStringSubmatch(unit)[1]; err == nil || strconv.Itoa(cmd.ProcessState.ExitCode()) == final {
			t.Errorf("a %s that crashes ends with %v, and stays down", daemon, err)
		}
	}
}
