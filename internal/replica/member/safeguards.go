package member

// A recovery may go back to an earlier release, but not on what a later one has forbidden.

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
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
	if err != nil || !lacks(history.Current(), recorded) {
		return err
	}
	head, err := v.Head()
	if err != nil {
		return err
	}
	request := fmt.Sprint("recover-", m.ID.Incarnation)
	recovered := history.Recover(request, recorded.Release, recorded.Spec, time.Now())
	if id.IsInstance(m.ID.Name) {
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

// lacks goes by what the record shows, if an earlier recovery has taken its number.
func lacks(current release.Release, recorded catalog.Publication) bool {
	if recorded.Release != 0 {
		return current.Number < recorded.Release
	}
	own := recorded
	own.Spec, own.ImageDigest = current.Spec, current.ImageDigest
	return !recorded.Shows(own) || recorded.Origin != "" && recorded.Origin != current.Origin()
}
