package primary

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestAStampHasTheReleaseOfItsCutAndNotOfTheHead(t *testing.T) {
	head := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{})).Head())
	promote := func(number id.Release) {
		if err := (release.History{{Number: number, State: release.Current}}).Store(head); err != nil {
			t.Fatal(err)
		}
	}
	promote(1)
	sealed := releaseIn(head)
	for want := id.Release(1); want <= 3; want++ {
		cut := testkit.Must(head.Seal())
		promote(want + 1)
		if sealed = sealed.after(cut, head); sealed.number != want {
			t.Errorf("the cut of release %d is stamped with %d", want, sealed.number)
		}
		cut.Release()
	}
}

func TestACutIsStampedOnlyOnceTheUpgradeHasFinished(t *testing.T) {
	p := &Primary{cfg: Config{Gate: version.NewGate(3)}}
	report := func() []byte {
		return p.conclude(entry.Entry{Kind: entry.Report}, &shipment{version: 7, release: 2}).Encode()
	}
	if old := report(); string(old) != "\x01" {
		t.Errorf("the previous release cannot read %x", old)
	}
	p.cfg.Gate.Raise(4)
	stamp := testkit.Must(entry.Decode(report())).Stamp
	if stamp.UnixNano == 0 || stamp.Version != 7 || stamp.Release != 2 {
		t.Errorf("the stamp is %+v", stamp)
	}
}
