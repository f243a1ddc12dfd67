package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// BenchmarkReleases runs one command after another, each under a load of its own,
// and prints what the clients waited. It has no targets.
func BenchmarkReleases(b *testing.B) {
	const rate, calm = 1000, 3 * time.Second
	c := Up(b, rig.Sites(20*time.Millisecond, "london", "paris", "rome"), 2*StateBytes())
	service := Deploy(c, Quaystall(), Seed(b, StateBytes()), "london")
	bad := c.WriteSpec(service.Spec.With(rig.Spec{"port": 9, "limits": rig.Spec{"start_timeout": "5s"}}))
	backup := filepath.Join(b.TempDir(), "backup")
	for _, step := range []struct {
		name  string
		args  []string
		fails bool
	}{
		{"nothing", []string{"releases", service.Name}, false},
		{"a good deploy", []string{"deploy", c.WriteSpec(c.Rebuilt(service.Spec, "2"))}, false},
		{"a bad deploy", []string{"deploy", bad}, true},
		{"a bad deploy with no rehearsal", []string{"deploy", bad, "--skip-rehearsal"}, true},
		{"a backup", []string{"backup", service.Name, backup}, false},
		{"a restore beside it", []string{"restore", backup, "--name", "twin", "--live"}, false},
	} {
		clients := service.Load(Clients(load.Config{Rate: rate}))
		Hold(b, calm)
		began, command := time.Now(), c.Command(b.Context(), step.args...)
		if out, err := command.CombinedOutput(); (err != nil) != step.fails {
			b.Fatalf("%s: %v\n%s", step.name, err, out)
		}
		took := time.Since(began).Round(10 * time.Millisecond)
		Hold(b, calm)
		memory := spec.FormatSize(command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss * KiB)
		fmt.Printf("\n%s took %v, and the command at most %s of memory\n%v", step.name, took, memory, clients.Check(check.Options{}).Summary)
	}
	info, err := os.Stat(backup)
	c.Must(err)
	fmt.Printf("the backup of %s takes %s\n", spec.FormatSize(StateBytes()), spec.FormatSize(info.Size()))
}
