package image

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

const (
	// appName stands for the app among the names of sidecars.
	appName = ""
	// maxImages is for the app, its sidecars and their files.
	maxImages = 16
)

var containerName = regexp.MustCompile(`^[a-z0-9_-]{0,63}$`)

// Of returns the image of a sidecar, or for an empty name the app's own.
func (i *Image) Of(sidecar string) (*Image, error) {
	if sidecar == appName {
		return i, nil
	}
	if img := i.Sidecars[sidecar]; img != nil {
		return img, nil
	}
	return nil, invalid("it was packed without one for the sidecar %s", sidecar)
}

// index lists the images of an app and its sidecars. Its hash is the digest of them all.
type index struct {
	// Digests has each image's own digest, by its container's name.
	Digests map[string]string `json:"driftwell.images"`
}

func writeIndex(ctx context.Context, images map[string]v1.Image, w io.Writer) (digest string, err error) {
	list := index{Digests: map[string]string{}}
	for name, img := range images {
		raw, err := img.RawConfigFile()
		if err != nil {
			return "", ofContainer(name, err)
		}
		list.Digests[name] = fmt.Sprintf("sha256:%x", sha256.Sum256(raw))
	}
	raw, err := json.Marshal(list)
	if err != nil {
		return "", err
	}
	hash, err := writeSection(ctx, w, bytes.NewReader(raw))
	return hash.String(), err
}

// parseIndex returns nil if a pack's first section is an image's configuration instead.
func parseIndex(raw []byte) (map[string]string, error) {
	var list index
	if err := json.Unmarshal(raw, &list); err != nil {
		return nil, invalid("configuration: %w", err)
	}
	if list.Digests != nil && (list.Digests[appName] == "" || len(list.Digests) > maxImages) {
		return nil, invalid("it must have an image for the app, and at most %d in all", maxImages)
	}
	for name := range list.Digests {
		if !containerName.MatchString(name) {
			return nil, invalid("%.80q is not a sidecar's name", name)
		}
	}
	return list.Digests, nil
}

// withImages opens each of refs that is not in images yet, and calls use while all are open.
func withImages(
	ctx context.Context, refs map[string]string, arch string, images map[string]v1.Image, use func() error,
) error {
	for name, ref := range refs {
		if images[name] != nil {
			continue
		}
		err := withImage(ctx, ref, arch, func(img v1.Image) error {
			images[name] = img
			return withImages(ctx, refs, arch, images, use)
		})
		if images[name] == nil {
			return ofContainer(name, err)
		}
		return err
	}
	return use()
}

// ofContainer says whose image an error is about, if that is a sidecar.
func ofContainer(name string, err error) error {
	if name == appName {
		return err
	}
	return fmt.Errorf("the sidecar %s: %w", name, err)
}

// containerDir returns where an image's directory holds one container's root and configuration.
func containerDir(dir, name string) string {
	if name == appName {
		return dir
	}
	return filepath.Join(dir, sidecarsName, name)
}

// load describes the image in dir, with its sidecars.
func load(dir string) (*Image, error) {
	raw, err := os.ReadFile(filepath.Join(dir, configName))
	if err != nil {
		return nil, err
	}
	img, err := describe(filepath.Join(dir, rootName), raw)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(filepath.Join(dir, sidecarsName))
	if errors.Is(err, fs.ErrNotExist) {
		return img, nil
	} else if err != nil {
		return nil, err
	}
	img.Sidecars = map[string]*Image{}
	for _, entry := range entries {
		img.Sidecars[entry.Name()], err = load(containerDir(dir, entry.Name()))
		if err != nil {
			return nil, ofContainer(entry.Name(), err)
		}
	}
	return img, nil
}
