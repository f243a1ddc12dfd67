package layout

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// dirWith makes empty files, and for each "NAME -> TARGET" a link.
func dirWith(t *testing.T, names ...string) string {
	root := t.TempDir()
	for _, name := range names {
		name, target, isLink := strings.Cut(root+"/"+name, " -> ")
		testkit.Check(t, os.MkdirAll(filepath.Dir(name), 0o755))
		if isLink {
			testkit.Check(t, os.Symlink(target, name))
		} else {
			testkit.Check(t, os.WriteFile(name, nil, 0o600))
		}
	}
	return root
}

func streamOf(t *testing.T, names ...string) io.Reader {
	var stream bytes.Buffer
	testkit.Check(t, tarball.PackDir(t.Context(), dirWith(t, names...), &stream))
	return &stream
}

// sampleImage has a state directory at /var/wiki, other ways to name one, and a sidecar with another user.
func sampleImage(t *testing.T) *image.Image {
	root := dirWith(t, "var/wiki/start", "var/wiki/cache/old", "link -> /var/wiki", "escape -> ../../../../../../etc")
	testkit.Check(t, errors.Join(os.Chown(root+"/var/wiki", 33, 34), os.Chmod(root+"/var/wiki", 0o700)))
	db := &image.Image{Root: dirWith(t, "db/schema"), User: image.User{UID: 70}}
	return &image.Image{Root: root, User: image.User{UID: 1000, GID: 1000}, Sidecars: map[string]*image.Image{"db": db}}
}

func specWith(text string) spec.Spec {
	return testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 1\n"+text)))
}

func populated(t *testing.T, c Contents) (*volume.View, error) {
	view := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
	c.Image = sampleImage(t)
	return view, Populate(t.Context(), view, c)
}

func grow(t *testing.T, view *volume.View, old, next spec.Spec) error {
	return Change{Old: old, Next: next, Image: sampleImage(t)}.Apply(t.Context(), view)
}

// leaves returns the attributes of all that is in a view, and the paths that have nothing below them.
func leaves(view *volume.View) (names []string, attrs map[string]volume.Attr) {
	attrs = map[string]volume.Attr{}
	var visit func(name string, inode volume.Inode)
	visit = func(name string, inode volume.Inode) {
		attrs[name] = testkit.Must(view.GetAttr(inode))
		entries, _ := view.ReadDir(inode, "", 0) // a file has none
		if len(entries) == 0 {
			names = append(names, name)
		}
		for _, entry := range entries {
			visit(path.Join(name, entry.Name), entry.Inode)
		}
	}
	visit(".", volume.RootInode)
	return names, attrs
}

const withDatabase = "\nsidecars: {db: {image: a, state: /db}}"

func TestANewStateBeginsAsTheImageHasIt(t *testing.T) {
	for _, c := range []struct {
		state  string
		stream io.Reader
		names  string
		owners map[string]uint32
	}{
		{"/var/wiki", nil, "cache start", map[string]uint32{".": 33}},
		{"/link", nil, "cache start", map[string]uint32{".": 33}},
		{"/data", nil, "cache", map[string]uint32{".": 1000}},
		{"/escape", nil, "cache", map[string]uint32{".": 1000}},
		{"/var/wiki", streamOf(t, "mine"), "cache mine", map[string]uint32{".": 1000}},
		{
			"[/var/wiki, /data]" + withDatabase, nil, "app/data app/var/wiki/cache app/var/wiki/start sidecars/db/db/schema",
			map[string]uint32{"app/var/wiki": 33, "app/data": 1000, "sidecars/db/db": 70},
		},
		{"/var/wiki" + withDatabase, streamOf(t, "app/var/wiki/mine"), "app/var/wiki/cache app/var/wiki/mine sidecars/db/db/schema", nil},
	} {
		view, err := populated(t, Contents{Spec: specWith("scratch: [cache]\nstate: " + c.state), Stream: c.stream})
		testkit.Check(t, err)
		names, attrs := leaves(view)
		if !slices.Equal(names, strings.Fields(c.names)) {
			t.Errorf("%s: the state holds %q", c.state, names)
		}
		for name, uid := range c.owners {
			if got := attrs[name]; got.UID != uid || uid == 33 && got.Mode&0o777 != 0o700 {
				t.Errorf("%s: %s has owner %d and mode %o", c.state, name, got.UID, got.Mode)
			}
		}
	}
}

func TestNeitherAFileNorALinkCanBeAStateDirectory(t *testing.T) {
	_, file := populated(t, Contents{Spec: specWith("state: /var/wiki/start")})
	_, link := populated(t, Contents{Spec: specWith("state: [/a, /b]"), Stream: streamOf(t, "app/a -> /etc")})
	_, above := populated(t, Contents{Spec: specWith("state: [/a, /b]"), Stream: streamOf(t, "app -> /"), Restored: true})
	old := specWith("state: [/a, /b]")
	view, err := populated(t, Contents{Spec: old, Stream: streamOf(t, "app/a/planted -> /etc")})
	testkit.Check(t, err)
	planted := grow(t, view, old, specWith("state: [/a/planted, /b]"))
	for i, err := range []error{file, link, above, planted} {
		if !errors.Is(err, syscall.ENOTDIR) {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func TestLinksMayNotPutOneStateDirectoryInAnother(t *testing.T) {
	for _, state := range []string{"[/var/wiki, /link]", "[/link, /var]", "[/var, /link/cache]"} {
		s, img := specWith("state: "+state), sampleImage(t)
		if _, err := populated(t, Contents{Spec: s}); err == nil || !strings.Contains(err.Error(), "overlap") {
			t.Errorf("%s: got %v", state, err)
		}
		// A service that has run so goes on, unless the mounts change.
		_, err := populated(t, Contents{Spec: s, Stream: streamOf(t), Restored: true})
		before := func() (spec.Spec, *image.Image, error) { return s, img, nil }
		testkit.Check(t, errors.Join(err, CheckApart(nil, s, sampleImage(t), before)))
		reversed := s
		reversed.State = spec.Paths{s.State[1], s.State[0]}
		if CheckApart(nil, reversed, img, before) == nil {
			t.Errorf("%s: the other order is allowed", state)
		}
		unlinked := func() (spec.Spec, *image.Image, error) { return s, &image.Image{Root: dirWith(t)}, nil }
		if CheckApart(nil, s, img, unlinked) == nil {
			t.Errorf("%s: a new link is allowed", state)
		}
	}
}

func TestAnExportOfSeveralDirectoriesIsNotTakenForALoneOne(t *testing.T) {
	importing := func(text string, names ...string) error {
		_, err := populated(t, Contents{Spec: specWith(text), Stream: streamOf(t, names...)})
		return err
	}
	for _, other := range []string{"app/cache/page", "sidecars/db/db/table"} {
		err := importing("state: /data", "app/data/shop.db", other)
		if err == nil || !strings.Contains(err.Error(), "import its app/data") {
			t.Errorf("beside %s: got %v", other, err)
		}
	}
	for _, names := range [][]string{{"app/data/shop.db", "notes"}, {"app/other/shop.db"}, {"app/data"}, {}} {
		if err := importing("state: /data", names...); err != nil {
			t.Errorf("%v: got %v", names, err)
		}
	}
	if err := importing("state: /data\nnested_state: true", "app/data/shop.db"); err != nil {
		t.Error(err)
	}
}

func TestAnImportThatNoContainerWouldSeeIsRefused(t *testing.T) {
	for _, stray := range []string{"shop.db", "app/dta/shop.db"} {
		c := Contents{Spec: specWith("state: /data" + withDatabase), Stream: streamOf(t, stray)}
		if _, err := populated(t, c); err == nil || !strings.Contains(err.Error(), "only the directories app/data, sidecars/db/db") {
			t.Errorf("%s: got %v", stray, err)
		}
	}
}

func TestReleasesAddDirectoriesAndLoseNone(t *testing.T) {
	current := specWith("state: /var/wiki")
	view, err := populated(t, Contents{Spec: current, Stream: streamOf(t, "app/own", "mine")})
	testkit.Check(t, err)
	const grown = "app/var/wiki/app/own app/var/wiki/mine sidecars/db/db/schema"
	for _, step := range []struct{ spec, names string }{
		{"state: /moved", "app/own mine"},
		{"state: /var/wiki\nsidecars: {db: {image: a}}", "app/own mine"},
		{"state: /var/wiki" + withDatabase, grown},
		{withDatabase, grown},
		{"state: [/var/wiki, /new]", "app/new " + grown},
	} {
		next := specWith(step.spec)
		testkit.Check(t, grow(t, view, current, next))
		if names, _ := leaves(view); !slices.Equal(names, strings.Fields(step.names)) {
			t.Errorf("after %q the volume holds %q", step.spec, names)
		}
		current = next
	}
	if _, attrs := leaves(view); attrs["app/var/wiki"].UID != 1000 {
		t.Errorf("the directory that was the root now has the owner %d", attrs["app/var/wiki"].UID)
	}
}

func TestADirectoryKeepsItsOwnAttributesWhenASecondIsAdded(t *testing.T) {
	old, next := specWith("state: /data"), specWith("state: [/data, /uploads]")
	view := testkit.Must(populated(t, Contents{Spec: old, Stream: streamOf(t, "file")}))
	testkit.Check(t, view.EditXattrs(volume.RootInode, 1, func(all map[string]string) error {
		all["user.id"] = "42"
		return nil
	}))
	times := volume.Update{Fields: volume.SetAtime | volume.SetMtime, Atime: 7, Mtime: 8}
	testkit.Must(view.SetAttr(volume.RootInode, times))
	testkit.Check(t, grow(t, view, old, next))
	_, attrs := leaves(view)
	moved := attrs["app/data"]
	if got := testkit.Must(view.Xattrs(moved.Inode)); got["user.id"] != "42" || moved.Atime != 7 || moved.Mtime != 8 {
		t.Errorf("the directory has %v and %+v", got, moved)
	}
}

func TestASharedDirectoryBeginsAsTheFirstImageWithFilesHasIt(t *testing.T) {
	for state, want := range map[string]string{"/data": "schema", "/var/wiki": "cache/old start"} {
		shared := specWith("state: " + state + "\nsidecars: {db: {image: a, shares: [{path: /db, from: " + state + "}]}}")
		view, err := populated(t, Contents{Spec: shared})
		testkit.Check(t, err)
		if names, _ := leaves(view); strings.Join(names, " ") != want {
			t.Errorf("%s holds %q", state, names)
		}
	}
}

func TestListedDirectoriesAreMadeWithTheStateOrByALaterRelease(t *testing.T) {
	const text = "state: /data\ndirectories: [/cache, /data/a/b%s]\n" +
		"sidecars: {db: {image: a, shares: [{path: /web, from: /data}], directories: [/web/own]}}"
	first, next := specWith(fmt.Sprintf(text, "")), specWith(fmt.Sprintf(text, ", /data/later, /data/mine/inside"))
	view, err := populated(t, Contents{Spec: first, Stream: streamOf(t, "mine")})
	testkit.Check(t, err)
	if Grows(first, first) || !Grows(first, next) {
		t.Error("Grows does not tell which release adds one")
	}
	testkit.Check(t, grow(t, view, first, next))
	if names, attrs := leaves(view); fmt.Sprint(names) != "[a/b later mine own]" || attrs["a/b"].UID != 1000 {
		t.Errorf("the state holds %q, and a/b belongs to %d", names, attrs["a/b"].UID)
	}
}
