package restore

// What a restore does not take back: the secrets, and what the spec says of where the data may go.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// Outdated explains [Moment.MayBeOutdated] to a user.
const Outdated = "the archive may lack the service's last releases. If those replaced a secret, the old value comes " +
	"back. If they set `private` or `sites`, and it was deleted before the upgrade to 0.4.0, " +
	"give a --spec that does too"

// LatestConfined names those of [Moment.Secrets] that the service last gave only to references.
func (m *Moment) LatestConfined() []string {
	latest, _ := spec.Parse("", []byte(m.latest.Spec)) // It has been deployed.
	return slices.Concat(m.latest.Withheld, latest.ReferredSecrets())
}

// timelinesSince returns the moment's timeline and all later ones, newest first.
func (m *Moment) timelinesSince(ctx context.Context) ([]archive.Timeline, error) {
	timelines, err := m.Archive.Timelines(ctx, m.Name)
	own := slices.IndexFunc(timelines, func(t archive.Timeline) bool { return t.Name == m.Plan.Timeline.Name })
	if own >= 0 {
		return timelines[:own+1], err
	}
	// The moment is another cluster's.
	return slices.DeleteFunc(timelines, func(t archive.Timeline) bool { return t.Name < m.Plan.Timeline.Name }), err
}

// sharesTenant reports whether there is such a release, and it is of the moment's tenant.
func (m *Moment) sharesTenant(r archive.Release) bool {
	return r.Number != 0 && r.Tenant == m.Code.Tenant
}

// findLatest asks the archive if the service is deleted, down, or another cluster's.
func (m *Moment) findLatest(ctx context.Context) (archive.Release, error) {
	if serving := cmp.Or(m.Parent, m.Origin).serving(); m.sharesTenant(serving) {
		return serving, nil
	}
	timelines, err := m.timelinesSince(ctx)
	if err != nil {
		return archive.Release{}, err
	}
	for _, t := range timelines {
		if r, err := t.LastRelease(ctx); err != nil {
			return r, err
		} else if m.sharesTenant(r) {
			last := m.Guarding.Safeguards()
			m.MayBeOutdated = !m.isLast(ctx, t, r)
			if m.MayBeOutdated && m.Guarding.KnowsSafeguards() && m.Guarding.Tenant == r.Tenant {
				r.Spec = last.ArchivedAlike(r.Spec) // It may have left this store.
			}
			r.Spec = last.AddTo(r.Spec)
			return r, nil
		}
	}
	return m.Code, nil
}

// isLast reports whether a timeline's last release is known to be the service's. A deploy may have ended the archiving.
func (m *Moment) isLast(ctx context.Context, t archive.Timeline, r archive.Release) bool {
	isLater := func(other id.Incarnation) bool { return other > t.Service.Incarnation }
	switch last := m.Record.EndingOf(t.Service).Last; {
	case !m.Owner.Remembers(t):
		return true // Its cluster is lost, so nothing else is left of it.
	case slices.ContainsFunc(m.Owner.Served(), isLater):
		return false
	case m.Record.State == catalog.Ready:
		return m.Record.Release <= r.Number
	case last.Version != 0 || last.Release > r.Number:
		return last.Release <= r.Number
	}
	end, err := t.PlanEnd(ctx)
	return err == nil && end.Retired
}

// Refresh asks a service that has stopped for its last release, which may have taken over since the moment was chosen.
func (m *Moment) Refresh(ctx context.Context) error {
	if err := m.askPrimary(ctx); err != nil || m.Silence != nil {
		return cmp.Or(m.Silence, err)
	}
	if serving := m.serving(); m.Parent == nil && m.sharesTenant(serving) {
		m.latest = serving
	}
	return m.keepSafeguards()
}

func (m *Moment) keepSafeguards() (err error) {
	m.Spec, err = m.WithSafeguards(m.Code.Spec)
	if err != nil {
		return err
	}
	for _, text := range []string{m.Code.Spec, m.latest.Spec} {
		if parsed, _ := spec.Parse("", []byte(text)); len(parsed.Sites) > 0 { // Both have just been parsed.
			m.Sites = parsed.Sites
		}
	}
	return nil
}

// WithSafeguards gives a spec the latest one's `archive`, and its `sites` and `private` if those are set.
// Otherwise going back would send data where it may no longer be, or prune the archive by a shorter `keep`.
func (m *Moment) WithSafeguards(earlier string) (string, error) {
	latest := m.latest.Spec
	then, thenErr := spec.Parse("the spec of that time", []byte(earlier))
	now, nowErr := spec.Parse("the latest spec", []byte(latest))
	if err := errors.Join(thenErr, nowErr); err != nil {
		return "", err
	}
	kept := map[string]any{}
	if len(now.Sites) > 0 && !slices.Equal(now.Sites, then.Sites) {
		kept["sites"] = now.Sites
	}
	if now.Private && !then.Private {
		kept["private"] = true
	}
	if declared := now.ArchiveWithin(then.Sites); declared != then.Archive {
		kept["archive"] = declared.Value()
	}
	return spec.WithKeys(earlier, kept), nil
}
