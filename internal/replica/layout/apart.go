package layout

import (
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// CheckApart returns an error if a state directory's path leads nowhere, or if links put one of a container's mounts
// where it would hide files of a state directory. It allows the overlaps of the release before, which before gives.
func CheckApart(
	view *volume.View, s spec.Spec, img *image.Image, before func() (spec.Spec, *image.Image, error),
) error {
	found, err := overlaps(view, s, img)
	if err != nil || len(found) == 0 {
		return err
	}
	var had []overlap
	if before != nil {
		old, oldImage, err := before()
		if err == nil {
			had, err = overlaps(view, old, oldImage)
		}
		if err != nil {
			return fmt.Errorf("compare the state directories with those of the release before: %w", err)
		}
	}
	for _, o := range found {
		if !slices.Contains(had, o) {
			return fmt.Errorf("the mounts %s and %s overlap, since links make them %s and %s, so one would hide files "+
				"of the other; name only one of them", o.first, o.second, o.firstAt, o.secondAt)
		}
	}
	return nil
}

// overlap is a state directory and a later mount, and where those are.
type overlap struct {
	first, second     spec.Directory
	firstAt, secondAt string
}

// overlaps passes over `scratch`, which is mounted beneath all others, and over what the spec itself nests.
func overlaps(view *volume.View, s spec.Spec, img *image.Image) (found []overlap, _ error) {
	for _, c := range s.Containers() {
		names := c.Mounted()
		if len(names) == 0 {
			continue
		}
		r, err := rootOf(view, s, img, c.Name)
		if err != nil {
			return nil, err
		}
		stateCount := len(names)
		for _, file := range c.Files {
			names = append(names, file.Path)
		}
		var points []string
		for i, name := range names {
			at, _, err := r.resolve(name)
			if err != nil {
				return nil, err
			}
			points = append(points, at.path)
			for j, first := range names[:min(i, stateCount)] {
				meet := spec.IsWithin(points[j], at.path) || i < stateCount && spec.IsWithin(at.path, points[j])
				if isMeant := spec.IsWithin(name, first) || spec.IsWithin(first, name); meet && !isMeant {
					a, b := spec.Directory{Sidecar: c.Name, Path: first}, spec.Directory{Sidecar: c.Name, Path: name}
					found = append(found, overlap{a, b, points[j], at.path})
				}
			}
		}
	}
	return found, nil
}
