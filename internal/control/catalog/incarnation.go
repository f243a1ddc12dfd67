package catalog

// A catalog that was rebuilt or restored cannot know which incarnations of a name are still on some
// disk. So they are drawn and not counted, and a higher number alone never means that data may be erased.

import (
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

// nextIncarnation is the time in microseconds, so that of two unrelated services the later keeps
// the name. With a wrong clock the earlier one may, and nothing else depends on it (I9).
func nextIncarnation(last id.Incarnation) id.Incarnation {
	return max(id.Incarnation(max(time.Now().UnixMicro(), 0)), max(last, countedBelow)+1+rand.N[id.Incarnation](maxStep))
}

// Ends reports whether the record shows that an incarnation of its name was deleted or recovered.
// Nothing else allows a node to erase that incarnation's data.
func (s Service) Ends(service id.Service) bool {
	if service == s.ID {
		return s.State == Deleted
	}
	countedPast := func(later id.Incarnation) bool { return service.Incarnation < later && later < countedBelow }
	return slices.Contains(s.Ancestors, service.Incarnation) || countedPast(s.ID.Incarnation) || slices.ContainsFunc(s.Ancestors, countedPast)
}

// ShowsDeleted is [Service.Ends] for what a recovery must keep: it reports whether the incarnation's service was deleted.
func (s Service) ShowsDeleted(service id.Service) bool {
	return s.Ends(service) && (s.State == Deleted || service.Incarnation < s.DeployedAs)
}
