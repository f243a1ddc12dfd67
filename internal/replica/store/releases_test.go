package store

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACopyThatNeverLeadsGivesItsReadersTheCurrentQuota(t *testing.T) {
	v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{QuotaBytes: 64 << 20}))
	defer func() { testkit.Check(t, v.Close()) }()
	s := Store{
		Volume: v, Reader: reader.New(reader.Config{Volume: v}),
		cfg: Config{Sandbox: new(sandbox.Sandbox), OnReleases: func(*Releases) {}},
	}
	defer s.Reader.Close()
	head := testkit.Must(v.Head())
	defer head.Close()
	for i, want := range []int64{64 << 20, 1 << 30, 0} {
		current := release.Release{Number: id.Release(i + 1), State: release.Current}
		current.Spec.Resources.DiskBytes = want
		testkit.Check(t, release.History{current}.Store(head))
		cut := testkit.Must(head.Seal())
		testkit.Check(t, v.Commit(cut.Version(), nil))
		cut.Release()
		testkit.Check(t, s.loadReleases())

		view := v.View()
		if _, got, _ := view.Usage(); got != want {
			t.Errorf("the quota of release %d is %d, want %d", current.Number, got, want)
		}
		view.Close()
	}
}
