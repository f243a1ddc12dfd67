package layout

// Files that no container has seen for a while have missed the writes since, as a cache misses its invalidations.
// No crash could leave them beside the present state, so they do not come back unasked.

import (
	"fmt"
	"io/fs"
	"time"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Past is what a service's history says of the layers that the next release may find in the volume.
type Past struct {
	// Left is when the next release's image last served, or zero if that is not known.
	Left time.Time
	// WasVetted says that each release since then has been checked for the data that it left behind.
	WasVetted bool
	// Tried, if set, is a time since which only trial starts can have made a layer.
	Tried time.Time
	// KeepsTried says that the state has such a start's writes, and nothing has served since.
	KeepsTried bool
	// Suffix is added to the name of a layer for what is set aside from it.
	Suffix string
}

// Survey completes a change with what depends on the volume. The old release can alter none of that.
func (c *Change) Survey(view *volume.View, past Past) error {
	c.past = past
	_, err := layers.Find(view, layers.Dir)
	c.lacksLayersDir = layers.IsAbsent(err) && needsLayersDir(c.Next)
	for _, container := range c.Next.Containers() {
		if err := c.surveyUncovered(view, container.Name); err != nil {
			return err
		}
		if err := c.surveyReturning(view, container.Name); err != nil {
			return err
		}
	}
	return nil
}

// surveyUncovered finds what a layer has had beneath a `scratch` directory that the next release does without.
func (c *Change) surveyUncovered(view *volume.View, container string) error {
	if c.oldLayer(container) == "" {
		return nil
	}
	old, err := rootOf(view, c.Old, c.OldImage, container)
	if err != nil {
		return err
	}
	next := c.Next.Container(container)
	staysCovered := old.mountPoints(next.RootScratch...)
	for _, name := range c.Old.Container(container).RootScratch {
		at, _, err := old.resolve(name)
		if err != nil || !at.upper.IsDir() || !hasEntries(view, at.upper) {
			continue
		}
		if !staysCovered.cover(at.path) {
			c.stale = append(c.stale, layers.File{Layer: old.layer, Container: container, Path: at.path})
		}
	}
	return nil
}

// surveyReturning decides on a layer that the next release would have, and the old one has not.
func (c *Change) surveyReturning(view *volume.View, container string) error {
	whole := layers.File{Layer: LayerOf(c.Next, c.Image, container), Container: container, Path: "/"}
	isUnknown := c.OldImage == nil && c.Old.Layered
	if whole.Layer == "" || whole.Layer == c.oldLayer(container) || isUnknown {
		return nil
	}
	upper, err := layers.Find(view, whole.InVolume())
	if layers.IsAbsent(err) || err == nil && !hasEntries(view, upper) {
		return nil
	} else if err != nil {
		return err
	}
	isTrials := !c.past.Tried.IsZero() && upper.Btime >= c.past.Tried.UnixNano()
	if isTrials && c.past.KeepsTried {
		return nil
	}
	if !isTrials && !c.past.WasVetted {
		s, err := newSearch(view, c.Next, c.Image, container)
		if err != nil {
			return err
		}
		if err := s.below("/"); err != nil || len(s.found) > 0 {
			c.returning = append(c.returning, s.found...)
			return err
		}
	}
	c.stale = append(c.stale, whole)
	return nil
}

// setStaleAside keeps the files where `driftwell export` finds them.
func (c Change) setStaleAside(t tree) error {
	for _, file := range c.stale {
		aside := layers.File{Layer: file.Layer + c.past.Suffix, Path: file.Path}
		from, to := file.InVolume(), aside.InVolume()
		if file.Path == "/" {
			from, to = file.Layer, aside.Layer
		}
		if err := t.move(from, to); err != nil {
			return fmt.Errorf("set %s aside: %w", from, err)
		}
	}
	return nil
}

// CheckReturning returns an error if a layer that may hold data would come back beside files that are newer.
func (c Change) CheckReturning(view *volume.View) error {
	if len(c.returning) == 0 {
		return nil
	}
	kept := map[string]bool{}
	for _, container := range c.Next.Containers() {
		if layer := c.oldLayer(container.Name); layer == LayerOf(c.Next, c.Image, container.Name) {
			kept[layer] = true
		}
	}
	isNewer := func(attr volume.Attr) bool { return !time.Unix(0, attr.Ctime).Before(c.past.Left) }
	top, err := view.GetAttr(volume.RootInode)
	if err != nil {
		return err
	}
	hasMovedOn := c.Next.SingleDirectory() && isNewer(top)
	err = layers.Walk(view, ".", func(name string, attr volume.Attr) error {
		file, inLayer := layers.Locate(name)
		isSeen := inLayer && kept[file.Layer] || c.Next.HasState() && !(dirs{layers.Dir}).cover(name)
		if hasMovedOn = hasMovedOn || isSeen && isNewer(attr); hasMovedOn {
			return fs.SkipAll
		}
		return nil
	})
	if err != nil || !hasMovedOn {
		return err
	}
	return fmt.Errorf("this image would bring back files that stayed behind in its layer, and that may be older than "+
		"the service's other data: %s. If they are still valid, use --force. If they are a cache, deploy the image "+
		"with their directory under `scratch`", listed(c.returning))
}
