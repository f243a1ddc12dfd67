package member

// A recovery may go back to an earlier release, but not on what a later one has forbidden.

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func historyOf(v *volume.Volume) (release.History, error) {
	view := v.View()
	defer view.Close()
	return release.Load(view)
}

// keepSafeguards commits [release.History.Recover] to a copy that has no group, if it lacks the recorded release.
func (m *Member) keepSafeguards(v *volume.Volume, recorded catalog.Publication) error {
	history, err := historyOf(v)
	if err != nil {
		return err
	}
	isInstance, current := id.IsInstance(m.ID.Name), history.Current()
	if !lacks(current, recorded) && (!isInstance || isGuardedAs(current.Spec, recorded.Spec)) {
		return nil
	}
	head, err := v.Head()
	if err != nil {
		return err
	}
	request := fmt.Sprint("recover-", m.ID.Incarnation)
	recovered := history.Recover(request, recorded.Release, recorded.Spec, time.Now())
	if isInstance {
		recovered = recovered.KeepingOrigin(history)
	}
	if err := recovered.Store(head); err != nil {
		return err
	}
	cut, err := head.Seal()
	if err != nil {
		return err
	}
	cut.Release()
	_, _, mark := v.Committed()
	return v.Commit(v.Stats().Newest, mark)
}

// isGuardedAs is for an instance, whose releases' numbers do not show whether it has missed one of its service's.
func isGuardedAs(own, last spec.Spec) bool {
	return (own.Private || !last.Private) && slices.Equal(own.Sites, last.Sites) && own.Archive == last.Archive
}

// lacks goes by what the record shows, if an earlier recovery has taken its number.
func lacks(current release.Release, recorded catalog.Publication) bool {
	if recorded.Release != 0 {
		return current.Number < recorded.Release
	}
	own := recorded
	own.Spec, own.ImageDigest = current.Spec, current.ImageDigest
	return !recorded.Shows(own) || recorded.Origin != "" && recorded.Origin != current.Origin()
}
