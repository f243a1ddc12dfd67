package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/klauspost/compress/gzip"
)

// locate finds the image that ref names. It may keep files in the directory
// scratch, which must outlive the result.
func locate(ctx context.Context, ref, scratch string, platform v1.Platform) (v1.Image, error) {
	info, err := os.Stat(ref)
	switch {
	case !LooksLikePath(ref) && !isImage(ref):
	case err != nil:
		return nil, err
	case info.IsDir():
		return fromLayout(ref, platform)
	default:
		return fromArchive(ref, scratch, platform)
	}
	parsed, err := name.ParseReference(ref)
	if err != nil {
		return nil, fmt.Errorf("it is neither a file nor a registry reference: %w", err)
	}
	found, err := remote.Get(parsed, remote.WithContext(ctx), remote.WithPlatform(platform),
		remote.WithAuthFromKeychain(authn.DefaultKeychain))
	if err != nil {
		return nil, err
	} else if !found.MediaType.IsIndex() {
		return found.Image()
	}
	// The library would take the first entry that fits, whichever variant of the CPU that needs.
	index, err := found.ImageIndex()
	if err != nil {
		return nil, err
	}
	images, err := plainest(index, platform)
	if err != nil {
		return nil, err
	}
	return images[0].open() // Among equals, the OCI specification has a client take the first.
}

// LooksLikePath keeps a mistyped file name from being asked of a registry.
func LooksLikePath(ref string) bool {
	switch filepath.Ext(ref) {
	case ".tar", ".gz", ".tgz":
		return true
	}
	return strings.HasPrefix(ref, ".") || filepath.IsAbs(ref)
}

// isImage reports whether there is a file or an OCI layout at path. Any other directory that is named after an
// image, such as nginx, holds that container's settings or data.
func isImage(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (!info.IsDir() || disk.Exists(filepath.Join(path, "oci-layout")))
}

// Resolve returns the absolute path of an image that a file in dir names, and a registry reference as it is.
func Resolve(dir, ref string) string {
	beside, err := filepath.Abs(filepath.Join(dir, ref))
	if err == nil && !filepath.IsAbs(ref) && (LooksLikePath(ref) || isImage(beside)) {
		return beside
	}
	return ref
}

// candidate is an image in an index. It is opened only if it is chosen, since that may take a request.
type candidate struct {
	digest v1.Hash
	open   func() (v1.Image, error)
}

// variants holds images by the variant of the CPU that they need, in the order of their index.
type variants map[string][]candidate

func fromLayout(dir string, platform v1.Platform) (v1.Image, error) {
	index, err := layout.ImageIndexFromPath(dir)
	if err != nil {
		return nil, fmt.Errorf("it is not an OCI layout: %w", err)
	}
	images, err := plainest(index, platform)
	if err != nil {
		return nil, err
	} else if len(images) > 1 {
		return nil, fmt.Errorf("it holds %d images for %s; save just one", len(images), platform)
	}
	return images[0].open()
}

// plainest returns the images for the platform's lowest variant, which runs on every node. There is at least one.
func plainest(index v1.ImageIndex, platform v1.Platform) ([]candidate, error) {
	found := variants{}
	if err := collect(index, platform, found, 0); err != nil {
		return nil, err
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("it holds no image for %s", platform)
	}
	return found[slices.Min(slices.Collect(maps.Keys(found)))], nil
}

// collect adds the images under index that are for the platform.
func collect(index v1.ImageIndex, platform v1.Platform, found variants, depth int) error {
	const maxDepth = 4
	if depth > maxDepth {
		return errors.New("its indexes are nested too deeply")
	}
	manifest, err := index.IndexManifest()
	if err != nil {
		return err
	}
	for _, entry := range manifest.Manifests {
		switch {
		case entry.Platform != nil && !entry.Platform.Satisfies(platform):
		case entry.MediaType.IsIndex():
			child, err := index.ImageIndex(entry.Digest)
			if err != nil {
				return err
			}
			if err := collect(child, platform, found, depth+1); err != nil {
				return err
			}
		case entry.MediaType.IsImage():
			variant := cmp.Or(entry.Platform, &platform).Variant
			if !slices.ContainsFunc(found[variant], func(c candidate) bool { return c.digest == entry.Digest }) {
				open := func() (v1.Image, error) { return index.Image(entry.Digest) }
				found[variant] = append(found[variant], candidate{entry.Digest, open})
			}
		}
	}
	return nil
}

// fromArchive reads the output of `docker save`, or a tarred OCI layout.
func fromArchive(path, scratch string, platform v1.Platform) (v1.Image, error) {
	path, err := gunzipped(path, scratch)
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return os.Open(path) }
	// Docker's own manifest names the image for the machine that saved it. A layout beside it may have others.
	var saved v1.Image
	var unusable error // as when it has an entry for each CPU
	if _, err := tarball.LoadManifest(open); err == nil {
		saved, unusable = tarball.Image(open, nil)
	}
	if saved != nil && unusable == nil {
		if config, err := saved.ConfigFile(); err != nil || config.Architecture == platform.Architecture {
			return saved, err
		}
	}
	dir := filepath.Join(scratch, "layout")
	if err := extractLayout(path, dir); err != nil {
		return nil, fmt.Errorf("it is not an image archive: %w", err)
	}
	img, err := fromLayout(dir, platform)
	if err != nil && unusable != nil {
		return nil, unusable
	}
	if err != nil && saved != nil {
		return saved, nil // A node that cannot run it says what it was built for.
	}
	return img, err
}

// gunzipped returns path, or that of a plain copy if the file is compressed:
// an archive is read out of order.
func gunzipped(path, scratch string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	buffered := bufio.NewReader(file)
	if !isGzipped(buffered) {
		return path, nil
	}
	plain, err := gzip.NewReader(buffered)
	if err != nil {
		return "", err
	}
	path = filepath.Join(scratch, "archive.tar")
	return path, createFile(path, &budget{left: defaultMaxBytes, r: plain})
}

func isGzipped(r *bufio.Reader) bool {
	magic, _ := r.Peek(2) // A stream that breaks off is refused later.
	return bytes.Equal(magic, []byte{0x1f, 0x8b})
}

// plainLayer undoes any gzip that is left, since package tarball takes all layers to be stored as the first is.
func plainLayer(content io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(content)
	if isGzipped(buffered) {
		return gzip.NewReader(buffered)
	}
	return buffered, nil
}

// extractLayout copies an archive's regular files, which is all that a layout
// has. No links are made, so none can be followed out of dir.
func extractLayout(path, dir string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	archive := tar.NewReader(file)
	content := &budget{left: defaultMaxBytes, r: archive}
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg || !filepath.IsLocal(header.Name) {
			continue
		}
		target := filepath.Join(dir, header.Name)
		if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
			return err
		}
		if err := createFile(target, content); err != nil {
			return err
		}
	}
}

// createFile fails if anything, even a dangling link, is already at path.
func createFile(path string, content io.Reader) error {
	return disk.WriteFile(path, os.O_EXCL, 0o600, content)
}
