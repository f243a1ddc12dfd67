package node

import (
	"log/slog"
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoMemoCountsOnAMachineWhoseMemoryCanGoBackUnannounced(t *testing.T) {
	inMemory := testkit.Must(os.MkdirTemp("/dev/shm", "driftwell-memos-"))
	t.Cleanup(func() { testkit.Check(t, os.RemoveAll(inMemory)) })
	n := &node{Config: Config{
		RuntimeDir: inMemory, TrustMemory: true, Credentials: controltest.NewCluster(t, 0).Load("a"),
		Logger: slog.New(slog.DiscardHandler),
	}}
	path := n.memoFile().Path
	testkit.Check(t, os.WriteFile(path, []byte("a memo"), 0o600))

	n.TrustMemory = false
	if n.memoFile() != nil || disk.Exists(path) {
		t.Error("the memos still count, or are kept for a later process")
	}
}
