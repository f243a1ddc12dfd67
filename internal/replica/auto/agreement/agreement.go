// Package agreement decides when a reader's reply may be used, from how its earlier ones compared with the primary's.
//
// The reader was started afresh on committed files that are at least as new as the client's token. So it can be
// wrong in two ways: it lacks what the primary's app keeps only in memory, and it may have changed its own files.
// Its reply is used only if it is a success, the read changed no file, and one of these holds:
//
//  1. It is what the primary last replied to this caller for this resource, apart from the time of day.
//  2. It is what the primary last replied to anybody, and is public.
//
// Under the first, the primary's reply must have come after every write request that the caller's token covers, so
// what a write has changed in the app's memory is never missed. No resource speaks for another, since any one may
// depend on that memory. The primary still runs each such read, once and in turn. If its reply then differs, the caller
// is owed that one, and gets it at its next read. No read is made that a caller has not asked for.
//
// A [Learner] does no I/O, reads no clock, starts no goroutine and is not safe for concurrent use. Its size is bounded.
package agreement

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// An agreement lasts for quietTrust, or for busyTrust once anybody's write has committed since.
	quietTrust, busyTrust = 10 * time.Minute, 30 * time.Second
	// debtLife bounds the age of a reply that is owed.
	debtLife = time.Minute
	// sampleGap is the least time between two samples of a public resource.
	sampleGap = time.Second
	// After patience comparisons in vain, a resource is left to the primary for a time that doubles up to maxRest.
	patience, maxRest = 3, time.Minute

	// These bound one generation of each table.
	maxRecords, maxOutruns, maxDebts = 4096, 512, 128
)

// Reason says why a read is left to the primary.
type Reason string

// The reasons. Near is none.
const (
	Near         Reason = ""
	Unproven     Reason = "unproven"
	Differs      Reason = "differs"
	ChangesFiles Reason = "changes-files"
	NotSuccess   Reason = "not-success"
)

// Moment is what the copy knows as a read arrives.
type Moment struct {
	// Now is on any monotonic clock.
	Now time.Duration
	// Committed is its version. No write request has ended between LastWrite and that.
	Committed, LastWrite id.Version
}

// Read is a client's request.
type Read struct {
	Caller, Resource Key
	// IsStranger says that it has no credentials.
	IsStranger bool
	// Seen is the version of its token.
	Seen id.Version
}

// Trial is what a reader has made of a read.
type Trial struct {
	Reply
	// The reader was started on Base, and Version has the same files.
	Base, Version id.Version
	// Files stands for all that the reader has changed since it was started, and is zero for nothing.
	Files uint64
	// Changed says that files changed during the read, and MadeOnly that they were new and may yet be removed.
	Changed, MadeOnly bool
}

// Verdict says what to do with a trial.
type Verdict struct {
	// The rest is for [Near].
	Reason Reason
	// Version covers what the reply shows.
	Version id.Version
	// Sample asks for the read to be run at the primary too, and compared.
	Sample bool
}

// evidence dates a reply of the primary's.
type evidence struct {
	isSet bool
	// at is when it was asked for, and covers a version that had committed by then.
	at     time.Duration
	covers id.Version
}

func (e evidence) holds(m Moment, r Read) bool {
	trust := quietTrust
	if e.covers < m.LastWrite {
		trust = busyTrust
	}
	// The copy knows nothing of the writes that it has yet to get.
	needed := r.Seen
	if r.Seen <= m.Committed {
		needed = min(r.Seen, m.LastWrite)
	}
	return e.isSet && e.covers >= needed && m.Now-e.at < trust
}

// record is the primary's last reply to one caller for one resource.
type record struct {
	evidence
	exact, masked Key
	// mayLogOut is that of the reply.
	mayLogOut bool
	// shown is the first version at which the primary gave that reply.
	shown id.Version
	// trouble is what was wrong with the reader's reply beside it.
	trouble Reason

	restUntil time.Duration
	failures  int
}

// A debt is a reply of the primary's that its caller has not had.
type debt[Answer any] struct {
	evidence
	answer *Answer
}

// standing is what holds for all of a caller's records. If it has been forgotten, none of them holds.
type standing struct {
	// since is when the primary last gave a sign that its memory of the caller has changed.
	since time.Duration
	// isShutOut says that it has refused what the caller used to be served.
	isShutOut bool
}

// public is a reply that is the same for everybody.
type public struct {
	exact            Key
	shown            id.Version
	until, sampledAt time.Duration
	// forStrangers keeps it from callers with credentials.
	forStrangers bool
}

type pair struct{ caller, what Key }

// Learner is what one copy has learned under one release. The zero value has learned nothing.
type Learner[Answer any] struct {
	records table[pair, record]
	debts   table[pair, debt[Answer]]
	callers table[Key, standing]
	publics table[Key, public]
	// outruns has when each caller last had a resource that keeps going to the primary.
	outruns table[Key, time.Duration]
}

// recordOf returns nil unless there is one that holds.
func (l *Learner[Answer]) recordOf(m Moment, r Read) *record {
	if rec := l.records.get(pair{r.Caller, r.Resource}); rec != nil && l.holds(rec.evidence, m, r) {
		return rec
	}
	return nil
}

func (l *Learner[Answer]) holds(e evidence, m Moment, r Read) bool {
	caller := l.callers.get(r.Caller)
	return e.holds(m, r) && caller != nil && e.at >= caller.since
}

// Resting returns why a read is not worth a trial for now, or [Near] if it is.
func (l *Learner[Answer]) Resting(m Moment, r Read) Reason {
	if rec := l.records.get(pair{r.Caller, r.Resource}); rec != nil && m.Now < rec.restUntil {
		return rec.trouble
	}
	return Near
}

// IsWorthWaiting reports whether a caller gains by waiting for a slow trial, so that its token stays the reader's.
func (l *Learner[Answer]) IsWorthWaiting(m Moment, r Read) bool {
	at := l.outruns.get(r.Caller)
	return at == nil || m.Now-*at > 2*maxRest
}

// Expects reports whether a trial of the read is likely to be used.
func (l *Learner[Answer]) Expects(m Moment, r Read) bool {
	if rec := l.recordOf(m, r); rec != nil {
		return rec.trouble == Near
	}
	return l.publicOf(m, r) != nil
}

// Collect returns the reply that a caller is owed for a resource, once, or nil.
// No reader has vouched for it, so it must be sure to show all that the token covers.
func (l *Learner[Answer]) Collect(m Moment, r Read) *Answer {
	key := pair{r.Caller, r.Resource}
	d := l.debts.get(key)
	l.debts.remove(key)
	if d == nil || d.covers < r.Seen || m.Now-d.at >= debtLife || !l.holds(d.evidence, m, r) {
		return nil
	}
	return d.answer
}

func (l *Learner[Answer]) publicOf(m Moment, r Read) *public {
	p, caller := l.publics.get(r.Resource), l.callers.get(r.Caller)
	if p == nil || m.Now >= p.until || p.forStrangers && !r.IsStranger || caller != nil && caller.isShutOut {
		return nil
	}
	return p
}

// Judge decides on a trial.
func (l *Learner[Answer]) Judge(m Moment, r Read, t *Trial) Verdict {
	switch {
	case !t.isSuccess(), t.MayLogOut:
		return Verdict{Reason: NotSuccess}
	case t.Changed && !t.MadeOnly:
		return Verdict{Reason: ChangesFiles}
	}
	exact := t.exact()
	if rec := l.recordOf(m, r); rec != nil {
		return judgeRepeat(t, exact, rec)
	}
	if p := l.publicOf(m, r); p != nil && p.exact == exact {
		return Verdict{Version: t.covering(p.shown), Sample: isDue(m, &p.sampledAt)}
	}
	return Verdict{Reason: Unproven}
}

func judgeRepeat(t *Trial, exact Key, rec *record) Verdict {
	verdict := Verdict{Version: t.covering(rec.shown), Sample: true}
	if rec.trouble == ChangesFiles {
		verdict.Reason = ChangesFiles
	} else if exact != rec.exact && !t.isAlike(rec.masked) {
		verdict.Reason = Differs
	}
	return verdict
}

// isAlike reports whether the reply differs from another only in its clock. At a reader that has changed its files,
// what looks like a clock may be a job's doing.
func (t *Trial) isAlike(masked Key) bool { return t.Files == 0 && t.masked() == masked }

// covering returns the version that covers a reply which the primary has given since that version. A reader that has
// changed its files may have come to that reply by doing what the primary did later.
func (t *Trial) covering(shown id.Version) id.Version {
	if t.Files == 0 {
		return t.Version
	}
	return max(t.Version, shown)
}

func isDue(m Moment, last *time.Duration) bool {
	if m.Now-*last < sampleGap {
		return false
	}
	*last = m.Now
	return true
}
