package archive

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// sampleImage has a state directory at /var/wiki, and other ways to name one.
func sampleImage(t *testing.T) string {
	root := t.TempDir()
	in := func(name string) string { return filepath.Join(root, name) }
	check(
		os.MkdirAll(in("var/wiki/cache"), 0o755),
		os.WriteFile(in("var/wiki/start"), []byte("welcome"), 0o600),
		os.WriteFile(in("var/wiki/cache/old"), nil, 0o600),
		os.Chown(in("var/wiki"), 33, 34),
		os.Chmod(in("var/wiki"), 0o700),
		os.Symlink("/var/wiki", in("link")),
		os.Symlink("../../../../../../etc", in("escape")),
	)
	return root
}

func namesIn(view *volume.View, dir volume.Inode) (names []string) {
	for _, entry := range must(view.ReadDir(dir, "", 0)) {
		names = append(names, entry.Name)
	}
	return names
}

func TestANewStateBeginsAsTheImageHasIt(t *testing.T) {
	var imported bytes.Buffer
	from := t.TempDir()
	check(os.WriteFile(filepath.Join(from, "mine"), nil, 0o600), PackDir(t.Context(), from, &imported))

	for name, c := range map[string]struct {
		furniture Contents
		names     []string
		uid       uint32
	}{
		"a directory":           {Contents{State: "/var/wiki"}, []string{"cache", "start"}, 33},
		"a link to it":          {Contents{State: "/link"}, []string{"cache", "start"}, 33},
		"nothing":               {Contents{State: "/data"}, []string{"cache"}, 1000},
		"a link out of it":      {Contents{State: "/escape"}, []string{"cache"}, 1000},
		"an import comes first": {Contents{State: "/var/wiki", Stream: &imported}, []string{"cache", "mine"}, 1000},
	} {
		view, f := newView(volume.Options{}), c.furniture
		f.ImageRoot, f.Scratch, f.UID, f.GID = sampleImage(t), []string{"cache"}, 1000, 1000
		check(Populate(t.Context(), view, f))
		if names := namesIn(view, volume.RootInode); !slices.Equal(names, c.names) {
			t.Errorf("%s: the state holds %q", name, names)
		}
		if names := namesIn(view, must(view.Lookup(volume.RootInode, "cache")).Inode); len(names) > 0 {
			t.Errorf("%s: scratch holds %q", name, names)
		}
		if root := must(view.GetAttr(volume.RootInode)); root.UID != c.uid || c.uid == 33 && root.Mode&0o777 != 0o700 {
			t.Errorf("%s: the root has owner %d and mode %o", name, root.UID, root.Mode)
		}
	}
}

func TestAFileCannotBeTheState(t *testing.T) {
	err := Populate(t.Context(), newView(volume.Options{}), Contents{ImageRoot: sampleImage(t), State: "/var/wiki/start"})
	if !errors.Is(err, syscall.ENOTDIR) {
		t.Errorf("got %v", err)
	}
}
