package container

import (
	"os/exec"
	"syscall"
	"testing"
)

// A process stays in its control group for a while after its connections have closed, and the next request may have begun by then.
func TestAProcessThatIsSlowToDieIsOneCrash(t *testing.T) {
	var w crashes
	defer w.close()
	worker := exec.Command("sleep", "3600")
	worker.Dir = t.TempDir() // for its core
	check(t, worker.Start())
	defer func() { _, _ = worker.Process.Kill(), worker.Wait() }()
	pids := []int{worker.Process.Pid}
	w.look(pids)
	check(t, worker.Process.Signal(syscall.SIGABRT))
	eventually(t, "the crash is seen", func() bool { return w.look(pids) > 0 })
	if w.look(pids); w.look(nil) != 1 || len(w.watched) > 0 {
		t.Errorf("%d crashes were counted, and %d processes are still watched", w.count, len(w.watched))
	}
}
