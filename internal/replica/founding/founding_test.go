package founding

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestABackupThatHoldsAnAlarmOrLeftoversIsRestoredWithoutThem(t *testing.T) {
	newHead := func() *volume.View {
		v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
		t.Cleanup(func() { testkit.Check(t, v.Close()) })
		return testkit.Must(v.Head())
	}
	source, restored, backup := newHead(), newHead(), new(bytes.Buffer)
	testkit.Check(t, systemfile.Alarm.Store(source, "as 0.4.0 kept one"))
	testkit.Check(t, statecheck.Leftovers{}.Mark(source, true))
	testkit.Check(t, tarball.Export(t.Context(), source, volume.SystemInode, backup))
	testkit.Check(t, RestoreLedger(t.Context(), restored, backup, 1<<20))
	if left := testkit.Must(restored.ReadDir(volume.SystemInode, "", 0)); len(left) > 0 {
		t.Errorf("the new incarnation inherits %v", left)
	}
}
