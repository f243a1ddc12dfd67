package release

import (
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// Recover returns the history of a copy that lacks later releases. The last of those had the spec lost, and that
// number, or zero if it is not known. The copy's own code and secrets go on (I12), under a number that is past the
// lost ones. But the service is no more public, nor at other sites, nor running, than its owner last said,
// and it is archived as its owner last said.
func (b History) Recover(request string, number id.Release, lost spec.Spec, now time.Time) History {
	current := b.Current()
	next := Release{
		Number: max(b[len(b)-1].Number, number) + 1, Request: request, State: Pending, Time: now, Reason: reasonRecover,
		Code: current.WithRoomOf(lost), Secrets: current.Secrets, Withheld: current.Withheld, Former: current.Former,
	}
	next.Spec.Stopped = lost.Stopped || number == 0 && current.Spec.Stopped
	if next.Spec.HasInstances() { // Only its service stops an instance.
		next.LeftWrites = b.HasLeftWrites()
	} else if b.HasLeftWrites() {
		next.Spec.Stopped = true
	}
	changes := map[string]any{}
	if lost.Private && !next.Spec.Private {
		next.Spec.Private, changes["private"] = true, true
		next.Spec.Queues = nil // No private service has any.
	}
	if len(lost.Sites) > 0 && !slices.Equal(lost.Sites, next.Spec.Sites) {
		next.Spec.Sites, changes["sites"] = lost.Sites, lost.Sites
	} else if len(lost.Sites) == 0 && len(next.Spec.Sites) > 0 && number != 0 {
		next.Spec.Sites, changes["sites"] = nil, nil
	}
	if number != 0 || len(lost.Sites) > 0 || lost.Archive != (spec.Archive{}) {
		if lost.Archive != next.Spec.Archive {
			next.Spec.Archive, changes["archive"] = lost.Archive, lost.Archive.Value()
		}
	}
	next.Source = spec.WithKeys(next.Source, changes)
	b = b.Abandon("the service was recovered from a copy that had not seen it end")
	return append(b, next).TakeOver(next.Number, now)
}

// WithRoomOf returns the code with the `instances.max` of a spec that it replaces, if that is higher. Instances outlive
// a restore or a recovery of their directory, and their tenant is charged by `max`.
func (c Code) WithRoomOf(replaced spec.Spec) Code {
	if most := replaced.Instances.Max; c.Spec.HasInstances() && most > c.Spec.Instances.Max {
		c.Spec.Instances.Max, c.Source = most, spec.WithMaxInstances(c.Source, most)
	}
	return c
}

// FollowsLoss reports whether the current code and secrets are those to which a recovery has gone back.
func (b History) FollowsLoss() bool { return b.SinceChange()[0].Reason == reasonRecover }

// Replacing returns a restored history that takes the place of another. A site that is cut off may still go by one of
// the other's specs, or by the one that was last published, so [History.MayBeUndercut] must not forget those.
func (b History) Replacing(other History, published spec.Spec) History {
	b = slices.Clone(b)
	current := &b[slices.IndexFunc(b, func(r Release) bool { return r.State == Current })]
	next := Release{Number: math.MaxUint64, State: Current, Code: current.Code}
	if published.MayUndercut(next.Spec) || append(slices.Clone(other), next).MayBeUndercut(next.Number) {
		current.Heard, current.FollowsLaxer = false, true
	} else if len(other) > 0 { // The other's releases came later, so they say all that a site may go by.
		current.Heard = current.Heard || b.MayBeUndercut(current.Number)
	}
	return b
}

// WithOnlyImages returns a restored history in which no earlier release counts on an image that is not among those.
func (b History) WithOnlyImages(kept []string) History {
	b = slices.Clone(b)
	for i, r := range b {
		b[i].ImageDropped = r.ImageDropped || r.State == Superseded && !slices.Contains(kept, r.ImageDigest)
	}
	return b
}

// KeepingOrigin is for an instance's history that [History.Recover] has just made of another. If the instance runs just
// what it ran then, it is still on that release of its service, which would otherwise ask for it again in vain.
func (b History) KeepingOrigin(before History) History {
	b = slices.Clone(b)
	if recovered, old := &b[len(b)-1], before.Current(); recovered.runsAs(old) {
		recovered.Repeats = old.Origin()
	}
	return b
}
