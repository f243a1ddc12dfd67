package layout

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const oldUpper = layers.Dir + "/_app/old/upper/"

var storeBytes = map[string]string{
	"app.db": strings.Repeat("\x00page of", 512), "000003.log": "\x9c\x12\x00\x01key", "photo.tmp": "\x89PNG\x00",
}

// put makes files whose bytes are their names or storeBytes, and a whiteout for each name that ends with "!".
func put(t *testing.T, view *volume.View, names ...string) {
	for _, name := range names {
		name, isWhiteout := strings.CutSuffix(name, "!")
		dir, _, err := tree{view: view}.makeAll(path.Dir(name), image.User{})
		testkit.Check(t, err)
		if isWhiteout {
			testkit.Must(view.Create(dir.Inode, path.Base(name), volume.NewFile{Mode: volume.WhiteoutMode}, 1))
			continue
		}
		file := testkit.Must(view.Create(dir.Inode, path.Base(name), volume.NewFile{Mode: 0o644}, 1))
		testkit.Must(view.WriteAt(file.Inode, []byte(cmp.Or(storeBytes[path.Base(name)], path.Base(name))), 0, 1))
	}
}

// changed applies a change of spec and image to a volume with some files, and lists its state and what is hidden.
func changed(t *testing.T, old, next, nextDigest string, files ...string) (state []string, hidden string) {
	root := dirWith(t, "srv/sample", "srv/removed", "link -> /srv")
	testkit.Check(t, os.WriteFile(root+"/code", []byte("code"), 0o644))
	c := Change{Old: specWith(old).WithLayers(), OldImage: &image.Image{Root: root, Digest: "old"}}
	c.Next, _ = specWith(next).WithLayers().InVolumeOf(c.Old, "")
	c.Image = &image.Image{Root: root, Digest: nextDigest}
	view := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
	put(t, view, files...)
	testkit.Check(t, c.Apply(t.Context(), view))
	testkit.Check(t, layers.Walk(view, ".", func(name string, attr volume.Attr) error {
		if !attr.IsDir() && !strings.HasPrefix(name, layers.Dir) {
			state = append(state, name)
		}
		return nil
	}))
	return state, fmt.Sprint(testkit.Must(c.Hidden(view, func(layers.File, layers.Content) bool { return false })))
}

func TestWhatAReleaseMovesIntoStateAndWhatItWouldHide(t *testing.T) {
	layer := []string{
		oldUpper + "srv/new/photo", oldUpper + "srv/new/gone!", oldUpper + "srv/removed!", oldUpper + "code",
		oldUpper + "root/.cache/a", oldUpper + "var/log/b",
	}
	for _, tc := range []struct{ old, next, digest, has, state, hidden string }{
		{"", "", "old", "", "", "[]"},
		{"", "", "new", "", "", "[/srv/new/photo]"},
		{"", "scratch: [/srv]", "new", "", "", "[]"},
		{"", "state: /srv", "new", "", "new/photo sample", "[]"},
		{"", "state: /link", "old", "", "new/photo sample", "[]"},
		{"state: /db", "state: [/db, /srv]", "new", "a", "app/db/a app/srv/new/photo app/srv/sample", "[]"},
		{"state: /db", "", "old", "a", "app/db/a", "[]"},
		{"state: /db", "state: /srv", "old", "removed", "new/photo removed", "[]"},
		{"state: /db", "state: /srv", "old", "new/photo", "new/photo", "[/srv/new/photo]"},
	} {
		state, hidden := changed(t, tc.old, tc.next, tc.digest, slices.Concat(layer, strings.Fields(tc.has))...)
		if strings.Join(state, " ") != tc.state || hidden != tc.hidden {
			t.Errorf("from %q to %q: the state has %v, and %s is hidden; want %s and %s",
				tc.old, tc.next, state, hidden, tc.state, tc.hidden)
		}
	}
}

func TestDataUnderALittersNameHoldsUpANewImage(t *testing.T) {
	var layer []string
	for name := range strings.FieldsSeq("app.log db/000003.log root/.cache/app.db tmp/a tmp/app.db tmp/photo.tmp " +
		"var/log/000003.log") {
		layer = append(layer, oldUpper+name)
	}
	for spec, want := range map[string]string{
		"state: /srv": "[/db/000003.log /tmp/app.db]",
		"":            "[/app.log /db/000003.log /tmp/a /tmp/app.db /tmp/photo.tmp]",
	} {
		if _, hidden := changed(t, spec, spec, "new", layer...); hidden != want {
			t.Errorf("with %q, %s is hidden; want %s", spec, hidden, want)
		}
	}
}

func TestFilesInALayerAreNotTheStatesData(t *testing.T) {
	view := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
	put(t, view, oldUpper+"a")
	before := HasData(view)
	put(t, view, "deep/b")
	if before || !HasData(view) {
		t.Errorf("with a layer alone: %t; with a file of the state: %t", before, HasData(view))
	}
}
