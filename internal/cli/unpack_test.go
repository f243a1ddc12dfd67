package cli

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnExportTakesThePlaceOfAnEmptyDirectoryIfItCan(t *testing.T) {
	sh := newShell(t)
	sh.withCluster()
	sh.write("state/stalls", "figs")
	sh.run("deploy $DIR/driftwell.yaml --import $DIR/state", exitOK)
	testkit.Check(t, errors.Join(os.Mkdir(sh.path("empty"), 0o755), os.Symlink("empty", sh.path("link"))))
	sh.run("export shop $DIR/link/", exitOK)
	if data, err := os.ReadFile(sh.path("empty/stalls")); string(data) != "figs" {
		t.Errorf("where the link leads, the export holds %q, %v", data, err)
	}

	mounted := loopdisk.Disk(sh.dir)
	testkit.Check(t, mounted.Format(64<<20))
	t.Cleanup(func() { testkit.Check(t, mounted.Unmount()) })
	testkit.Check(t, os.RemoveAll(sh.path("disk/lost+found")))
	sh.run("export shop $DIR/disk", exitUsage)
	if _, err := os.Stat(sh.path("disk/stalls")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("looking for an export in the mount point gives %v", err)
	}
}

func TestAnExportDoesNotReplaceTheCurrentDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	if _, err := exportTarget("."); err == nil {
		t.Error("the user's shell would be left in a directory that has been removed")
	}
}
