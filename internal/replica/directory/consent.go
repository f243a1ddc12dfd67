package directory

// Instances inherit a release for as long as it is current. But its command's consent, such as --force or --fresh, was
// given for the data that existed then. So the directory notes each instance that has been made or restored since.

import (
	"maps"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

// latecomers has, for a key, the number of the last release whose command came before the key's present data.
type latecomers map[string]id.Release

// noting returns them as they are once a record has replaced the stored one, and whether that has added its key.
func (l latecomers) noting(history release.History, stored, record catalog.Service) (_ latecomers, added bool) {
	current, key := history.Current(), id.KeyOf(record.ID.Name)
	pending, _ := history.Pending()
	for _, r := range []release.Release{pending, current} {
		hasOtherData := record.ID != stored.ID || stored.Origin == r.Request
		isDue := record.State != catalog.Deleted && record.Origin != r.Request
		if r.Consent() != (release.Consent{}) && hasOtherData && isDue && l[key] < r.Number {
			noted := latecomers{}
			maps.Copy(noted, l)
			maps.DeleteFunc(noted, func(_ string, number id.Release) bool { return number < current.Number })
			noted[key] = r.Number
			return noted, true
		}
	}
	return l, false
}

// noteLatecomer precedes the storing of a record.
func (t table) noteLatecomer(history release.History, stored, record catalog.Service) error {
	h, err := t.header()
	if err != nil {
		return err
	}
	if noted, added := h.Latecomers.noting(history, stored, record); added {
		return t.editHeader(func(h *header) { h.Latecomers = noted })
	}
	return nil
}

// requestFor returns what a task asks of its instance. It must be called only when the task's turn has come, since the
// instance may have been restored after the survey.
func (g goal) requestFor(next task, late latecomers) release.Request {
	if next.request.Inherited == 0 || late[next.key] >= g.wanted.Number {
		return next.request
	}
	consent := g.wanted.Consent()
	if !next.onlyPower { // An instance of version 0.5.0 would apply them to the layers of its own code.
		consent.Layers = release.Layers{}
	}
	return next.request.With(consent)
}
