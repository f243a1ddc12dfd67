package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/version"
)

func TestADirectoryInANewerFormatIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	check(t, datadir.StampFormat(dir, version.Newest))
	check(t, datadir.StampFormat(dir, version.Newest))
	check(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(datadir.FormatPrefix, version.Newest+1)), nil, 0o600))

	err := Run(t.Context(), Config{Dir: dir, Credentials: controltest.NewCluster(t, 0).Load("a"), Logger: slog.New(slog.DiscardHandler)})
	if err == nil || !strings.Contains(err.Error(), "run the newer driftwell") {
		t.Errorf("the node said %v", err)
	}
	if entries, _ := os.ReadDir(dir); len(entries) != 2 {
		t.Errorf("the directory now holds %v", entries)
	}
}
