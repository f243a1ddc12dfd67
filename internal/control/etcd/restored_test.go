package etcd_test

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/controltest"
)

func TestAMemberWhoseDataHasGoneBackSaysWhatToDo(t *testing.T) {
	t.Parallel()
	const inChild = "DRIFTWELL_TEST_RESTORED_MEMBER"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
		child.Env = append(os.Environ(), inChild+"=1", "TMPDIR="+t.TempDir())
		said, err := child.CombinedOutput()
		if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "empty its directory, and start it with --enter-through") {
			t.Errorf("%v: %.4000s", err, said)
		}
		return
	}
	c := controltest.NewCluster(t, 3)
	c.Members[0].Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	client := connect(t, c, "node")
	// A write that the member answers is on its disk, or soon will be.
	write := func() {
		await(t, "a write", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := client.Put(ctx, "key", "value")
			return err == nil
		})
	}
	c.Stop(0)
	snapshot := t.TempDir()
	check(t, os.CopyFS(snapshot, os.DirFS(c.Members[0].Dir)))
	for { // A new leader counts on nothing, so this goes on until one stays.
		c.Start(0)
		write()
		write()
		c.Stop(0)
		check(t, os.RemoveAll(c.Members[0].Dir))
		check(t, os.CopyFS(c.Members[0].Dir, os.DirFS(snapshot)))
	}
}
