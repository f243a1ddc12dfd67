package tarball

import (
	"bytes"
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// This volume is in disk format 1, with two checkpoints and an export.
// It has links of both kinds, a pipe, holes and zeros.
func TestAVolumeAndAnArchiveOfAnEarlierVersionStillServe(t *testing.T) {
	dir, saved, opts := t.TempDir(), must(os.ReadFile("testdata/format1/state.tar")), volume.Options{QuotaBytes: 1 << 30}
	check(os.CopyFS(dir, os.DirFS("testdata/format1/volume")))
	export := func(view *volume.View) []byte {
		var stream bytes.Buffer
		check(Export(t.Context(), view, volume.RootInode, &stream))
		return stream.Bytes()
	}
	v, restored := must(volume.Open(disk.OS{}, dir, opts)), newView(opts)
	head := must(v.Head())
	check(Import(t.Context(), restored, bytes.NewReader(saved), Options{}))
	if !bytes.Equal(export(head), saved) || !bytes.Equal(export(restored), saved) {
		t.Fatal("the volume or the archive holds other files than it did")
	}

	must(head.WriteAt(must(head.Lookup(volume.RootInode, "second")).Inode, append([]byte("new"), make([]byte, 30_000)...), 5000, 1))
	changed, cut := export(head), must(head.Seal())
	check(cut.Check(), v.Commit(cut.Version(), nil))
	must(v.Checkpoint())
	check(v.Close())
	v = must(volume.Open(disk.OS{}, dir, opts))
	defer func() { check(v.Close()) }()
	if !bytes.Equal(export(v.View()), changed) || bytes.Equal(changed, saved) {
		t.Error("a change was lost")
	}
}
