package directory

// These decide what a sweep asks of each instance. They do no I/O.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
)

// A sweep halts once more than one instance in failureShare has failed, or more than maxFailures have.
const failureShare, maxFailures = 100, 1000

// sweep is what is stored of the latest one.
type sweep struct {
	// Origin is the request that began its release.
	Origin string `json:"origin"`
	// Failed has the keys of the instances that could not run its code and secrets, and Halted says that no more are to
	// try. A change of power keeps both.
	Failed map[string]bool `json:"failed,omitempty"`
	Halted bool            `json:"halted,omitempty"`
	// Done says that nothing more is to be asked of any instance.
	Done bool `json:"done,omitempty"`
}

// goal is the service's current release, and how far its sweep had come when that was last stored.
type goal struct {
	sweep
	wanted release.Release
	// inherit is the request for it. All tasks share its code.
	inherit release.Request
	// alike has the releases with its code and secrets, beginning with the one that brought them.
	alike []release.Release
	// followsLoss says that the instances may have later code and secrets, which a recovery of the service has lost.
	followsLoss bool
}

func newGoal(history release.History, stored sweep) goal {
	g := goal{sweep: stored, wanted: history.Current(), alike: history.SinceChange()}
	g.inherit, g.followsLoss = release.Inherit(g.wanted), history.FollowsLoss()
	// The service's own rehearsal says nothing of an instance's data, and a change of power needs none only where the
	// code is not new. So it is skipped only if the command that brought the code said so.
	g.inherit.Unrehearsed = g.alike[0].Unrehearsed && g.alike[0].Power() == ""
	if !g.isAlike(stored.Origin) {
		g.sweep = sweep{}
	}
	g.Done = g.Done && g.Origin == g.wanted.Request
	g.Origin = g.wanted.Request
	return g
}

func (g goal) isAlike(origin string) bool {
	return slices.ContainsFunc(g.alike, func(r release.Release) bool { return r.Request == origin })
}

// keepsOwn reports whether an instance with other code or secrets is to stay with those.
func (g goal) keepsOwn(key string) bool {
	return g.Failed[key] || g.Halted || g.followsLoss || g.wanted.Power() == release.Stop
}

func (g goal) leavesSomeOut() bool { return g.Halted || g.followsLoss || len(g.Failed) > 0 }

// halts reports whether so many failures, beside so many successes, end the sweep.
func (g goal) halts(failed, current int, wasDone bool) bool {
	tooCommon := failed*failureShare > current+failed
	return tooCommon && !wasDone && !g.alike[0].IsForEveryInstance() || failed > maxFailures
}

// task is what one instance is to be asked.
type task struct {
	key     string
	request release.Request
	// onlyPower says that the instance keeps its code and secrets.
	onlyPower bool
}

// awaitsFounding reports whether there is nothing to ask yet, because the instance is being made.
func (t task) awaitsFounding() bool { return t.request.ID == "" }

// taskFor returns what is due for a ready instance, by what it has published.
func (g goal) taskFor(key string, has catalog.Publication) (_ task, due bool) {
	if has.Origin == g.wanted.Request {
		return task{}, false
	}
	if isAlike := g.isAlike(has.Origin); isAlike || !g.keepsOwn(key) {
		return task{key: key, request: g.inherit, onlyPower: isAlike}, true
	}
	var power release.Power
	switch {
	case g.wanted.Spec.Stopped && !has.Spec.Stopped:
		power = release.Stop
	case !g.wanted.Spec.Stopped && has.Spec.Stopped:
		power = release.Start
	case g.wanted.Power() == release.Restart && !g.Done:
		power = release.Restart
	}
	return task{key: key, request: release.PowerAlone(g.Origin, power), onlyPower: true}, power != ""
}
