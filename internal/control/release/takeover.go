package release

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// ReasonRollback begins the reason of a rollback, and is followed by its target's number.
const ReasonRollback = "rollback to "

// These end the IDs of requests that follow from another.
const backSuffix, powerSuffix = "/back", "/power"

// MayCallAtStart reports whether the tenant lets a release call its `uses` before it has taken over from current.
// A rollback's spec cannot be edited, and a first deploy's needs no calls_at_start, so the current one's counts too.
func (r Release) MayCallAtStart(current Release) bool {
	inheritsKey := strings.HasPrefix(r.Reason, ReasonRollback) && current.Spec.CallsAtStart
	return r.Spec.CallsAtStart || inheritsKey || r.HasAppOf(current)
}

// LeaveWrites sets [Release.LeftWrites] in the release of that number, if it is pending.
func (b History) LeaveWrites(number id.Release) History {
	return b.changePending(number, func(_ History, r *Release) { r.LeftWrites = true })
}

// HasLeftWrites reports whether the state has writes of a later release than the current one. The current one's app
// could misread or overwrite them, so it must not run until a command has brought another release.
func (b History) HasLeftWrites() bool {
	current := b.Current()
	isLater := func(r Release) bool { return r.LeftWrites && r.Number > current.Number }
	return slices.ContainsFunc(b, isLater) || current.LeftWrites && current.Reason == reasonRecover
}

// HasUnacceptedWrites is HasLeftWrites, but goes on holding while the service is stopped for them. Whatever begins
// from such a state must not start its app either.
func (b History) HasUnacceptedWrites() bool {
	for _, r := range slices.Backward(b) {
		hasServed := r.State == Current || r.State == Superseded
		if hasServed && !r.Spec.Stopped {
			return r.State == Superseded && r.Failure != "" || b.HasLeftWrites()
		}
		// This outlasts any number of failures. An instance inherits such an ID whatever its own state has.
		isWayBack := hasServed && strings.HasSuffix(r.Request, backSuffix) && !r.Spec.HasInstances()
		if r.LeftWrites || isWayBack {
			return true
		}
	}
	return false
}

// PowerAlone returns the request by which an instance that keeps its own code follows a command to its service. The
// command's own ID may be that of a failure in the instance.
func PowerAlone(origin string, power Power) Request {
	return Request{ID: origin + powerSuffix, Reason: string(power), Power: power, Alone: true}
}

// leftWritesUnder returns the failure of the command that a [PowerAlone] follows, if the state has left writes since.
// That command came before them, so it is no consent to run on them.
func (b History) leftWritesUnder(request Request) (Release, bool) {
	if request.Power == Stop || !b.HasLeftWrites() {
		return Release{}, false
	}
	return b.last(func(r Release) bool { return r.State == Failed && r.LeftWrites && r.Request+powerSuffix == request.ID })
}

// StopAfter begins a release that stops the service, if the newest has failed and left writes. An instance's releases
// come only from its service, so it just waits for the next.
func (b History) StopAfter(failed id.Release, now time.Time) History {
	newest := b[len(b)-1]
	hasFailed := newest.Number == failed && newest.State == Failed && newest.Power() != Stop
	current := b.Current()
	if !hasFailed || !b.HasLeftWrites() || current.Spec.HasInstances() {
		return b
	}
	begun, _, _ := b.Begin(Request{ID: newest.backID(), Power: Stop}, now) // A refusal changes nothing.
	return begun
}

// FailAfterTakeover notes that the first start of the current release has failed, though it stays current.
func (b History) FailAfterTakeover(number id.Release, why string, output []string) History {
	b = slices.Clone(b)
	if r := &b[len(b)-1]; r.Number == number && r.State == Current {
		r.Failure, r.Output = why, output
	}
	return b
}

// GoBack begins a release with the code and secrets of old, if the one that has failed is current and the newest.
// It is forced, since it gives up the directories that the failed one has added. It is stopped, unless the tenant has
// said that the old code can go on with what the failed one wrote.
func (b History) GoBack(failed id.Release, old Release, now time.Time) History {
	current := b[len(b)-1]
	if current.Number != failed || current.State != Current {
		return b
	}
	old.Spec.Stopped = old.Spec.Stopped || !current.MayCallAtStart(old)
	isOld := func(name string) bool { return old.Secrets[name] != nil }
	request := Request{
		ID: current.backID(), Reason: fmt.Sprint(ReasonRollback, old.Number), Code: &old.Code,
		Set: old.Secrets, Unset: slices.DeleteFunc(current.SecretNames(), isOld), Unrehearsed: true, Forced: true,
	}
	begun, _, _ := b.Begin(request, now) // A refusal changes nothing.
	return begun
}

// WayBackFrom returns the release that [History.GoBack] or [History.StopAfter] has begun after a failed one.
func (b History) WayBackFrom(failed Release) (Release, bool) {
	return b.last(func(r Release) bool { return r.Request == failed.backID() })
}

func (r Release) backID() string { return r.Request + backSuffix }
