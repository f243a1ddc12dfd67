package image

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"path"
	"runtime"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/driftwell/driftwell/internal/disk"
)

// Lacks reports whether an image on this machine is known to have no absolute path that matches. It fetches nothing.
func Lacks(ctx context.Context, ref string, matches func(name string) bool) (lacks bool) {
	if !disk.Exists(ref) {
		return false
	}
	_ = withImage(ctx, ref, runtime.GOARCH, func(img v1.Image) error { // After an error it is not known.
		all, err := img.Layers()
		isNamed := func(entry *tar.Header, _ io.Reader) (bool, error) { return matches(path.Join("/", entry.Name)), nil }
		for _, layer := range all {
			found, err := layerHas(ctx, layer, isNamed)
			if found || err != nil {
				return err
			}
		}
		lacks = err == nil
		return err
	})
	return lacks
}

func layerHas(ctx context.Context, layer v1.Layer, matches func(*tar.Header, io.Reader) (bool, error)) (bool, error) {
	content, err := layer.Uncompressed()
	if err != nil {
		return false, err
	}
	defer func() { _ = content.Close() }() // it was only read
	plain, err := plainLayer(content)
	if err != nil {
		return false, err
	}
	for entries := tar.NewReader(&budget{left: defaultMaxBytes, r: plain}); ctx.Err() == nil; {
		entry, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		found, err := matches(entry, entries)
		if found || err != nil {
			return found, err
		}
	}
	return false, ctx.Err()
}
