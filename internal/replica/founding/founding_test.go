package founding

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func newHead(t *testing.T) *volume.View {
	v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
	t.Cleanup(func() { testkit.Check(t, v.Close()) })
	return testkit.Must(v.Head())
}

func TestABackupWhoseRecordOfJobsIsHugeOrMalformedIsRefused(t *testing.T) {
	for _, c := range []struct {
		record    any
		sizeBytes int64
		refusal   string
	}{
		{record: map[string][]string{"done": {"a"}}},
		{record: map[string][]string{"done": {"a"}}, sizeBytes: 64 << 20, refusal: "may have 1048576"},
		{record: map[string]int{"done": 1}, refusal: "which jobs have run"},
	} {
		source, backup := newHead(t), new(bytes.Buffer)
		testkit.Check(t, systemfile.DeployJobs.Store(source, c.record))
		if c.sizeBytes > 0 {
			testkit.Check(t, source.Truncate(testkit.Must(systemfile.DeployJobs.Stat(source)).Inode, c.sizeBytes, 0))
		}
		testkit.Check(t, tarball.Export(t.Context(), source, volume.SystemInode, backup))
		err := RestoreLedger(t.Context(), newHead(t), backup, 1<<30)
		if (err != nil) != (c.refusal != "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("with %v the restore gave %v", c, err)
		}
	}
}

func TestABackupThatHoldsAnAlarmOrLeftoversIsRestoredWithoutThem(t *testing.T) {
	source, restored, backup := newHead(t), newHead(t), new(bytes.Buffer)
	testkit.Check(t, systemfile.Alarm.Store(source, "as 0.4.0 kept one"))
	testkit.Check(t, statecheck.Leftovers{}.Mark(source, true))
	testkit.Check(t, tarball.Export(t.Context(), source, volume.SystemInode, backup))
	testkit.Check(t, RestoreLedger(t.Context(), restored, backup, 1<<20))
	if left := testkit.Must(restored.ReadDir(volume.SystemInode, "", 0)); len(left) > 0 {
		t.Errorf("the new incarnation inherits %v", left)
	}
}
