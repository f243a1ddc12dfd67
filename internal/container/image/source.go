package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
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

var thisPlatform = v1.Platform{OS: "linux", Architecture: runtime.GOARCH}

// locate finds the image that ref names. It may keep files in the directory
// scratch, which must outlive the result.
func locate(ctx context.Context, ref, scratch string) (v1.Image, error) {
	info, err := os.Stat(ref)
	switch {
	case err == nil && info.IsDir():
		return fromLayout(ref)
	case err == nil:
		return fromArchive(ref, scratch)
	case LooksLikePath(ref):
		return nil, err
	}
	parsed, err := name.ParseReference(ref)
	if err != nil {
		return nil, fmt.Errorf("it is neither a file nor a registry reference: %w", err)
	}
	return remote.Image(parsed, remote.WithContext(ctx), remote.WithPlatform(thisPlatform),
		remote.WithAuthFromKeychain(authn.DefaultKeychain))
}

// LooksLikePath keeps a mistyped file name from being asked of a registry.
func LooksLikePath(ref string) bool {
	switch filepath.Ext(ref) {
	case ".tar", ".gz", ".tgz":
		return true
	}
	return strings.HasPrefix(ref, ".") || filepath.IsAbs(ref)
}

func fromLayout(dir string) (v1.Image, error) {
	index, err := layout.ImageIndexFromPath(dir)
	if err != nil {
		return nil, fmt.Errorf("it is not an OCI layout: %w", err)
	}
	found := map[v1.Hash]v1.Image{}
	if err := collect(index, found, 0); err != nil {
		return nil, err
	}
	if len(found) > 1 {
		return nil, fmt.Errorf("it holds %d images for %s; save just one", len(found), thisPlatform)
	}
	for _, img := range found {
		return img, nil
	}
	return nil, fmt.Errorf("it holds no image for %s", thisPlatform)
}

// collect adds the images under index that this machine can run.
func collect(index v1.ImageIndex, found map[v1.Hash]v1.Image, depth int) error {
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
		case entry.Platform != nil && !entry.Platform.Satisfies(thisPlatform):
		case entry.MediaType.IsIndex():
			child, err := index.ImageIndex(entry.Digest)
			if err != nil {
				return err
			}
			if err := collect(child, found, depth+1); err != nil {
				return err
			}
		case entry.MediaType.IsImage():
			if found[entry.Digest], err = index.Image(entry.Digest); err != nil {
				return err
			}
		}
	}
	return nil
}

// fromArchive reads the output of `docker save`, or a tarred OCI layout.
func fromArchive(path, scratch string) (v1.Image, error) {
	path, err := gunzipped(path, scratch)
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return os.Open(path) }
	if _, err := tarball.LoadManifest(open); err == nil {
		return tarball.Image(open, nil)
	}
	dir := filepath.Join(scratch, "layout")
	if err := extractLayout(path, dir); err != nil {
		return nil, fmt.Errorf("it is not an image archive: %w", err)
	}
	return fromLayout(dir)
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
	if magic, _ := buffered.Peek(2); !bytes.Equal(magic, []byte{0x1f, 0x8b}) {
		return path, nil
	}
	plain, err := gzip.NewReader(buffered)
	if err != nil {
		return "", err
	}
	path = filepath.Join(scratch, "archive.tar")
	return path, createFile(path, &budget{left: defaultMaxBytes, r: plain})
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
