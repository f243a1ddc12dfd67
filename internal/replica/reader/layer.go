package reader

// A snapshot's container writes to its layer on the reader's own mount, which notes each change as it does in `state`.
// A live reader's mount undoes all changes whenever it moves, and an overlay cannot survive that. So its container sees
// the layer read-only, and has its own changes in memory, where they are listed after each answer.

import (
	"fmt"
	"os"
	"slices"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// tamperings returns an error if the app has changed a file that it may not, since its start.
func (in *instance) tamperings() error {
	if err := judge(in.mount.Tamperings()); err != nil {
		return err
	}
	file, found, err := in.newChange(layout.LitterOf(in.launcher.Spec).ReaderMayChange)
	if found {
		return changedInMemory(file)
	}
	return err
}

func changedInMemory(file layers.File) error {
	return tamperError{capture.Tampering{Verb: "changed", Path: file.InVolume()}}
}

// checkKeepsNoCache returns an error if a live reader has kept a temporary file since its start. That may be a cache,
// which no write reaches, so the reader must not move.
func (in *instance) checkKeepsNoCache() error {
	file, found, err := in.newChange(layout.LitterOf(in.launcher.Spec).IsTrace)
	if found {
		return fmt.Errorf("%w: it has kept %.200q, which may be a cache", capture.ErrLayerChanged, file)
	}
	return err
}

// newChange returns a file that a live reader has changed since its start, if any is not excused.
func (in *instance) newChange(excused func(path string) bool) (_ layers.File, found bool, _ error) {
	changes, err := in.changesInMemory(excused)
	for _, change := range changes {
		if !in.madeAtStart[change] {
			return in.fileOf(change), true, nil
		}
	}
	return layers.File{}, false, err
}

func (in *instance) changesInMemory(excused func(path string) bool) ([]container.Change, error) {
	if !in.launcher.ReadOnlyLayers {
		return nil, nil
	}
	return in.app.Changes(func(path string) bool { return excused(path) || in.launcher.Spec.IsDisposable(path) })
}

func (in *instance) fileOf(change container.Change) layers.File {
	layer := layout.LayerOf(in.launcher.Spec, in.launcher.Image, change.Sidecar)
	return layers.File{Layer: layer, Container: change.Sidecar, Path: change.Path}
}

// settle ends the app's start, and returns an error if that has changed a file. Many images write their settings out at
// each start, so a file of a layer has not changed if it has the primary's bytes.
func (r *Reader) settle(in *instance) error {
	changes, err := in.mount.Settle()
	if err != nil || !in.launcher.Spec.Layered {
		return judge(changes, err)
	}
	committed, err := r.cfg.Volume.ViewAt(in.mount.view.Version())
	if err != nil {
		return err
	}
	defer committed.Close()
	changes = WithoutRewrites(changes, in.mount.view, committed)
	if err := judge(changes, nil); err != nil {
		return err
	}
	return in.settleInMemory(committed)
}

// WithoutRewrites drops each change to a layer that has left a file of own with the bytes that it has in committed.
func WithoutRewrites(changes []capture.Tampering, own, committed *volume.View) []capture.Tampering {
	if len(changes) >= capture.MaxTamperings {
		return changes
	}
	return slices.DeleteFunc(changes, func(change capture.Tampering) bool {
		if _, inLayer := layers.Locate(change.Path); !inLayer {
			return false
		}
		content, err := layers.ContentIn(own, change.Path)
		return err == nil && hasContent(committed, change.Path, content)
	})
}

func (in *instance) settleInMemory(committed *volume.View) error {
	litter := layout.LitterOf(in.launcher.Spec)
	changes, err := in.changesInMemory(litter.IsTrace)
	in.madeAtStart = map[container.Change]bool{}
	for _, change := range changes {
		in.madeAtStart[change] = true
		if litter.ReaderMayChange(change.Path) {
			continue
		}
		var own layers.Content
		failure := in.app.WithChanged(change, func(root *os.Root) (err error) {
			own, err = layers.ContentAt(root, change.Path)
			return err
		})
		file := in.fileOf(change)
		if failure != nil || change.Path == container.Unlisted || !hasContent(committed, file.InVolume(), own) {
			return changedInMemory(file)
		}
	}
	return err
}

func hasContent(view *volume.View, name string, want layers.Content) bool {
	content, err := layers.ContentIn(view, name)
	return err == nil && content == want
}
