package layout

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const oldUpper = layers.Dir + "/_app/old/upper/"

func emptyView() *volume.View {
	return testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
}

// put makes files whose bytes are their names, and a whiteout for each name that ends with "!".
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
		testkit.Must(view.WriteAt(file.Inode, []byte(path.Base(name)), 0, 1))
	}
}

// changeOn returns a change of spec and image, and a volume with some files.
func changeOn(t *testing.T, old, next, nextDigest string, files ...string) (Change, *volume.View) {
	root := dirWith(t, "srv/sample", "srv/removed", "link -> /srv", "loop -> /loop")
	testkit.Check(t, os.WriteFile(root+"/code", []byte("code"), 0o644))
	sidecars := map[string]*image.Image{"db": {Root: root, Digest: "db"}}
	c := Change{Old: specWith(old).WithLayers(), OldImage: &image.Image{Root: root, Digest: "old", Sidecars: sidecars}}
	c.Next, _ = specWith(next).WithLayers().InVolumeOf(c.Old, "")
	c.Image = &image.Image{Root: root, Digest: nextDigest, Sidecars: sidecars}
	view := emptyView()
	put(t, view, files...)
	return c, view
}

// changed applies such a change, and lists the volume's state and what is hidden.
func changed(t *testing.T, old, next, nextDigest string, files ...string) (state []string, hidden string) {
	c, view := changeOn(t, old, next, nextDigest, files...)
	testkit.Check(t, c.Survey(view, Past{Suffix: "-aside"}))
	testkit.Check(t, c.Apply(t.Context(), view))
	testkit.Check(t, layers.Walk(view, ".", func(name string, attr volume.Attr) error {
		if !attr.IsDir() && !strings.HasPrefix(name, layers.Dir) {
			state = append(state, name)
		}
		return nil
	}))
	return state, fmt.Sprint(testkit.Must(c.Hidden(view, spareNone)))
}

func TestWhatAReleaseMovesIntoStateAndWhatItWouldHide(t *testing.T) {
	layer := []string{
		oldUpper + "srv/new/photo", oldUpper + "srv/new/gone!", oldUpper + "srv/removed!", oldUpper + "code",
		oldUpper + "app/__pycache__/a.pyc",
	}
	for _, tc := range []struct{ old, next, digest, has, state, hidden string }{
		{"", "", "old", "", "", "[]"},
		{"", "", "new", "", "", "[/srv/new/photo /srv/removed (removed)]"},
		{"", "scratch: [/link]", "new", "", "", "[]"},
		{"scratch: [/srv/new]", "state: /srv", "old", "", "sample", "[]"},
		{"state: /db", "state: /srv", "old", "", "new/photo sample", "[]"},
		{"", "scratch: [/srv]", "new", "", "", "[]"},
		{"", "state: /srv", "new", "", "new/photo sample", "[]"},
		{"", "state: /link", "old", "", "new/photo sample", "[]"},
		{"state: /db", "state: [/db, /srv]", "new", "a", "app/db/a app/srv/new/photo app/srv/sample", "[]"},
		{"state: /db", "", "old", "a", "app/db/a", "[]"},
		{"state: /db", "state: /srv", "old", "removed", "removed", "[/srv/new/photo]"},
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
	for name := range strings.FieldsSeq("app.log db/000003.log root/.cache/app.db tmp/a tmp/photo.tmp var/log/a x.lock") {
		for _, spec := range []string{"state: /srv", ""} {
			if _, hidden := changed(t, spec, spec, "new", oldUpper+name); hidden != "[/"+name+"]" {
				t.Errorf("with %q, %s is hidden; want /%s", spec, hidden, name)
			}
		}
	}
}

func TestAStartThatOnlyUsesADirectoryDoesNotExcuseEmptyingIt(t *testing.T) {
	c, view := changeOn(t, "", "", "new", oldUpper+"srv/pid")
	_, fresh := changeOn(t, "", "", "new", oldUpper+"srv/pid")
	testkit.Check(t, view.EditXattrs(testkit.Must(layers.Find(view, oldUpper+"srv")).Inode, 1,
		func(all map[string]string) error { all[overlayXattrs+"opaque"] = "y"; return nil }))
	isRemade := func(file layers.File, content layers.Content) bool {
		return testkit.Must(ContentOf(fresh, file)) == content
	}
	if hidden := fmt.Sprint(testkit.Must(c.Hidden(view, isRemade))); hidden != "[/srv]" {
		t.Errorf("%s is hidden", hidden)
	}
}

func TestTheLinesOfARefusalLetTheDeployThrough(t *testing.T) {
	many := []string{oldUpper + "app.pid", oldUpper + "odd, name/a", oldUpper + "srv/removed!", oldUpper + "var/a"}
	for i := range 80 {
		many = append(many, fmt.Sprint(oldUpper, "tmp/", i, "/a"), fmt.Sprint(oldUpper, "tmp/", i, "/b"))
	}
	for pattern, files := range map[string][]string{
		"`((?:scratch|disposable): .*?)`": many,
		"`(state: .*?)`":                  {oldUpper + "srv/new/a", oldUpper + "uploads/b"},
	} {
		const state, scratch = "state: /data\n", "scratch: [cache, /var/log]\n"
		c, view := changeOn(t, state+scratch, state+scratch, "new", files...)
		refusal := HiddenError{testkit.Must(c.Hidden(view, spareNone)), c.Next}.Error()
		lines := map[string]string{"state": state, "scratch": scratch}
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(refusal, -1) {
			key, _, _ := strings.Cut(match[1], ":")
			lines[key] = match[1] + "\n"
		}
		next := lines["state"] + lines["scratch"] + lines["disposable"]
		_, hidden := changed(t, state+scratch, next, "new", files...)
		if hidden != "[]" || len(specWith(next).Scratch) != 1 || !specWith(next).IsScratch("/var/log") {
			t.Errorf("after %q, the spec %q hides %s", refusal, next, hidden)
		}
	}
}

func TestStaleFilesDoNotComeBackUnasked(t *testing.T) {
	const cache, state = layers.Dir + "/_app/new/upper/app/cache", "state: /data"
	before, after := time.Unix(0, 1), time.Unix(0, 2) // The files are made at the first.
	for name, tc := range map[string]struct {
		spec             string
		past             Past
		returns, refused bool
	}{
		"left as holding no data":   {state, Past{Left: after, WasVetted: true}, false, false},
		"left by force":             {state, Past{Left: after}, true, false},
		"left before a write":       {state, Past{Left: before}, true, true},
		"left at an unknown time":   {state, Past{}, true, true},
		"all that the service has":  {"", Past{Left: before}, true, false},
		"given up by the next spec": {state + "\nscratch: [/app]", Past{}, false, false},
	} {
		c, view := changeOn(t, tc.spec, tc.spec, "new", cache, "price")
		tc.past.Suffix = "-aside"
		testkit.Check(t, c.Survey(view, tc.past), c.Apply(t.Context(), view))
		_, gone := layers.Find(view, cache)
		_, notAside := layers.Find(view, strings.Replace(cache, "new", "new-aside", 1))
		refusal := c.CheckReturning(view)
		if (gone == nil) != tc.returns || (notAside == nil) == tc.returns || (refusal != nil) != tc.refused {
			t.Errorf("a layer that is %s: %v, %v, %v", name, gone, notAside, refusal)
		}
	}
}

func TestStaleFilesDoNotComeBackBesideAWriteByASlowClock(t *testing.T) {
	if testkit.KnownBug(t, "the layer comes back unasked") {
		return
	}
	c, view := changeOn(t, "state: /data", "state: /data", "new", layers.Dir+"/_app/new/upper/app/cache")
	left := Past{Left: time.Unix(1, 0), Suffix: "-aside"}
	put(t, view, "price") // This comes later, at a node whose clock is a second behind.
	testkit.Check(t, c.Survey(view, left), c.Apply(t.Context(), view))
	if c.CheckReturning(view) == nil {
		t.Error("the layer comes back unasked")
	}
}

func TestANewModeOfAFileHoldsUpANewImage(t *testing.T) {
	if testkit.KnownBug(t, "the mode stays behind with no refusal") {
		return
	}
	c, view := changeOn(t, "", "", "new", oldUpper+"code")
	file := testkit.Must(layers.Find(view, oldUpper+"code"))
	testkit.Must(view.SetAttr(file.Inode, volume.Update{Fields: volume.SetMode, Mode: file.Mode &^ 0o077}))
	testkit.Check(t, c.Survey(view, Past{}), c.Apply(t.Context(), view))
	if len(testkit.Must(c.Hidden(view, spareNone))) == 0 {
		t.Error("the mode stays behind with no refusal")
	}
}

func TestAFileOfTheImageMayBePartOfAStoreWhateverItsName(t *testing.T) {
	if testkit.KnownBug(t, "beside srv/shard-0, it may be replaced") {
		return
	}
	for _, data := range []string{"srv/sample-wal", "srv/shard-0"} {
		c, view := changeOn(t, "", "", "old", oldUpper+"srv/sample", oldUpper+data)
		file, _ := layers.Locate(oldUpper + "srv/sample")
		made := Made{file: testkit.Must(ContentOf(view, file))}
		if !testkit.Must(c.InStores(view, []layers.File{file}, made))[file] {
			t.Fatalf("beside %s, it may be replaced", data)
		}
	}
}

func TestWhatScratchHasCoveredDoesNotComeBackWithoutIt(t *testing.T) {
	c, view := changeOn(t, "scratch: [/app/tmp]", "", "old", oldUpper+"app/tmp/price", oldUpper+"app/data")
	testkit.Check(t, c.Survey(view, Past{Suffix: "-aside"}), c.Apply(t.Context(), view))
	names, _ := leaves(view)
	want := []string{oldUpper + "app/data", layers.Dir + "/_app/old-aside/upper/app/tmp/price"}
	if !slices.Equal(names, want) || !c.Rearranges() || c.Displaces() {
		t.Errorf("the volume has %q", names)
	}
}

func TestNoMountMayHideAStateDirectoryOrLeadNowhere(t *testing.T) {
	for next, says := range map[string]string{
		"state: /loop": "too many levels",
		"state: /srv/a\nfiles: {/link: {text: a}}":                                                    "overlap",
		"state: /data\nsidecars: {db: {image: a, state: /srv, shares: [{path: /link, from: /data}]}}": "overlap",
	} {
		c, view := changeOn(t, "", next, "old")
		if err := CheckApart(view, c.Next, c.Image, nil); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: got %v", next, err)
		}
	}
}

func TestTheLayersAreThereToBeHiddenBeforeAnAppWithoutOneStarts(t *testing.T) {
	const bare = "state: /data\nscratch: /"
	c, upgraded := changeOn(t, bare, bare, "old")
	testkit.Check(t, c.Survey(upgraded, Past{}))
	if !c.Rearranges() {
		t.Error("the next release would not make the directory")
	}
	testkit.Check(t, c.Apply(t.Context(), upgraded))
	for _, view := range []*volume.View{upgraded, testkit.Must(populated(t, Contents{Spec: c.Next}))} {
		if dir, err := layers.Find(view, layers.Dir); err != nil || !hasEntries(view, dir) {
			t.Errorf("the directory is missing or has no mark: %v", err)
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
