package capture

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestTrialFilesChild(t *testing.T) {
	dir := os.Getenv("FILES")
	if dir == "" {
		t.Skip()
	}
	check(t, os.Chdir(dir))
	for i := range 20000 {
		check(t, os.WriteFile(fmt.Sprint("f", i), []byte("file"), 0o666))
	}
	for pass := range 3 {
		began := time.Now()
		for i := range 20000 {
			_, err := os.ReadFile(fmt.Sprint("f", i))
			check(t, err)
		}
		if pass > 0 {
			fmt.Printf("%.1f ", time.Since(began).Seconds()*50)
		}
	}
	os.Exit(0)
}

func TestTrialFiles(t *testing.T) {
	dir := t.TempDir()
	if os.Getenv("PLAIN") == "" {
		view, err := newVolume(t, volume.Options{}).Head()
		check(t, err)
		t.Cleanup(view.Close)
		dir = mountView(t, view, Options{Locks: true}).Dir()
	}
	cmd := exec.Command(os.Args[0], "-test.run", "TrialFilesChild")
	cmd.Env, cmd.Stdout = append(os.Environ(), "FILES="+dir), os.Stdout
	check(t, cmd.Run())
}
