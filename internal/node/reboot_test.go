package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestPreparingARebootTouchesOnlyTheLogOfANodeThatHasStopped(t *testing.T) {
	runtimeDir, dir := t.TempDir(), filepath.Join(t.TempDir(), "node")
	files := runtimeFiles(filepath.Join(runtimeDir, "a-1"))
	firstGeneration := func(string) (uint64, error) { return 0, nil }
	testkit.Check(t, PrepareReboot(filepath.Join(runtimeDir, "missing"), firstGeneration))

	testkit.Check(t, os.WriteFile(files.dirNote(), []byte(dir), 0o600))
	testkit.Check(t, os.WriteFile(files.memos(), nil, 0o600))
	testkit.Check(t, PrepareReboot(runtimeDir, firstGeneration))
	if disk.Exists(dir) {
		t.Error("it has made a directory where the node's disk should be mounted")
	}

	testkit.Check(t, os.MkdirAll(member.LogDir(dir), 0o700))
	lock := testkit.Must(datadir.Lock(dir))
	err := PrepareReboot(runtimeDir, firstGeneration)
	if err == nil || !strings.Contains(err.Error(), "still running") {
		t.Errorf("beside a running node, got %v", err)
	}
	testkit.Check(t, lock.Close())

	err = PrepareReboot(runtimeDir, func(string) (uint64, error) { return 0, os.ErrPermission })
	if !errors.Is(err, os.ErrPermission) || len(testkit.Must(os.ReadDir(member.LogDir(dir)))) > 0 {
		t.Errorf("with no way to tell a restore, it has opened the log, or says %v", err)
	}
	testkit.Check(t, PrepareReboot(runtimeDir, firstGeneration))
}
