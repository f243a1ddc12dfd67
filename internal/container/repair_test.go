package container

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/testkit"
)

// storeProbe returns a store that has the probe's image.
func storeProbe(t *testing.T) (store *image.Store, digest string) {
	var layer, pack bytes.Buffer
	files := tar.NewWriter(&layer)
	check(t, errors.Join(files.AddFS(os.DirFS(os.Getenv(rootEnv))), files.Close()))
	img := testkit.Must(mutate.AppendLayers(empty.Image, static.NewLayer(layer.Bytes(), types.DockerUncompressedLayer)))
	archive := filepath.Join(t.TempDir(), "probe.tar")
	check(t, tarball.WriteToFile(archive, name.MustParseReference("probe"), img))
	digest = testkit.Must(image.Pack(t.Context(), archive, nil, &pack))
	store = testkit.Must(image.OpenStore(t.TempDir(), image.Limits{}))
	check(t, store.Put(digest, &pack))
	return store, digest
}

func TestAnAppThatOutlivesItsImageIsOnlyToldOfTheRepair(t *testing.T) {
	store, digest := storeProbe(t)
	config := Config{Name: "shop@1", Image: testkit.Must(store.Get(digest)), Command: []string{"/probe", "echo", ":80"}}
	s := newStreet(t, func(*Runtime) {})
	spared, other := s.settle(config), s.settle(config)
	repaired := spared.OutliveImage()

	check(t, os.WriteFile(filepath.Join(config.Image.Root, "damage"), nil, 0o644))
	if !store.Doubt(digest) || !store.Has(digest) {
		t.Fatal("the image was not repaired")
	}
	<-repaired
	s.oneEnds(errImageReplaced.Error(), other)
	s.wentOn(spared)
}

func TestAnAppIsStoppedWhenItsImageHasBeenRepaired(t *testing.T) {
	store, digest := storeProbe(t)
	config := Config{Name: "shop@1", Image: testkit.Must(store.Get(digest)), Command: []string{"/probe", "echo", ":80"}}
	s := newStreet(t, func(*Runtime) {})
	running := s.settle(config)

	check(t, os.WriteFile(filepath.Join(config.Image.Root, "damage"), nil, 0o644))
	if !store.Doubt(digest) || !store.Has(digest) {
		t.Fatal("the image was not repaired")
	}
	s.oneEnds(errImageReplaced.Error(), running)
	s.wentOn(s.settle(config))
}
