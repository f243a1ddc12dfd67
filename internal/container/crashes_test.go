package container

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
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
	pids := func() ([]int, error) { return []int{worker.Process.Pid}, nil }
	w.look(pids)
	check(t, worker.Process.Signal(syscall.SIGABRT))
	eventually(t, "the crash is seen", func() bool { return w.look(pids) > 0 })
	w.look(func() ([]int, error) { return nil, syscall.EMFILE })
	w.look(pids)
	if w.look(func() ([]int, error) { return nil, nil }) != 1 || len(w.watched) > 0 {
		t.Errorf("%d crashes were counted, and %d processes are still watched", w.count, len(w.watched))
	}
}

// A server may start a process for each request, and have any number of others.
func TestTheCrashOfAProcessThatWasNeverSeenIsCounted(t *testing.T) {
	config := probe("become", "33", "brood", strconv.Itoa(maxWatched+1), "child", "exit", "child", "recover", "write", "/data/began",
		"await", "/data/go", "child", "crash", "write", "/data/crashed", "pause", "")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	check(t, os.Chmod(config.StateSource, 0o777))
	c := start(t, config)
	crashesAt := func(file string) uint64 {
		eventually(t, "the app has made "+file, func() bool {
			_, err := os.Stat(filepath.Join(config.StateSource, file))
			return err == nil
		})
		return c.Crashes()
	}
	if n := crashesAt("began"); n != 0 {
		t.Errorf("an exit and a fault that was handled count as %d crashes", n)
	}
	check(t, os.WriteFile(filepath.Join(config.StateSource, "go"), nil, 0o644))
	if crashesAt("crashed") == 0 {
		t.Error("the crash was missed")
	}
}

func TestEveryExitIsCountedThoughItLeavesNoTrace(t *testing.T) {
	// It asks about other programs, so that a mistake in this one fails.
	if err := CheckHangUps(); err != nil { // Exits then says that it has not counted, and the primary assumes the worst.
		t.Skip(err)
	}
	config := probe("write", "/data/began", "await", "/data/go", "traceless", "exit", "traceless", "crash", "write", "/data/ended", "pause", "")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	check(t, os.Chmod(config.StateSource, 0o777))
	c := start(t, config)
	exitsAt := func(file string) uint64 {
		eventually(t, "the app has made "+file, func() bool {
			_, err := os.Stat(filepath.Join(config.StateSource, file))
			return err == nil
		})
		n, counted := c.Exits()
		if !counted {
			t.Error("the kernel can count exits, and has not")
		}
		return n
	}
	before := exitsAt("began")
	check(t, os.WriteFile(filepath.Join(config.StateSource, "go"), nil, 0o644))
	if after := exitsAt("ended"); after < before+2 {
		t.Errorf("two exits took the count from %d to %d", before, after)
	}
}
