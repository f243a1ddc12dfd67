package capture

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestOnlyACopyThatPassesItsCheckEntersTheLayer(t *testing.T) {
	t.Parallel()
	image, sound := makeImage(t), makeImage(t)
	check(t, os.WriteFile(filepath.Join(image, "damaged"), []byte("wrong"), 0o644))
	var mu sync.Mutex
	var passed []string
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{
		LayersDir: layers.Dir,
		CheckCopy: func(file layers.File, content *io.SectionReader) error {
			got, err := io.ReadAll(content)
			if want, _ := os.ReadFile(filepath.Join(sound, file.Path)); err != nil || !bytes.Equal(got, want) {
				return errors.New("it differs")
			}
			mu.Lock()
			defer mu.Unlock()
			passed = append(passed, file.Path)
			return nil
		},
	})
	layer := layers.Path("", "sha256:0")
	p.must(call{Op: "overlay", Path: image, To: layer})
	for _, c := range changesToAnImage {
		p.must(c)
	}
	mu.Lock()
	defer mu.Unlock()
	if want := []string{"/edited", "/deep/down/owned", "/moved", "/linked"}; !slices.Equal(passed, want) {
		t.Errorf("checked %q, want %q", passed, want)
	}
	p.mustFail(syscall.EIO, call{Op: "chown", Path: "damaged", Offset: 33, Len: 44})
	if _, err := layers.Find(p.head, path.Join(layer, layers.Upper, "damaged")); !layers.IsAbsent(err) {
		t.Errorf("the layer has the damaged file: %v", err)
	}
}
