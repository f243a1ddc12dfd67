package statecheck

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/tarball"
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

func TestLeftoversOutlastABackupThatNumbersTheFilesAnew(t *testing.T) {
	newHead := func() *volume.View {
		return testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{})).Head())
	}
	head, restored := newHead(), newHead()
	create := func(view *volume.View, name string) volume.Inode {
		return testkit.Must(view.Create(volume.RootInode, name, volume.NewFile{Mode: 0o600}, 0)).Inode
	}
	testkit.Must(head.Link(create(head, "b"), volume.RootInode, "y", 0))
	create(head, "e")
	testkit.Check(t, LoadLeftovers(head).Mark(head, true))
	create(head, "z")
	create(head, "a")
	testkit.Must(head.Link(create(head, "c"), volume.RootInode, "f", 0))

	var backup bytes.Buffer
	testkit.Check(t, tarball.Export(t.Context(), head, volume.RootInode, &backup))
	testkit.Check(t, tarball.Import(t.Context(), restored, &backup, tarball.Options{}))
	testkit.Check(t, RestoreLeftovers(restored, testkit.Must(LoadLeftovers(head).InOrder(head))))
	create(restored, "later")
	for name, want := range map[string]uint64{"a": 0, "b": 1, "c": 0, "e": 1, "f": 0, "y": 1, "z": 0, "later": 1} {
		inode := testkit.Must(restored.Lookup(volume.RootInode, name)).Inode
		got := LoadLeftovers(restored).Discount(capture.Stats{Found: 1, OldestFound: inode, NewestFound: inode})
		if got.Found != want {
			t.Errorf("%s counts as %d files of data", name, got.Found)
		}
	}
}
