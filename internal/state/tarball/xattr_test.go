package tarball

import (
	"bytes"
	"maps"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestExtendedAttributesSurviveAnExportAndAnImport(t *testing.T) {
	t.Parallel()
	want := map[string]string{"user.empty": "", "user.a=b%3D": "\x00\xff\n"}
	modes := map[string]uint32{"dir": syscall.S_IFDIR | 0o555, "file": 0o444, "sparse": 0o600}
	first, second, dir := newView(volume.Options{}), newView(volume.Options{}), t.TempDir()
	for name, mode := range modes {
		made := must(first.Create(volume.RootInode, name, volume.NewFile{Mode: mode, Born: 7}, 1)).Inode
		check(first.EditXattrs(made, 0, func(all map[string]string) error { maps.Copy(all, want); return nil }))
	}
	check(first.Truncate(must(first.Lookup(volume.RootInode, "sparse")).Inode, 2*minHoleBytes, 1))
	cut := must(first.Seal())
	defer cut.Release()
	check(cut.Check()) // as a replica would build it

	var exported, packed bytes.Buffer
	check(Export(t.Context(), first, volume.RootInode, &exported))
	check(UnpackDir(t.Context(), &exported, dir))
	check(PackDir(t.Context(), dir, &packed))
	check(Import(t.Context(), second, &packed, Options{Now: 1}))
	for name := range modes {
		if got := must(second.Xattrs(must(second.Lookup(volume.RootInode, name)).Inode)); !maps.Equal(got, want) {
			t.Errorf("%s has %q", name, got)
		}
	}
}
