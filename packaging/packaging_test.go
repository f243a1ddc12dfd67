package packaging_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/packaging"
)

func TestSystemdAcceptsTheUnits(t *testing.T) {
	names, _ := fs.Glob(packaging.Files, "systemd/*")
	args := []string{"verify", "--recursive-errors=no"}
	for _, name := range names {
		unit, err := packaging.Files.ReadFile(name)
		path := filepath.Join(t.TempDir(), filepath.Base(name))
		if err == nil { // the program must exist, and need not be installed here
			err = os.WriteFile(path, []byte(strings.ReplaceAll(string(unit), "=driftwell ", "=true ")), 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
		args = append(args, path)
	}
	// A setting that it does not know only gets a warning.
	out, err := exec.Command("systemd-analyze", args...).CombinedOutput()
	if err != nil || strings.Contains(string(out), "driftwell") || len(names) != 3 {
		t.Errorf("%v: %v\n%s", names, err, out)
	}
}
