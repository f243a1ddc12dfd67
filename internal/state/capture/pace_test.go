package capture

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The mount is on a tmpfs, which has no such limit, so that no failure of this test can slow a disk.
func TestPacingSetsTheLimitOfItsOwnMountEvenIfThatIsDetached(t *testing.T) {
	t.Parallel()
	head, beneath := testkit.Must(newVolume(t, volume.Options{}).Head()), t.TempDir()
	check(t, unix.Mount("tmpfs", beneath, "tmpfs", 0, ""))
	t.Cleanup(func() { check(t, unix.Unmount(beneath, unix.MNT_DETACH)) })
	m := testkit.Must(New(filepath.Join(beneath, "mount"), head, Options{}))
	t.Cleanup(func() { check(t, m.Close()) })
	setting := testkit.Must(writebackSettings(m.Dir())) + "max_ratio_fine"
	if _, err := os.Stat(setting); err != nil {
		t.Skip("this kernel has no limit as low as that")
	}
	limit := func() int {
		return testkit.Must(strconv.Atoi(strings.TrimSpace(string(testkit.Must(os.ReadFile(setting))))))
	}
	usual := limit()
	check(t, unix.Unmount(m.Dir(), unix.MNT_DETACH))
	m.Pace(1)
	paced := limit()
	m.Pace(0)
	// The kernel keeps it as a share of the machine's limit, which moves with the free memory.
	if lifted := limit(); paced >= usual || paced >= lifted {
		t.Errorf("the limit went from %d millionths to %d, and then to %d", usual, paced, lifted)
	}
}

// That is so of the usual limit where vm.dirty_bytes is low.
func TestALimitAboveTheMachinesStillLiftsALowerOne(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.Pace(1)
	check(t, limitDirtyPages(p.pacing.settings, 1<<50))
	if percent := testkit.Must(os.ReadFile(p.pacing.settings + "max_ratio")); string(percent) != "100\n" {
		t.Errorf("the mount may have %s%% of the machine's dirty pages", percent)
	}
}
