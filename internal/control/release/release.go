// Package release says which code goes with which state.
//
// A release is an image, a spec and secrets. A service's [History] of them is a file
// in its volume, under the root that the app never sees. So a release takes over
// in the same cut as whatever its first start wrote, and every version of the
// state, on any copy, names the one release that may run on it (I12).
//
// A history always has exactly one current release, and at most one that is pending.
// Secrets are in it only as a [Vault] sealed them, and only while a release may
// still run.
//
// The package starts no goroutines and reads no clock.
package release

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// keepEach is how many superseded releases a history remembers, and how many failed ones.
const keepEach = 10

// These bound [Release.EarlierCallers]. A request with a reused key is summed up once for each.
const (
	maxEarlierCallers     = 16
	maxEarlierCallerBytes = 32 << 10
)

// These bound [Release.FormerHosts].
const maxFormerHosts, maxHostBytes = 64, 255

// State is where a release is in its life.
type State string

// A pending release becomes current or failed, and a current one superseded.
const (
	Pending    State = "pending"
	Current    State = "current"
	Superseded State = "superseded"
	Failed     State = "failed"
)

// Code is what a release runs.
type Code struct {
	// Source is the spec as its tenant wrote it, and Spec what the cluster made of that.
	Source      string    `json:"source"`
	Spec        spec.Spec `json:"spec"`
	ImageDigest string    `json:"image_digest"`
}

// Equal reports whether two releases run the same thing, however their specs are spelled, and whether or not
// either is stopped.
func (c Code) Equal(other Code) bool {
	c.Spec.Stopped = other.Spec.Stopped
	return c.ImageDigest == other.ImageDigest && c.Spec.Equal(other.Spec)
}

// deploysAs is Equal, but also holds for specs that differ only by the defaults of the days when they were deployed.
func (c Code) deploysAs(other Code) bool {
	if c.ImageDigest != other.ImageDigest || c.Equal(other) {
		return c.ImageDigest == other.ImageDigest
	}
	own, ownErr := spec.Parse("spec", []byte(c.Source))
	others, othersErr := spec.Parse("spec", []byte(other.Source))
	return ownErr == nil && othersErr == nil && own.Equal(others)
}

// Release is one entry of a history.
type Release struct {
	Number id.Release `json:"number"`
	// Request is the ID of the [Request] that began it.
	Request string    `json:"request"`
	State   State     `json:"state"`
	Time    time.Time `json:"time"`
	Reason  string    `json:"reason"`
	Code
	// Secrets holds sealed values, by the names of their variables.
	Secrets map[string][]byte `json:"secrets,omitempty"`
	// Withheld names those that no container gets, since only an earlier spec referred to them.
	Withheld []string `json:"withheld,omitempty"`
	// Variables, once the release has a successor, names the secrets that all its containers had. A rollback needs it.
	Variables []string `json:"variables,omitempty"`

	Unrehearsed bool   `json:"unrehearsed,omitempty"`
	Forced      bool   `json:"forced,omitempty"`
	Layers      Layers `json:"layers,omitzero"`
	// Repeats, after a change of power in one instance alone, is the [Release.Origin] that the instance had.
	Repeats string `json:"repeats,omitempty"`
	// ReadersWithdrawn marks a release that had readers only by an earlier default, and has lost them.
	ReadersWithdrawn bool `json:"readers_withdrawn,omitempty"`
	// EarlierCallers, in the current release, are the other values of idempotency.caller by which
	// writes in the ledger may have been told apart, newest first. They outlast their own releases.
	EarlierCallers [][]string `json:"earlier_callers,omitempty"`
	// FormerHosts, in the current release, are the names and hosts that a restore left behind, and to which keys in the ledger may be bound.
	FormerHosts []string `json:"former_hosts,omitempty"`
	// Former, after a restore under another name, is what the app was called.
	Former Names `json:"former,omitzero"`
	// ImageDropped marks a superseded release that no longer keeps its image.
	ImageDropped bool `json:"image_dropped,omitempty"`
	// Heard marks a release that all nodes had heard of. It is set only where that matters.
	Heard bool `json:"heard,omitempty"`
	// FollowsLaxer marks the oldest release, if a site that goes by a forgotten one could answer a read where one that goes by this could not.
	FollowsLaxer bool `json:"follows_laxer,omitempty"`
	// JobsBegin, in a release with a schedule, is when it took over. Its predecessor ran the jobs until then.
	JobsBegin time.Time `json:"jobs_begin,omitzero"`
	// AwaitsInheritance marks the current release of a restored volume, while the service that it replaces may run.
	AwaitsInheritance bool `json:"awaits_inheritance,omitempty"`
	// Attempts counts the times that a primary has taken it up.
	Attempts int `json:"attempts,omitempty"`
	// LeftWrites marks a release whose first start had writes committed for a call to the outside, though its tenant
	// has not said that the release before can go on with them. It passes to later failures, to a recovery and to
	// a restore. See [History.HasLeftWrites] and [History.HasUnacceptedWrites].
	LeftWrites bool `json:"left_writes,omitempty"`
	// Failure is why it failed, and Output the last that its app printed.
	Failure string   `json:"failure,omitempty"`
	Output  []string `json:"output,omitempty"`
}

// SecretNames returns the names of the release's secrets, in order.
func (r Release) SecretNames() []string { return slices.Sorted(maps.Keys(r.Secrets)) }

// Request asks for a release that differs from the current one.
type Request struct {
	// ID makes the request safe to repeat.
	ID     string
	Reason string
	// Code is nil to keep the current release's.
	Code *Code
	// Power is empty to leave that as it is. A release with Code runs.
	Power  Power  `json:",omitempty"`
	Layers Layers `json:",omitzero"`
	// Set holds sealed values.
	Set   map[string][]byte
	Unset []string
	// Confined names further secrets that may go only where a spec refers to them. Variables names some that may
	// again go to every container.
	Confined  []string `json:",omitempty"`
	Variables []string `json:",omitempty"`
	// MayWithhold says that the cluster's version allows [Release.Withheld].
	MayWithhold bool `json:",omitempty"`
	// Unrehearsed skips the start on a private copy of the state.
	Unrehearsed bool
	// Forced lets the release serve even if its app seems to ignore the existing state.
	Forced bool
	// DropOldImages has the releases that are superseded already give up their images.
	DropOldImages bool
	// Inherited is the number that the release has in the service, if the request is for one of its instances.
	// Set then has all of its secrets.
	Inherited id.Release `json:",omitempty"`
	// Alone marks a change of power in one instance, which stays on the release that it has of its service.
	Alone bool `json:",omitempty"`
	// Incomplete says that some instances do not run the current release, so that asking for it again is a retry.
	Incomplete bool `json:"-"`
	// EarlierCallers and FormerHosts come with a restored ledger.
	EarlierCallers [][]string `json:",omitempty"`
	FormerHosts    []string   `json:",omitempty"`
	// Former and LeftWrites come with a restored state, for its first release.
	Former     Names `json:"-"`
	LeftWrites bool  `json:"-"`
}

// Origin names a release alike in a service and in its instances.
func (r Release) Origin() string { return cmp.Or(r.Repeats, r.Request) }

// Inherit returns the request by which an instance takes on a release of its service. That has had its rehearsal,
// so an instance needs its own only if it will have no trial start. The request has none of the command's [Consent].
func Inherit(r Release) Request {
	return Request{
		ID: r.Request, Reason: r.Reason, Code: &r.Code, Set: r.Secrets, Inherited: r.Number, Confined: r.Withheld,
		Unrehearsed: r.Unrehearsed || !r.Spec.Stopped,
	}
}

// Refusal is why a request cannot be granted as things stand.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Refusef formats a [Refusal].
func Refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// History is a service's releases, oldest first. Its methods never change it.
type History []Release

// Found returns the history of a new service.
func Found(first Request, now time.Time) History {
	former := slices.DeleteFunc(first.Code.Spec.Lacks(first.FormerHosts), func(host string) bool { return len(host) > maxHostBytes })
	r := Release{
		Number: max(1, first.Inherited), Request: first.ID, State: Current, Time: now, Reason: first.Reason,
		Code: *first.Code, Secrets: first.Set, Former: first.Former, LeftWrites: first.LeftWrites,
		EarlierCallers: CallersBeside(first.Code.Spec.Idempotency.Caller, first.EarlierCallers), FormerHosts: former[:min(len(former), maxFormerHosts)],
	}
	r.Withheld = r.withholding(first.confinedAfter(Release{}))
	return History{r}
}

// CallersBeside returns as many of all as a release keeps, without its own.
func CallersBeside(own []string, all [][]string) (kept [][]string) {
	size := 0
	for _, caller := range all {
		if slices.Equal(caller, own) {
			continue
		}
		if size += len(strings.Join(caller, ",")); size > maxEarlierCallerBytes || len(kept) == maxEarlierCallers {
			break
		}
		kept = append(kept, caller)
	}
	return kept
}

func (b History) last(matches func(Release) bool) (Release, bool) {
	for _, r := range slices.Backward(b) {
		if matches(r) {
			return r, true
		}
	}
	return Release{}, false
}

// Current returns the release that goes with the state that the history was read from.
func (b History) Current() Release {
	r, _ := b.last(func(r Release) bool { return r.State == Current })
	return r
}

// Pending returns the release that is being deployed.
func (b History) Pending() (Release, bool) {
	return b.last(func(r Release) bool { return r.State == Pending })
}

// Find returns the release of that number.
func (b History) Find(number id.Release) (Release, bool) {
	return b.last(func(r Release) bool { return r.Number == number })
}

// Predecessors returns the last releases that served before the current one, with none forgotten in between.
func (b History) Predecessors() []Release {
	served := slices.DeleteFunc(slices.Clone(b), func(r Release) bool { return r.State != Superseded })
	return served[max(0, len(served)-keepEach):]
}

// MayBeUndercut reports whether a site that has not heard of the release of that number could answer a request that it routes
// differently. Such a site may go by any release since the last that all nodes had heard of.
func (b History) MayBeUndercut(number id.Release) bool {
	now, _ := b.Find(number)
	for _, r := range slices.Backward(b) {
		if r.Number > number || r.State != Current && r.State != Superseded {
			continue
		}
		switch {
		case r.Spec.MayUndercut(now.Spec):
			return true
		case r.Heard:
			return false
		case r.FollowsLaxer:
			return true
		}
	}
	return false
}

// Hear records that all nodes have heard of the release of that number.
func (b History) Hear(number id.Release) History {
	b = slices.Clone(b)
	for i := range b {
		b[i].Heard = b[i].Heard || b[i].Number == number
	}
	return b
}

// RollbackTarget returns the release of that number if it has ever served. For
// zero it returns the last that ran other code than the current one.
func (b History) RollbackTarget(number id.Release) (Release, error) {
	if number == 0 {
		return b.RollbackFrom(b.Current().Number)
	}
	r, ok := b.Find(number)
	switch {
	case !ok:
		return r, Refusef("there is no release %d, or it is too old to be remembered", number)
	case r.State == Failed || r.State == Pending:
		return r, Refusef("release %d has never served; deploy its spec to try it again", number)
	case !slices.Contains(b.Images(), r.ImageDigest):
		return r, Refusef("the image of release %d was dropped, because the tenant's images were short of room, "+
			"or before a restore; deploy it again", number)
	}
	return r, nil
}

// RollbackFrom returns the last release that served before the one of that number, and ran other code.
func (b History) RollbackFrom(number id.Release) (Release, error) {
	from, known := b.Find(number)
	differs := func(r Release) bool {
		hasServed := r.State == Superseded && r.Failure == ""
		return r.Number < number && hasServed && !r.deploysAs(from.Code)
	}
	if r, ok := b.last(differs); ok && known {
		return b.RollbackTarget(r.Number)
	}
	return Release{}, Refusef("no earlier release had another image or spec")
}

// Images returns the sorted digests of the images that may be run again.
func (b History) Images() (digests []string) {
	for _, r := range b {
		if r.State != Failed && !r.ImageDropped {
			digests = append(digests, r.ImageDigest)
		}
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// Callers returns the different values of idempotency.caller with which the service has run, newest first.
func (b History) Callers() (callers [][]string) {
	add := func(caller []string) {
		if !slices.ContainsFunc(callers, func(known []string) bool { return slices.Equal(known, caller) }) {
			callers = append(callers, caller)
		}
	}
	for _, r := range slices.Backward(b) {
		if r.State == Current || r.State == Superseded {
			add(r.Spec.Idempotency.Caller)
			for _, earlier := range r.EarlierCallers {
				add(earlier)
			}
		}
	}
	return callers
}

// Begin returns the history in which a request is granted, and the release that
// grants it. That is an earlier one if the request is a repeat, and the current
// one if it changes nothing. Its only error is a [Refusal].
func (b History) Begin(request Request, now time.Time) (History, Release, error) {
	isInherited := request.Inherited != 0
	r, repeated := b.last(func(r Release) bool { return r.Request == request.ID })
	current := b.Current()
	// Only a service that has lost its later releases asks for that.
	if goesBack := isInherited && r.State == Superseded && current.Origin() != request.ID; goesBack {
		return b, r, Refusef("the instance has gone on from release %d, and only a deploy takes it back", r.Number)
	} else if repeated {
		return b, r, nil
	}
	if failed, ok := b.leftWritesUnder(request); ok {
		return b, failed, nil
	}
	next, err := request.after(current)
	if err != nil {
		return b, next, err
	}
	if changesOnlySecrets := request.Code == nil && request.Power == ""; changesOnlySecrets &&
		current.Spec.HasInstances() && b.FollowsLoss() {
		return b, next, Refusef("a recovery has taken %s back to code that its instances may have left behind, and a "+
			"change of secrets would bring them that; deploy the code that they are to run, with --secrets", current.Spec.Name)
	}
	pending, busy := b.Pending()
	// An instance's record must name its origin, and a restart's process must begin after its command.
	needsItsOwn := isInherited || request.Power == Restart
	switch {
	case busy && pending.runsAs(next) && !needsItsOwn:
		return b, pending, nil
	case busy:
		return b, next, Refusef("release %d (%s) is still being deployed; try again when `driftwell releases %s` shows that it has ended",
			pending.Number, pending.Reason, current.Spec.Name)
	case needsItsOwn || !current.runsAs(next), request.Power == Start && b.HasLeftWrites():
	case request.Incomplete && request.Power == "":
		next.Unrehearsed = request.Unrehearsed // Its code is new to those instances.
		if !next.IsForEveryInstance() {
			next.Reason = reasonRetry
		}
	case !current.ReadersWithdrawn: // a deploy ends the notice, even if it asks for no readers
		return b, current, nil
	}
	next.Number, next.Time = max(b[len(b)-1].Number+1, request.Inherited), now
	b = append(slices.Clone(b), next)
	for i := range b {
		if request.DropOldImages && b[i].State == Superseded {
			b[i].ImageDropped = true
		}
		if request.MayWithhold && b[i].State == Current {
			b[i].Variables = current.variables()
		}
	}
	return b, next, nil
}

func (r Release) runsAs(other Release) bool {
	return r.HasAppOf(other) && r.Spec.Stopped == other.Spec.Stopped
}

// HasAppOf reports whether two releases have the same code and secrets, whether or not either is stopped.
func (r Release) HasAppOf(other Release) bool {
	return r.Equal(other.Code) && maps.EqualFunc(r.Secrets, other.Secrets, bytes.Equal) &&
		slices.Equal(r.Withheld, other.Withheld)
}

// after returns what the request makes of the current release.
func (r Request) after(current Release) (Release, error) {
	next := Release{
		Request: r.ID, State: Pending, Reason: r.Reason, Code: *cmp.Or(r.Code, &current.Code), Former: current.Former,
		Secrets: map[string][]byte{}, Unrehearsed: r.Unrehearsed, Forced: r.Forced, Layers: r.Layers,
	}
	next.Spec, next.Source = next.Spec.InVolumeOf(current.Spec, next.Source)
	if r.Alone && r.Power == Restart && current.Spec.Stopped {
		return next, Refusef("%s is stopped; `driftwell start %[1]s` starts all its instances", current.Spec.Name)
	} else if r.Alone {
		next.Repeats = current.Origin()
	}
	if r.Power != "" {
		next.Reason, next.Spec.Stopped = string(r.Power), r.Power == Stop
	}
	// Whoever forces a secret does not vouch for code that an instance has yet to run.
	bringsCodeAlong := strings.HasPrefix(r.Reason, ReasonSecrets) && !next.Equal(current.Code)
	next.Forced = next.IsForced() && !bringsCodeAlong
	if r.Inherited == 0 {
		maps.Copy(next.Secrets, current.Secrets)
	} else if !next.Equal(current.Code) { // The command spoke of the layers of other code.
		next.Layers = Layers{}
	}
	maps.Copy(next.Secrets, r.Set)
	for _, name := range r.Unset {
		if _, ok := current.Secrets[name]; !ok {
			return next, Refusef("there is no secret named %q; the secrets are: %s", name, cmp.Or(strings.Join(current.SecretNames(), ", "), "none"))
		}
		delete(next.Secrets, name)
	}
	if len(next.Secrets) > MaxSecrets {
		return next, Refusef("a service may have %d secrets", MaxSecrets)
	}
	if err := next.Spec.CheckSecrets(next.SecretNames()); err != nil {
		return next, Refusal(err.Error())
	}
	next.Withheld = next.withholding(r.confinedAfter(current))
	if err := checkReach(current, next); err != nil && r.Code == nil {
		return next, err
	}
	if err := current.Spec.CheckSuccessor(next.Spec, next.Forced); err != nil {
		return next, Refusal(err.Error())
	}
	if next.HasAppOf(current) {
		next.Unrehearsed = true
	} else if next.Spec.Stopped && !next.Forced { // It will have no other start before it takes over.
		next.Unrehearsed = false
	}
	return next, nil
}

// Attempt counts one more attempt at the release of that number, if it is pending.
func (b History) Attempt(number id.Release) History {
	return b.changePending(number, func(_ History, r *Release) { r.Attempts++ })
}

// Promote makes the release of that number current, if it is pending.
func (b History) Promote(number id.Release) History {
	return b.changePending(number, func(changed History, r *Release) {
		old := &changed[slices.IndexFunc(changed, func(r Release) bool { return r.State == Current })]
		r.EarlierCallers = CallersBeside(r.Spec.Idempotency.Caller, b.Callers())
		r.FormerHosts, old.FormerHosts = old.FormerHosts, nil
		old.State, old.Secrets, old.EarlierCallers, r.State = Superseded, nil, nil, Current
	}).forgetOld(Superseded)
}

// TakeOver is Promote for a release whose predecessor has gone on serving since [History.Begin].
func (b History) TakeOver(number id.Release, now time.Time) History {
	return b.changePending(number, func(_ History, r *Release) {
		if len(r.Spec.Schedule) > 0 {
			r.JobsBegin = now
		}
	}).Promote(number)
}

// Fail ends the release of that number, if it is pending.
func (b History) Fail(number id.Release, why string, output []string) History {
	return b.changePending(number, func(_ History, r *Release) {
		r.State, r.Secrets, r.Failure, r.Output = Failed, nil, why, output
		r.LeftWrites = b.HasLeftWrites() // Earlier failures are forgotten.
	}).forgetOld(Failed)
}

// Abandon fails any pending release, in a history that a restore or a recovery has cut short. An instance is asked for
// that release again under the same ID, and has yet to try it.
func (b History) Abandon(why string) History {
	pending, _ := b.Pending()
	return b.changePending(pending.Number, func(_ History, r *Release) {
		if r.Spec.HasInstances() {
			r.Request += "/abandoned"
		}
	}).Fail(pending.Number, why, nil)
}

func (b History) changePending(number id.Release, change func(changed History, r *Release)) History {
	b = slices.Clone(b)
	if r := &b[len(b)-1]; r.Number == number && r.State == Pending {
		change(b, r)
	}
	return b
}

// forgetOld counts each state by itself, so that no run of failures pushes out
// the release to roll back to. Nor do restarts or changes of secrets, and restarts spare the last change too.
// It changes b.
func (b History) forgetOld(state State) History {
	kept, next := 0, 0
	target, _ := b.RollbackTarget(0)
	change := b.SinceChange()[0]
	for i := len(b) - 1; i >= 0; i-- {
		if b[i].State != state {
			continue
		}
		kept++
		if kept <= keepEach || b[i].Number == target.Number || b[i].Number == change.Number {
			next = i
			continue
		}
		if state == Superseded {
			b[next].FollowsLaxer = b[next].FollowsLaxer || b[i].isLaxerThan(b[next])
		}
		b, next = slices.Delete(b, i, i+1), next-1
	}
	return b
}

// isLaxerThan reports whether next cannot stand in for r, and those before it, in [History.MayBeUndercut].
func (r Release) isLaxerThan(next Release) bool {
	return r.FollowsLaxer && !r.Heard || r.Spec.MayUndercut(next.Spec)
}
