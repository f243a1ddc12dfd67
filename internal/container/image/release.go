package image

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/driftwell/driftwell/internal/spec"
)

// PackSpec is [Pack] for all the images and files of a spec that is kept in dir. Where an image is
// offered for several CPUs, it takes the one for arch, such as arm64.
func PackSpec(ctx context.Context, s spec.Spec, dir, arch string, w io.Writer) (digest string, err error) {
	containers, refs, images := s.Containers(), map[string]string{}, map[string]v1.Image{}
	for i, c := range containers {
		// Without settings each container has an image of its own, so that an unchanged deploy keeps its digest.
		if !s.HasContainerSettings() || s.FirstWithImageOf(c.Name) == c.Name {
			refs[c.Name] = Resolve(dir, c.Image)
		}
		containers[i].Files, containers[i].Seeds = startingAt(dir, c.Files), startingAt(dir, c.Seeds)
	}
	if !slices.ContainsFunc(containers, func(c spec.Sidecar) bool { return len(c.Files)+len(c.Seeds) > 0 }) {
		return packAll(ctx, refs, arch, images, w)
	}
	layerFile, err := os.CreateTemp("", "driftwell-files-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, layerFile.Close(), os.Remove(layerFile.Name())) }()
	images[filesName], err = filesImage(s, containers, layerFile)
	if err != nil {
		return "", err
	}
	return packAll(ctx, refs, arch, images, w)
}

// startingAt returns a copy of files whose relative sources start at dir.
func startingAt(dir string, files []spec.File) []spec.File {
	files = slices.Clone(files)
	for i, file := range files {
		if file.Source != "" && !filepath.IsAbs(file.Source) {
			files[i].Source = filepath.Join(dir, file.Source)
		}
	}
	return files
}

// OfContainer returns the image of one of a spec's containers.
func (i *Image) OfContainer(s spec.Spec, container string) (*Image, error) {
	if img, err := i.Of(container); err == nil {
		return img, nil
	}
	return i.Of(s.FirstWithImageOf(container)) // A pack may hold an image once for several containers.
}

// For returns the image of one of a spec's containers, and the account that it runs as.
func (i *Image) For(s spec.Spec, container string) (*Image, User, error) {
	img, err := i.OfContainer(s, container)
	if err != nil {
		return nil, User{}, err
	}
	name := s.Container(container).User
	if name == "" {
		return img, img.User, nil
	}
	account, err := findUser(img.Root, name)
	if err != nil {
		return nil, User{}, ofContainer(container, err)
	}
	return img, account, nil
}
