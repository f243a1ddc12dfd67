package image

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

var here = v1.Platform{OS: "linux", Architecture: runtime.GOARCH}

func TestAPackHoldsASpecsFilesAndEachImageOnce(t *testing.T) {
	dir := t.TempDir()
	app := imageOf(t, v1.Config{}, tarOf(t, file("etc/passwd", "www:x:33:34::/www:/bin/sh")))
	check(t, errors.Join(tarball.WriteToFile(dir+"/app.tar", testkit.Must(name.NewTag("app:1")), app),
		os.Mkdir(dir+"/conf", 0o700), os.WriteFile(dir+"/conf/a", []byte("one"), 0o600)))
	s := testkit.Must(spec.Parse("", []byte(`{name: a, image: app.tar, port: 80, state: /data, files: {/etc/d: conf},
sidecars: {worker: {image: app.tar, user: www, files: {/b: {text: two}}}}}`)))
	var pack bytes.Buffer
	digest := testkit.Must(PackSpec(t.Context(), s, dir, runtime.GOARCH, &pack))
	store := openStore(t, t.TempDir(), Limits{})
	check(t, store.Put(digest, &pack))
	img := testkit.Must(store.Get(digest))
	wantFiles(t, img.Files().Root, map[string]string{"app/etc/d/a": "one", "sidecars/worker/b": "two"})
	if worker, user, err := img.For(s, "worker"); worker != img || user.UID != 33 || user.GID != 34 {
		t.Errorf("the worker has %v and %v: %v", worker, user, err)
	}
	check(t, os.WriteFile(dir+"/conf/a", []byte("new"), 0o600))
	if testkit.Must(PackSpec(t.Context(), s, dir, runtime.GOARCH, &pack)) == digest {
		t.Error("the digest does not cover the files")
	}
	if ref := Resolve(dir, "conf"); ref != "conf" {
		t.Errorf("a directory of settings was taken for the image %s", ref)
	}
}

func TestTheImageForTheClustersPlainestCPUIsChosen(t *testing.T) {
	var index v1.ImageIndex = empty.Index
	ids := map[string]v1.Hash{}
	for _, text := range []string{"linux/arm64", "linux/amd64/v3", "linux/amd64"} {
		p := testkit.Must(v1.ParsePlatform(text))
		img := testkit.Must(mutate.ConfigFile(empty.Image, &v1.ConfigFile{Architecture: p.Architecture, Variant: p.Variant}))
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: img, Descriptor: v1.Descriptor{Platform: p}})
		ids[text] = testkit.Must(img.ConfigName())
	}
	dir := t.TempDir()
	testkit.Must(layout.Write(dir, index))
	saved := []entry{file("manifest.json", `[{"Config":"blobs/sha256/`+ids["linux/arm64"].Hex+`"}]`)}
	for path, content := range files(t, dir) {
		saved = append(saved, file(path, content))
	}
	for _, arch := range []string{"amd64", "arm64"} {
		digest, err := PackSpec(t.Context(), spec.Spec{Image: writeTemp(t, tarOf(t, saved...))}, "", arch, &bytes.Buffer{})
		if digest != ids["linux/"+arch].String() {
			t.Errorf("for %s: %s, %v", arch, digest, err)
		}
	}
}

func TestFilesThatHaveChangedSinceTheyWerePackedAreFound(t *testing.T) {
	dir := t.TempDir()
	check(t, errors.Join(tarball.WriteToFile(dir+"/app.tar", testkit.Must(name.NewTag("app:1")), imageOf(t, v1.Config{})),
		os.Mkdir(dir+"/conf", 0o700), os.WriteFile(dir+"/conf/a", nil, 0o600), os.WriteFile(dir+"/b", nil, 0o600)))
	s := testkit.Must(spec.Parse("", []byte(
		"{name: a, image: app.tar, port: 80, state: /etc/d/data, files: {/etc/d: conf, /b: b, /c: {text: c}}}")))
	var pack bytes.Buffer
	digest := testkit.Must(PackSpec(t.Context(), s, dir, runtime.GOARCH, &pack))
	store := openStore(t, t.TempDir(), Limits{})
	check(t, store.Put(digest, &pack))
	compare := func(dir string) error {
		return testkit.Must(store.Get(digest)).CheckFiles(s, testkit.Must(SumFiles(s, dir)))
	}
	check(t, errors.Join(compare(dir), compare(t.TempDir())))
	for _, changed := range []string{"/conf/a", "/b"} {
		check(t, os.WriteFile(dir+changed, []byte("sandbox"), 0o600))
		if compare(dir) == nil {
			t.Errorf("the change to %s went unseen", changed)
		}
		check(t, errors.Join(os.WriteFile(dir+changed, nil, 0o600), compare(dir)))
	}
	check(t, os.WriteFile(dir+"/conf/.wh.a", nil, 0o600))
	if _, err := PackSpec(t.Context(), s, dir, runtime.GOARCH, &pack); err == nil {
		t.Error("a name that a layer takes for a deletion was packed")
	}
}
