package sandbox

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/state/layers"
)

// restoreTimeout bounds the fetch of an image that a copy has shown to be damaged.
const restoreTimeout = 10 * time.Minute

// lowers has the images that lie beneath the service's layers.
type lowers struct {
	mu sync.Mutex
	// byLayer is keyed by the layer that the app would have on that image.
	byLayer   map[string]lower
	restoring atomic.Bool
}

type lower struct {
	*image.Image
	packDigest string
}

// noteLowers keeps the images of a pack, and forgets those that have left the disk.
func (s *Sandbox) noteLowers(digest string, img *image.Image) {
	s.lowers.mu.Lock()
	known, all := s.lowers.byLayer[layers.Path("", img.Digest)], maps.Clone(s.lowers.byLayer)
	s.lowers.mu.Unlock()
	if known.Image == img && len(img.Sidecars) == 0 {
		return
	}
	maps.DeleteFunc(all, func(_ string, l lower) bool { return s.Images.TakesSpace(l.packDigest) })

	s.lowers.mu.Lock()
	defer s.lowers.mu.Unlock()
	if s.lowers.byLayer == nil {
		s.lowers.byLayer = map[string]lower{}
	}
	maps.DeleteFunc(s.lowers.byLayer, func(layer string, l lower) bool { return all[layer] == l })
	s.lowers.byLayer[layers.Path("", img.Digest)] = lower{img, digest}
	for _, sidecar := range img.Sidecars {
		s.lowers.byLayer[layers.Path("", sidecar.Digest)] = lower{sidecar, digest}
	}
}

// CheckCopy is [capture.Options.CheckCopy]. If the copy is wrong, it has the image restored in the background.
func (s *Sandbox) CheckCopy(file layers.File, content *io.SectionReader) error {
	s.lowers.mu.Lock()
	source, known := s.lowers.byLayer[layers.Path("", file.ImageID())]
	s.lowers.mu.Unlock()
	if !known {
		return nil
	}
	err := source.CheckCopy(file.Path, content)
	if errors.Is(err, image.ErrDamaged) && !s.lowers.restoring.Swap(true) {
		go func() {
			defer s.lowers.restoring.Store(false)
			ctx, cancel := context.WithTimeout(context.Background(), restoreTimeout)
			defer cancel()
			s.CheckImage(ctx, source.packDigest)
		}()
	}
	return err
}
