package layout

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	saved "github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoVolumeBeginsWithADamagedFileOfItsImage(t *testing.T) {
	// The second seed travels as one file, which is a tar.
	for seed, below := range map[string]string{"seed/photo": "/photo", "seed/.wh.notes": ""} {
		dir := dirWith(t, seed)
		testkit.Check(t, errors.Join(os.WriteFile(dir+"/"+seed, []byte("alice=100"), 0o644),
			saved.WriteToFile(dir+"/a", testkit.Must(name.NewTag("app:1")), empty.Image)))
		declared := specWith("state: /data\nseed: {/data: seed}")
		var pack bytes.Buffer
		digest := testkit.Must(image.PackSpec(t.Context(), declared, dir, runtime.GOARCH, &pack))
		store := testkit.Must(image.OpenStore(t.TempDir(), image.Limits{}))
		testkit.Check(t, store.Put(digest, &pack))
		populate := func() error {
			view := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "volume", volume.Options{})).Head())
			return Populate(t.Context(), view, Contents{Spec: declared, Image: testkit.Must(store.Get(digest))})
		}

		file := testkit.Must(store.Get(digest)).Files().Root + "/" + image.SeedPath("", "/data") + below
		damaged := bytes.Replace(testkit.Must(os.ReadFile(file)), []byte("=100"), []byte("=900"), 1)
		testkit.Check(t, os.WriteFile(file, damaged, 0))
		if err := populate(); !errors.Is(err, image.ErrDamaged) {
			t.Errorf("%s: got %v", seed, err)
		}
		testkit.Check(t, populate())
	}
}
