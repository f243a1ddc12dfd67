package cgroup

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// It lowers the whole process's limit, so it runs alone.
func TestAGroupThatCannotBeReadDoesNotPassForEmpty(t *testing.T) {
	g := Group{"freezer": t.TempDir()}
	testkit.Check(t, Group{"freezer": filepath.Join(g["freezer"], "gone")}.Kill(0))
	var limit syscall.Rlimit
	testkit.Check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_, listed := g.Pids()
	killed := g.Kill(time.Millisecond)
	testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if !errors.Is(listed, syscall.EMFILE) || !errors.Is(killed, syscall.EMFILE) {
		t.Errorf("with no descriptor left, Pids returns %v and Kill returns %v", listed, killed)
	}
}
