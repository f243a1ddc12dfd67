package tail

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARecoveredCopyStillKnowsThatAWriteWasRunning(t *testing.T) {
	disk := crashdisk.New(1)
	v := testkit.Must(volume.Create(disk, "v", volume.Options{}))
	testkit.Check(t, follow.Found(v, []byte{0}))
	f := testkit.Must(follow.New(v))
	for i, e := range []entry.Entry{{Kind: entry.Report}, {Kind: entry.Plan, Payload: []byte("plan")}, {Kind: entry.Placement, Payload: []byte("orders")}} {
		testkit.Must(f.Apply(1, e.Encode(), []byte{byte(i + 1)}))
	}
	testkit.Check(t, Refound(v))
	disk.Crash()
	f = testkit.Must(follow.New(testkit.Must(volume.Open(disk, "v", volume.Options{}))))
	if f.Moment().Quiet || len(f.Plan()) > 0 || string(f.Placement()) != "orders" || !bytes.Equal(f.Mark(), driver.FoundingMark()) {
		t.Errorf("it has %+v, the plan %q, the placement %q and the mark %v", f.Moment(), f.Plan(), f.Placement(), f.Mark())
	}
}

func TestNoDamageToALogThatWasSetAsideGoesUnsaid(t *testing.T) {
	t.Parallel()
	dir, fsys := filepath.Join(t.TempDir(), "copy"), disk.OS{}
	v := testkit.Must(volume.Create(fsys, dir, volume.Options{}))
	testkit.Check(t, follow.Found(v, driver.FoundingMark()))
	var log operator.Remains
	testkit.Must(Locate(&log, v))
	testkit.Check(t, v.Close())
	log.LogEnd = group.Position{Term: log.Copy.Term, Index: log.Copy.Index + 1}
	log.Log = []operator.Stretch{{After: log.Copy, Ends: []group.Position{log.LogEnd}}}
	testkit.Check(t, Save(fsys, dir, log, func(_ operator.Leg, visit func(driver.Entry) error) error {
		return visit(driver.Entry{Index: log.LogEnd.Index, Term: log.LogEnd.Term, Data: entry.Entry{Kind: entry.Placement, Payload: []byte("orders")}.Encode()})
	}))
	complaints := func() []string {
		v, unused, err := Open(fsys, dir)
		testkit.Check(t, err)
		testkit.Check(t, v.Close())
		return unused
	}
	if said := complaints(); len(said) > 0 {
		t.Fatalf("of a sound log it says %q", said)
	}
	path := filepath.Join(dir, LogName)
	sound := testkit.Must(os.ReadFile(path))
	for i := range sound {
		damaged := bytes.Clone(sound)
		damaged[i] ^= 1
		testkit.Check(t, os.WriteFile(path, damaged, 0o600))
		if len(complaints()) == 0 {
			t.Errorf("it says nothing of a flipped bit in byte %d of %d", i, len(sound))
		}
	}
}
