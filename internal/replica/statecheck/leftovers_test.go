package statecheck

import (
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyTheFilesOfFailedTrialStartsAreLeftovers(t *testing.T) {
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	defer func() { testkit.Check(t, v.Close()) }()
	head := testkit.Must(v.Head())
	defer head.Close()
	load := func() Leftovers { return LoadLeftovers(head) }
	start := func(name string, onTrial bool) volume.Inode {
		testkit.Check(t, load().Mark(head, onTrial))
		return testkit.Must(head.Create(volume.RootInode, name, volume.NewFile{Mode: 0o600}, 0)).Inode
	}
	expect := func(oldest, newest volume.Inode, want uint64) {
		t.Helper()
		if got := load().Discount(capture.Stats{Found: 1, OldestFound: oldest, NewestFound: newest}); got.Found != want {
			t.Errorf("by %+v, the files %d and %d count as %d", load(), oldest, newest, got.Found)
		}
	}
	data, wrong, retried, later := start("data", false), start("wrong", true), start("again", true), start("later", false)
	expect(wrong, retried, 0)
	expect(data, wrong, 1)
	expect(wrong, later, 1)

	withNewSecret := start("secret", true)
	testkit.Check(t, load().TakeOver(head, false))
	expect(withNewSecret, withNewSecret, 1)
	expect(wrong, wrong, 0)
	testkit.Check(t, load().TakeOver(head, true))
	expect(wrong, wrong, 1)
}
