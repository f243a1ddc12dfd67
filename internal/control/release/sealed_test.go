package release_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStampHasTheReleaseOfItsCutAndNotOfTheHead(t *testing.T) {
	head := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{})).Head())
	promote := func(number id.Release) {
		if err := (release.History{{Number: number, State: release.Current}}).Store(head); err != nil {
			t.Fatal(err)
		}
	}
	promote(1)
	sealed := release.WatchSeals(head)
	for want := id.Release(1); want <= 3; want++ {
		cut := testkit.Must(head.Seal())
		promote(want + 1)
		if got := sealed.After(cut); got != want {
			t.Errorf("the cut of release %d is stamped with %d", want, got)
		}
		cut.Release()
	}
}
