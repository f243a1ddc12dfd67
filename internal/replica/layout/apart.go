package layout

import (
	"fmt"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
)

// CheckApart returns an error if an image's links put one of a container's state directories at or inside another,
// so that one's mount would hide the other's files. It allows what the release before had, which before gives if need be.
func CheckApart(s spec.Spec, img *image.Image, before func() (spec.Spec, *image.Image, error)) error {
	found, err := overlaps(s, img)
	if err != nil || len(found) == 0 {
		return err
	}
	var had []overlap
	if before != nil {
		old, oldImage, err := before()
		if err == nil {
			had, err = overlaps(old, oldImage)
		}
		if err != nil {
			return fmt.Errorf("compare the state directories with those of the release before: %w", err)
		}
	}
	for _, o := range found {
		if !slices.Contains(had, o) {
			return fmt.Errorf("the state directories %s and %s overlap, since the image's links make them %s and %s, so one would hide files of the other; name only one of them",
				o.first, o.second, o.firstAt, o.secondAt)
		}
	}
	return nil
}

// overlap is two directories in the order of their mounts, and where those are.
type overlap struct {
	first, second     spec.Directory
	firstAt, secondAt string
}

func overlaps(s spec.Spec, img *image.Image) (found []overlap, err error) {
	dirs := s.Directories()
	for i, second := range dirs {
		for _, first := range dirs[:i] {
			if first.Sidecar != second.Sidecar {
				continue
			}
			own, _, err := img.For(s, first.Sidecar)
			if err != nil {
				return nil, err
			}
			a, b := mountPoint(own, first), mountPoint(own, second)
			if strings.HasPrefix(a+"/", b+"/") || strings.HasPrefix(b, a+"/") {
				found = append(found, overlap{first, second, a, b})
			}
		}
	}
	return found, nil
}

func mountPoint(img *image.Image, dir spec.Directory) string {
	resolved, err := securejoin.SecureJoin(img.Root, dir.Path)
	if err != nil {
		return dir.Path // The container's start will say why.
	}
	return strings.TrimPrefix(resolved, img.Root)
}
