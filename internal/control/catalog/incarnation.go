package catalog

// A catalog that was rebuilt or restored cannot know which incarnations of a name are still on some
// disk. So they are drawn and not counted, and a higher number alone never means that data may be erased.

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// maxAncestors bounds a record. A node that has missed more deploys than this keeps what it could have erased.
	maxAncestors = 32
	// Incarnations below countedBelow come from an earlier version, which counted them from 1 and listed no ancestors.
	countedBelow = 1 << 32
	// maxStep is the most by which an incarnation exceeds the last, if the clock is behind that.
	maxStep = 1 << 20
)

// nextIncarnation is the time in microseconds, which makes it unlikely to have been used. No choice between two services rests on it (I9).
func nextIncarnation(last id.Incarnation) id.Incarnation {
	return max(id.Incarnation(max(time.Now().UnixMicro(), 0)), max(last, countedBelow)+1+rand.N[id.Incarnation](maxStep))
}

// DrawnBy reports whether an incarnation's number says that it was drawn by some time. A clock may have been wrong, so
// this serves only to refuse.
func DrawnBy(incarnation id.Incarnation, t time.Time) bool {
	return incarnation > countedBelow && !time.UnixMicro(int64(incarnation)).After(t)
}

// Ends reports whether the record shows that an incarnation of its name was deleted, abandoned or recovered.
func (s Service) Ends(service id.Service) bool {
	if service == s.ID {
		return s.State == Deleted
	}
	countedPast := func(later id.Incarnation) bool { return service.Incarnation < later && later < countedBelow }
	return slices.Contains(s.Ancestors, service.Incarnation) || countedPast(s.ID.Incarnation) || slices.ContainsFunc(s.Ancestors, countedPast)
}

// ShowsDeleted reports whether the incarnation's service was deleted, and not only abandoned or recovered.
// A lower count does not show that: it may be of another service, whose record was lost.
func (s Service) ShowsDeleted(service id.Service) bool {
	if s.hasLiveHead(service) {
		return false
	}
	if service == s.ID {
		return s.State == Deleted && !s.Abandoned
	}
	return slices.Contains(s.Ancestors, service.Incarnation) && (s.State == Deleted || service.Incarnation < s.DeployedAs)
}

// RecoveredFrom lists the earlier incarnations of this very service. An earlier version did not say where those begin.
func (s Service) RecoveredFrom() []id.Incarnation {
	if i := slices.Index(s.Ancestors, s.DeployedAs); i >= 0 && s.State != Deleted {
		return s.Ancestors[i:]
	}
	return nil
}

// Supersedes reports whether the record is known to come after an incarnation's last.
func (s Service) Supersedes(service id.Service) bool {
	return s.Ends(service) || slices.Contains(s.Displaced, service.Incarnation)
}

// Runs reports whether an incarnation may have members that run.
func (s Service) Runs(service id.Service) bool {
	return service == s.ID && s.State != Deleted && !s.Contested()
}

// Sources returns the incarnations from which a recovery could begin, the latest first.
func (s Service) Sources() (sources []id.Service) {
	for _, head := range s.heads() {
		if head.State != Ready {
			continue
		}
		sources = append(sources, head.ID)
		// A deploy is ready only once it is fully redundant. Until a recovery is too, it may have to be repeated.
		if head.Revision > 1 && len(head.Voting.Voters) >= head.Spec.Voters() {
			continue
		}
		for _, ancestor := range slices.Backward(head.Ancestors) {
			if old := (id.Service{Name: s.ID.Name, Incarnation: ancestor}); !head.ShowsDeleted(old) {
				sources = append(sources, old)
			}
		}
	}
	return sources
}

// heads returns each service that lays claim to the name.
func (s Service) heads() []Service {
	rivals := s.Rivals
	s.Rivals = nil
	return append([]Service{s}, rivals...)
}

// follows reports whether s is known to come after another incarnation's record.
func (s Service) follows(other Service) bool {
	listed := slices.Contains(s.Ancestors, other.ID.Incarnation) || slices.Contains(s.Displaced, other.ID.Incarnation)
	tooLongAgo := len(s.Ancestors) == maxAncestors && other.ID.Incarnation < s.Ancestors[0]
	return other.ID.Incarnation == 0 || listed || s.related(other) && (tooLongAgo || s.Ends(other.ID))
}

// lacksAncestry reports whether an early release may have dropped what the record said of earlier incarnations.
func (s Service) lacksAncestry() bool {
	return s.ID.Incarnation >= countedBelow && s.DeployedAs == 0 && len(s.Ancestors) == 0
}

// related goes by the keys. A name gets another only if it is used again after the catalog has lost its record.
// An earlier version then counted from 1 again, so even records of one incarnation may be unrelated.
func (s Service) related(other Service) bool {
	return s.TokenKey == nil || other.TokenKey == nil || bytes.Equal(s.TokenKey, other.TokenKey)
}

// outranks is [Service.newerThan] for two incarnations. Of two that are unrelated, one that is ready never gives way to one that is not.
func (s Service) outranks(other Service) bool {
	switch {
	case s.follows(other) || other.follows(s):
		return s.ID.Incarnation > other.ID.Incarnation
	case (s.State == Ready) != (other.State == Ready):
		return s.State == Ready
	case s.State != other.State && !bytes.Equal(s.TokenKey, other.TokenKey):
		return s.State == Creating
	}
	return s.ID.Incarnation > other.ID.Incarnation
}

// with returns what two records of a name say together, and whether that is more than s does.
func (s Service) with(other Service) (_ Service, news bool) {
	if other.ID.Incarnation == 0 {
		return s, false
	}
	heads := s.heads()
	for _, head := range other.heads() {
		if i := slices.IndexFunc(heads, head.forksFrom); i >= 0 {
			news = news || !heads[i].Voting.Forked
			heads[i].Voting.Forked, head.Voting.Forked = true, true
		}
		if i := slices.IndexFunc(heads, head.livesAs); i >= 0 {
			news = heads[i].catchUp(head) || news
			head.catchUp(heads[i])
		}
		covers := func(known Service) bool { return !known.contests(head) && !head.newerThan(known) }
		givesWay := func(known Service) bool { return !known.contests(head) && head.newerThan(known) }
		if !slices.ContainsFunc(heads, covers) {
			heads = append(slices.DeleteFunc(heads, givesWay), head)
			news = true
		}
	}
	// A ready one comes first, so that a contested name never reads as deleted, or as a deploy to abandon.
	slices.SortFunc(heads, func(a, b Service) int {
		if (a.State == Ready) == (b.State == Ready) {
			return cmp.Compare(b.ID.Incarnation, a.ID.Incarnation)
		} else if a.State == Ready {
			return -1
		}
		return 1
	})
	heads[0].Rivals = nil
	if len(heads) > 1 {
		heads[0].Rivals = slices.Clone(heads[1:])
	}
	return heads[0], news
}
