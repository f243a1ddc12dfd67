package tail

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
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
