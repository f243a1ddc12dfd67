package image

// The files that a spec mounts travel in its pack, as one more image with a single layer. So the digest pins
// them, and whatever sends, checks, charges for or backs up a release's images covers them too.

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/internal/spec"
)

// filesName stands for that image among the names of containers. No sidecar can be called so.
const filesName = "_files"

// Files returns the image that has each of a spec's `files` at its [spec.NestedPath], or nil.
func (i *Image) Files() *Image { return i.Sidecars[filesName] }

// SeedPath returns where [Image.Files] has the seed of a container's state directory: a directory, or a tar of one.
func SeedPath(container, dir string) string {
	return filepath.Join("seeds", spec.NestedPath(container, dir))
}

// filesImage writes the layer to a file, which must outlive the result.
func filesImage(s spec.Spec, containers []spec.Sidecar, layerFile *os.File) (v1.Image, error) {
	archive := tar.NewWriter(layerFile)
	for _, c := range containers {
		for _, seed := range c.Seeds {
			var scratch []string
			for _, dir := range s.Directories() {
				if dir.Sidecar == c.Name && dir.Path == seed.Path {
					scratch = s.ScratchIn(dir)
				}
			}
			if err := addSeed(archive, SeedPath(c.Name, seed.Path), seed.Source, scratch); err != nil {
				return nil, ofContainer(c.Name, fmt.Errorf("seed: %s: %w", seed.Path, err))
			}
		}
		for _, file := range c.Files {
			if err := addFile(archive, spec.NestedPath(c.Name, file.Path), file); err != nil {
				return nil, ofContainer(c.Name, fmt.Errorf("files: %s: %w", file.Path, err))
			}
			// Nothing can be made in a read-only directory, so it brings the mount points of the state inside it.
			for _, dir := range c.Mounted() {
				if strings.HasPrefix(dir, file.Path+"/") {
					point := &tar.Header{Name: spec.NestedPath(c.Name, dir), Typeflag: tar.TypeDir, Mode: publicMode(true)}
					if err := archive.WriteHeader(point); err != nil {
						return nil, err
					}
				}
			}
		}
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromFile(layerFile.Name())
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(empty.Image, layer)
}

func addFile(archive *tar.Writer, name string, file spec.File) error {
	if file.Source == "" {
		header := &tar.Header{Name: name, Mode: publicMode(strings.HasPrefix(file.Text, "#!")), Size: int64(len(file.Text))}
		return addContent(archive, header, strings.NewReader(file.Text))
	}
	return addTree(archive, name, file.Source, func(header *tar.Header, source string, _ fs.FileInfo) error {
		if strings.HasPrefix(filepath.Base(header.Name), whiteoutPrefix) {
			return fmt.Errorf("%s cannot be mounted, since its name begins with %q; rename it", source, whiteoutPrefix)
		}
		header.Uid, header.Gid, header.Mode = 0, 0, publicMode(header.Mode&0o111 != 0)
		return nil
	})
}

// adjuster completes the header of a file on disk.
type adjuster func(header *tar.Header, source string, info fs.FileInfo) error

func addTree(archive *tar.Writer, name, from string, adjust adjuster) error {
	return walkTree(from, func(below, source string, info fs.FileInfo) error {
		return addEntry(archive, filepath.Join(name, below), source, info, adjust)
	})
}

// walkTree follows a link only at the top, as a bind mount does.
func walkTree(from string, visit func(below, source string, info fs.FileInfo) error) error {
	top, err := filepath.EvalSymlinks(from)
	if err != nil {
		return err
	}
	return filepath.Walk(top, func(source string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		below, _ := filepath.Rel(top, source) // Walk has joined them
		return visit(below, source, info)
	})
}

// addEntry leaves out what would change the digest for nothing.
func addEntry(archive *tar.Writer, name, source string, info fs.FileInfo, adjust adjuster) error {
	full, err := tar.FileInfoHeader(info, "")
	if err != nil || info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return fmt.Errorf("%s is neither a file, a directory nor a link", source)
	}
	header := &tar.Header{Name: name, Typeflag: full.Typeflag, Mode: full.Mode, Uid: full.Uid, Gid: full.Gid}
	if err := adjust(header, source, info); err != nil {
		return err
	}
	switch header.Typeflag {
	case tar.TypeSymlink:
		header.Linkname, err = os.Readlink(source)
		if err != nil {
			return err
		}
	case tar.TypeReg:
		content, err := os.Open(source)
		if err != nil {
			return err
		}
		// The time is kept, since web servers tell browsers by it whether a file has changed.
		header.Size, header.ModTime = info.Size(), info.ModTime()
		return errors.Join(addContent(archive, header, content), content.Close())
	}
	return archive.WriteHeader(header)
}

func addContent(archive *tar.Writer, header *tar.Header, content io.Reader) error {
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.Copy(archive, content)
	return err
}

// publicMode lets every account read, since those of the deploying machine mean nothing in a container.
func publicMode(executable bool) int64 {
	if executable {
		return 0o755
	}
	return 0o644
}
