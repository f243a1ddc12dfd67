package rollout

// A new image begins with an empty layer. So a release is refused if the old layer has files that may be data.

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// changeFor returns what a pending release does to the volume.
func (r *Rollout) changeFor(pending release.Release) (change layout.Change, err error) {
	current := r.history().Current()
	change = layout.Change{Old: current.Spec, Next: pending.Spec, ErasesOld: pending.Layers.ErasesOld}
	past := pastOf(r.history(), pending)
	if pending.Layers.Fresh {
		change.SetAsideAs = past.Suffix + "-fresh"
	}
	change.Image, err = r.cfg.Sandbox.Image(r.ctx, pending.ImageDigest)
	if err != nil {
		return change, err
	}
	if current.Spec.Layered {
		change.OldImage, err = r.cfg.Sandbox.Image(r.ctx, current.ImageDigest)
	}
	if err != nil && !pending.IsForced() {
		return change, fmt.Errorf("find what the app has written outside `state`, which --force skips: %w", err)
	}
	view := r.cfg.Store.Volume.View()
	defer view.Close()
	err = change.Survey(view, past)
	return change, err
}

// pastOf returns what a history says of the layers of its pending release.
func pastOf(h release.History, pending release.Release) layout.Past {
	request := sha256.Sum256([]byte(pending.Request)) // A restored service uses its numbers again.
	past := layout.Past{KeepsTried: h.HasLeftWrites(), Suffix: fmt.Sprintf("-r%d-%x", pending.Number, request[:4])}
	current, next, wasForced, isRecent := h.Current(), pending, false, true
	for _, r := range slices.Backward(h) {
		hasServed := r.State == release.Current || r.State == release.Superseded
		isRecent = isRecent && (!hasServed || hasLayersOf(current, r))
		switch {
		case !hasServed && isRecent:
			past.Tried = r.Time
		case hasServed && hasLayersOf(r, pending):
			past.Left, past.WasVetted = next.Time, !wasForced
			return past
		case hasServed:
			next, wasForced = r, wasForced || r.IsForced()
		}
	}
	return past
}

// hasLayersOf reports whether a release surely has every layer that another has.
func hasLayersOf(r, other release.Release) bool {
	isLacking := func(c spec.Sidecar) bool {
		own := r.Spec.Container(c.Name)
		return other.Spec.HasLayer(c) && (own.Name != c.Name || !r.Spec.HasLayer(own))
	}
	return r.ImageDigest == other.ImageDigest && !slices.ContainsFunc(other.Spec.Containers(), isLacking)
}

// noChange is for a rehearsal of the current release.
func noChange(current release.Release) layout.Change {
	return layout.Change{Old: current.Spec, Next: current.Spec}
}

// layerCheck is one attempt's search for the files that its release would leave behind.
type layerCheck struct {
	change layout.Change
	waived bool
	// remade has the files that the current release writes by merely starting.
	remade map[layers.File]layers.Content
}

// vet must be given a view to which the change has been applied.
func (c layerCheck) vet(view *volume.View) error {
	return c.vetSparing(view, func(file layers.File, content layers.Content) bool { return c.remade[file] == content })
}

func (c layerCheck) vetSparing(view *volume.View, spare layout.Spare) error {
	if c.waived {
		return nil
	}
	if err := c.change.CheckReturning(view); err != nil {
		return err
	}
	hidden, err := c.change.Hidden(view, spare)
	if len(hidden) > 0 {
		return layout.HiddenError{Entries: hidden, Next: c.change.Next}
	}
	return err
}

// checkLayers makes the search while the current release serves. It must be repeated once that has stopped.
func (r *Rollout) checkLayers(pending release.Release, change layout.Change) (layerCheck, error) {
	check := layerCheck{change: change, remade: map[layers.File]layers.Content{}}
	check.waived = pending.IsForced() || change.OldImage == nil
	if check.waived {
		return check, nil
	}
	view := r.cfg.Store.Volume.View()
	defer view.Close()
	view.SetQuota(pending.Spec.Resources.DiskBytes)
	err := change.Apply(r.ctx, view)
	if err == nil {
		err = check.vet(view)
	}
	if _, hides := errors.AsType[layout.HiddenError](err); hides {
		r.phase.Store(new("seeing which files the current release writes as it starts"))
		unproven, fault := r.vetBesideFreshStart(check, view, err)
		if fault != nil {
			return check, fault
		}
		err = unproven
	}
	if err != nil {
		return check, &operator.AppError{Err: err}
	}
	return check, nil
}

// vetBesideFreshStart starts the current release on empty layers. A file that it writes there too, with the same bytes,
// holds nothing that a client has given it. If it does not start, the verdict stays as it was.
func (r *Rollout) vetBesideFreshStart(check layerCheck, view *volume.View, verdict error) (_, fault error) {
	current := r.history().Current()
	_, fault = r.afterStart(current, afresh(noChange(current)), func(started *volume.View) error {
		verdict = check.vetSparing(view, func(file layers.File, content layers.Content) bool {
			check.remade[file], _ = layout.ContentOf(started, file) // what cannot be read equals nothing
			return check.remade[file] == content
		})
		return nil
	})
	return verdict, fault
}

// afresh returns a change that also gives each container an empty layer.
func afresh(change layout.Change) layout.Change {
	change.SetAsideAs = "-rehearsal"
	return change
}

// afterStart shows the files of a private start, once that is healthy, has called out or has failed. One that fails
// may have written some by then.
func (r *Rollout) afterStart(
	code release.Release, change layout.Change, look func(*volume.View) error,
) (started bool, fault error) {
	_, fault = r.runPrivately(code, change, new(app.Output), func(run privateRun) error {
		err := run.await(r.ctx, func() bool { return false }, true)
		started = err == nil || errors.Is(err, errCalledOut)
		return run.mount.Cut(r.ctx, run.app, func() error { return look(run.view) })
	})
	return started, cmp.Or(fault, r.ctx.Err())
}
