package lostfiles

import (
	"archive/tar"
	"errors"
	"io"
	"maps"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func put(view *volume.View, dir volume.Inode, name, text string, now int64) {
	attr, err := view.Lookup(dir, name)
	if err != nil {
		attr = testkit.Must(view.Create(dir, name, volume.NewFile{Mode: syscall.S_IFREG | 0o600}, now))
	}
	testkit.Must(view.WriteAt(attr.Inode, []byte(text), 0, now))
}

func TestOnlyFilesThatDifferAreKeptAndOnlyIfTheyFit(t *testing.T) {
	fs := crashdisk.New(1)
	v := testkit.Must(volume.Create(fs, "v", volume.Options{}))
	defer func() { testkit.Check(t, v.Close()) }()
	head := testkit.Must(v.Head())
	defer head.Close()
	put(head, volume.RootInode, "same", "1", 1)
	put(head, volume.RootInode, "changed", "1", 1)
	testkit.Must(head.Seal()).Release()
	testkit.Check(t, v.Commit(head.Version(), nil))
	committed := v.View()
	defer committed.Close()
	put(head, volume.RootInode, "changed", "2", 2)
	dir := testkit.Must(head.Create(volume.RootInode, "new", volume.NewFile{Mode: syscall.S_IFDIR | 0o700}, 2))
	put(head, dir.Inode, "save", "3", 2)

	testkit.Must(Keep(fs, "v/kept.tar", head, committed, 1<<20))
	if _, err := Keep(fs, "v/kept.tar", head, committed, 1); err == nil {
		t.Error("files were kept without room for them")
	}
	if count := testkit.Must(Keep(fs, "v/kept.tar", committed, committed, 0)); count != 0 {
		t.Errorf("a view differs from itself in %d files", count)
	}

	file, got := testkit.Must(fs.Open("v/kept.tar")), map[string]string{}
	for files := tar.NewReader(io.NewSectionReader(file, 0, testkit.Must(file.Size()))); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		testkit.Check(t, err)
		got[header.Name] = string(testkit.Must(io.ReadAll(files)))
	}
	if want := map[string]string{"changed": "2", "new/save": "3"}; !maps.Equal(got, want) {
		t.Errorf("the archive has %v, want %v", got, want)
	}
}
