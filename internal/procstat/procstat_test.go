package procstat

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAProcessIsExitingFromItsDeathOnWhateverItsName(t *testing.T) {
	name := filepath.Join(t.TempDir(), ") 4 4 4 4 4 4 4")
	testkit.Check(t, os.Symlink(testkit.Must(exec.LookPath("sleep")), name))
	child := &exec.Cmd{Path: name, Args: []string{"sleep", "600"}}
	testkit.Check(t, child.Start())
	pid := child.Process.Pid
	if Exiting(pid) {
		t.Error("a living process is exiting")
	}
	testkit.Check(t, child.Process.Kill())
	testkit.Await(t, "a process that nobody has waited for is exiting", func() bool { return Exiting(pid) })
	if _ = child.Wait(); !Exiting(pid) {
		t.Error("a process that is gone lives")
	}
}
