package reader

// A snapshot's container writes to its layer on the reader's own mount, which notes each change as it does in `state`.
// A live reader's mount undoes all changes whenever it moves, and an overlay cannot survive that. So its container sees
// the layer read-only, and has its own changes in memory, where they are listed after each answer.

import (
	"os"
	"slices"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxRewrittenBytes bounds what a live reader's start may write, since each answer waits while that is compared.
const maxRewrittenBytes = 1 << 20

// tamperings returns an error if the app has changed a file that it may not, since its start.
func (in *instance) tamperings() error {
	if err := judge(in.mount.Tamperings()); err != nil {
		return err
	}
	changes, err := in.changesInMemory()
	for _, change := range changes {
		litter := layout.LitterOf(in.launcher.Spec)
		// An overlay leaves the directory of a temporary file behind, and copies a lock file that is merely opened.
		isBare := change.IsEmptyDir() && litter.Includes(change.Path) ||
			change.Size() == 0 && layers.IsProcessFile(change.Path)
		if !isBare && !in.madeAtStart[change] {
			return changedInMemory(in.fileOf(change))
		}
		atStart, hasBytes := in.rewritten[change] // A store through mmap changes no attribute of a file in memory.
		if !hasBytes {
			continue
		}
		now, failure := in.contentOf(change)
		if failure != nil || now != atStart {
			return changedInMemory(in.fileOf(change))
		}
	}
	return err
}

func (in *instance) contentOf(change container.Change) (content layers.Content, _ error) {
	failure := in.app.WithChanged(change, func(root *os.Root) (err error) {
		content, err = layers.ContentAt(root, change.Path)
		return err
	})
	return content, failure
}

func changedInMemory(file layers.File) error {
	return tamperError{capture.Tampering{Verb: "changed", Path: file.InVolume()}}
}

// changesInMemory lists those of a live reader, apart from the ones that it may always keep.
func (in *instance) changesInMemory() ([]container.Change, error) {
	if !in.launcher.ReadOnlyLayers {
		return nil, nil
	}
	mayKeep := func(path string) bool { return layers.IsRuntimes(path) || in.launcher.Spec.IsDisposable(path) }
	return in.app.Changes(mayKeep)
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
	changes, err := in.changesInMemory()
	in.madeAtStart, in.rewritten = map[container.Change]bool{}, map[container.Change]layers.Content{}
	var rewrittenBytes int64
	for _, change := range changes {
		in.madeAtStart[change] = true
		isLitter := litter.Includes(change.Path)
		if isLitter && change.Size() == 0 {
			continue
		}
		own, failure := in.contentOf(change)
		file := in.fileOf(change)
		mayStay := isLitter || hasContent(committed, file.InVolume(), own)
		if failure != nil || change.Path == container.Unlisted || !mayStay {
			return changedInMemory(file)
		}
		if change.Size() > 0 {
			in.rewritten[change] = own
		}
		rewrittenBytes += change.Size()
		if rewrittenBytes > maxRewrittenBytes {
			return changedInMemory(file)
		}
	}
	return err
}

func hasContent(view *volume.View, name string, want layers.Content) bool {
	content, err := layers.ContentIn(view, name)
	return err == nil && content == want
}
