package exchange

import (
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Code names a kind of failure. Clients see it in the Driftwell-Error header,
// so its spelling never changes.
type Code string

// Refusals after which the gateway tries again until its deadline.
const (
	// NotPrimary comes from a member that is not the primary. It names the
	// primary if it knows one.
	NotPrimary Code = "not-primary"
	// NotMember comes from a node that has no member of that incarnation.
	NotMember Code = "not-member"
	// Starting comes from a primary whose app is not ready, or a copy whose reader soon will be.
	Starting Code = "starting"
	// NoQuorum comes from a member that cannot reach enough of its group.
	NoQuorum Code = "no-quorum"
	// CanRelay comes from a member that has waited in vain for a successor to a
	// request's Unreachable, and is still in touch with it. See [Request.RelayTo].
	CanRelay Code = "can-relay"
	// Unreachable means that the request was never delivered to the node.
	Unreachable Code = "unreachable"
	// Behind comes from a copy that cannot meet a read's Need in time.
	Behind Code = "behind"
	// NoReader comes from a member that has no reader running.
	NoReader Code = "no-reader"
	// Missed comes from a cache that lacks what a read needs. It may well have what the next one does.
	Missed Code = "missed"
	// StaleKey means that a key from [OwnKey] is older than the ledger remembers
	// such keys, and that it holds no record of this one. That is committed, so no
	// attempt with the key will run from now on. The refusal carries the current Version. See also [KeyAhead].
	StaleKey Code = "stale-key"
	// Outdated means that the request was routed by an earlier release's spec, or is [Request.Misrouted]. The
	// refusal carries the current Release and its Spec.
	Outdated Code = "outdated"
)

// StillStarting is the Reason of a [Starting] if the app is known to be slow, and is worth waiting for.
const StillStarting = "the app is starting, and is known to take long"

// StillAtWork is the Reason of a [StaleKey] if the app may have taken a write with that key, has not answered, and lives.
const StillAtWork = "the request's ID is older than the ledger remembers, and the app may still be working on it"

// KeyAhead is the Reason of a [StaleKey] if the key was made at a version that the group does not have, as after a restore.
// The ledger could not tell when it had forgotten that key. Once the group has reached the version, an attempt with it may run.
const KeyAhead = "the request's ID was made in a history that the service has lost"

// The Reasons of a [Full] for a write that ran, and was undone by the end of its primary. Other versions must find the same words.
const (
	UndoneForSpace    = "the app wrote more than the spec's resources.disk or the disk allows, and that was undone"
	UndoneAsUnsavable = "the app did something to its files that cannot be saved, and that was undone"
)

// WasUndone reports whether the write may be why its primary has ended, so that another attempt might end the next.
func (r *Refused) WasUndone() bool {
	return r.Reason == UndoneForSpace || r.Reason == UndoneAsUnsavable
}

// Refusals that the gateway passes on to the client, as it does any code that
// is not listed above.
const (
	// Overloaded means that requests come faster than they can be served, or that a buffer is full.
	Overloaded Code = "overloaded"
	// Full means that the ledger, the log or the disk has no room for a write, or that the client has had its share of the service.
	Full Code = "full"
	// AppFailed means that the app gave a read no usable answer.
	AppFailed Code = "app-failed"
	// Endless means that the app answers the read with a stream. Only the primary's container serves one,
	// and only to a request with [TakesStream]. The gateway tries again with [SkipsReader], unless it had that.
	// A reader says the same of a read that needs the outside network.
	Endless Code = "endless"
	// NoRecord answers a [Request.Recall] of a key that the ledger does not have.
	NoRecord Code = "no-record"
	// TooLate means that the ledger has no record of a [Request.Queued], but may have forgotten one. That is
	// committed, so no attempt with the same Stamp will run from now on.
	TooLate Code = "too-late"
	// Undone means that a [Request.Queued] was running when the app wrote more than it may. That ended the primary, and was undone.
	Undone Code = "undone"
	// Deleted means that the service's tombstone is committed.
	Deleted Code = "deleted"
	// Stopped means that `driftwell stop` has stopped the service.
	Stopped Code = "stopped"
)

// The codes of a [Final].
const (
	// InDoubt: the write ran at most once, its answer was lost in a fault, and
	// it will never run again.
	InDoubt Code = "in-doubt"
	// NoAnswer: the app took the write, gave no answer, and may still be working on it. It
	// will never be sent again, and is [InDoubt] once that run of the app is dead.
	NoAnswer Code = "no-answer"
	// AnswerGone: the write ran once, and its answer is too large or too old to
	// replay.
	AnswerGone Code = "answer-gone"
	// RolledBack: the write ran once, and the service has since been restored to an earlier time.
	RolledBack Code = "rolled-back"
	// KeyReused: the key belongs to a different request or caller.
	KeyReused Code = "key-reused"
	// CallerChanged: the same request has come before with other cookies, and may have run.
	CallerChanged Code = "caller-changed"
)

// Refused reports that this attempt had no effect and never will. It says
// nothing of other attempts with the same key.
type Refused struct {
	Code Code
	// Reason is a sentence for the client to read.
	Reason string
	// Primary and Members are hints of whom to ask, where known.
	Primary id.Node
	Members []id.Node
	// Version is a committed version, or zero.
	Version id.Version
	// Release and Spec, which is JSON, come with [Outdated].
	Release id.Release
	Spec    string
	// LedgerAge, which is committed, comes with [TooLate].
	LedgerAge time.Duration
}

func (e *Refused) Error() string { return "refused (" + string(e.Code) + "): " + e.Reason }

// IsOverloaded reports whether err is a refusal with the code [Overloaded].
func IsOverloaded(err error) bool {
	refused, ok := errors.AsType[*Refused](err)
	return ok && refused.Code == Overloaded
}

// IsEndless reports whether err is a refusal with the code [Endless].
func IsEndless(err error) bool {
	refused, ok := errors.AsType[*Refused](err)
	return ok && refused.Code == Endless
}

// Unknown reports that this attempt may have taken effect, or may yet.
type Unknown struct {
	Reason string
}

func (e *Unknown) Error() string { return "outcome unknown: " + e.Reason }

// Final reports the settled fate of a key that has no answer to give.
type Final struct {
	// Code is [InDoubt], [NoAnswer], [AnswerGone], [RolledBack], [KeyReused] or [CallerChanged].
	Code Code
	// Version is committed, and covers whatever the key's request did.
	Version id.Version
}

func (e *Final) Error() string { return string(e.Code) }
