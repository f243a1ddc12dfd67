package agreement

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Comparison is a read that has run at both the reader and the primary.
type Comparison[Answer any] struct {
	// Asked is the moment just before the primary was asked.
	Asked Moment
	Read  Read
	// Trial has been given time to undo its changes.
	Trial *Trial
	// Primary is that one's reply, and Version covers it.
	Primary *Reply
	Version id.Version
	// Unseen is that reply again, if the client was given the reader's.
	Unseen *Answer
}

// Lesson is what a comparison has shown.
type Lesson struct {
	// Trouble is [Near] if the read may be served nearby next time.
	Trouble Reason
	// Version covers the primary's reply. It is the reader's if they agree, so that the client's token does not
	// outrun the reader because of other changes.
	Version id.Version
	// IsExact says that the two replies were the same.
	IsExact bool
}

// Learn takes in a comparison. Unless it has been overtaken by a later one, that replaces all that was known of
// the caller and the resource.
func (l *Learner[Answer]) Learn(c Comparison[Answer]) Lesson {
	key, t := pair{c.Read.Caller, c.Read.Resource}, c.Trial
	rec := l.records.use(key, maxRecords)
	if rec.isSet && c.Asked.Now < rec.at {
		return Lesson{Trouble: rec.trouble, Version: c.Version}
	}
	exact, masked := c.Primary.exact(), c.Primary.masked()
	lesson := Lesson{Version: c.Version, IsExact: exact == t.exact()}
	agrees := lesson.IsExact || t.isAlike(masked)
	if isSameAsLast := exact == rec.exact || masked == rec.masked && t.Files == 0; !isSameAsLast {
		rec.shown = c.Version
	}
	switch {
	case t.Changed:
		lesson.Trouble = ChangesFiles
	case !agrees:
		lesson.Trouble = Differs
	case c.Primary.MayLogOut && !c.Read.IsStranger: // Its version has the record, which other copies go by.
		lesson.Trouble = NotSuccess
	case !t.isSuccess(), t.MayLogOut:
		lesson.Trouble, lesson.Version = NotSuccess, min(c.Version, t.covering(rec.shown))
	default:
		lesson.Version = min(c.Version, t.covering(rec.shown))
	}
	wasServed, isNewDifference := rec.isSet && rec.trouble == Near, lesson.Trouble == Differs && rec.trouble != Differs
	rec.evidence = evidence{true, c.Asked.Now, min(max(c.Asked.Committed, c.Read.Seen), c.Version)}
	rec.exact, rec.masked, rec.trouble, rec.mayLogOut = exact, masked, lesson.Trouble, c.Primary.MayLogOut
	if !agrees && c.Unseen != nil {
		*l.debts.use(key, maxDebts) = debt[Answer]{rec.evidence, c.Unseen}
	}
	if p := l.publics.get(c.Read.Resource); p != nil && (p.exact != exact || t.Changed) {
		l.publics.remove(c.Read.Resource)
	}
	// A reader that is only behind is no reason to distrust anything.
	mayBeBehind := lesson.Trouble == Differs && t.Version < c.Asked.LastWrite
	caller, isRefused := l.standingOf(key.caller, c.Asked.Now), t.isSuccess() && !c.Primary.isSuccess()
	if isNewDifference && (isRefused || wasServed && !mayBeBehind) {
		caller.since, caller.isShutOut = max(caller.since, c.Asked.Now), caller.isShutOut || isRefused && wasServed
	}
	rec.noteOutcome(c.Asked.Now, mayBeBehind)
	if rec.failures >= patience-1 {
		*l.outruns.use(key.caller, maxOutruns) = c.Asked.Now
	}
	return lesson
}

// standingOf gives a caller that it does not know no credit for what was asked before that time.
func (l *Learner[Answer]) standingOf(caller Key, now time.Duration) *standing {
	isKnown := l.callers.get(caller) != nil
	s := l.callers.use(caller, maxRecords)
	if !isKnown {
		s.since = now
	}
	return s
}

// MayHaveLoggedOut ends a caller's agreements, because the primary has just given it a reply with
// [Reply.MayLogOut]. The same read again, with no write between, is no news.
func (l *Learner[Answer]) MayHaveLoggedOut(m Moment, r Read) {
	if rec := l.records.get(pair{r.Caller, r.Resource}); rec == nil || !rec.mayLogOut || !rec.holds(m, r) {
		l.standingOf(r.Caller, m.Now).since = m.Now
	}
}

func (rec *record) noteOutcome(now time.Duration, mayBeBehind bool) {
	switch {
	case rec.trouble == Near, rec.trouble == NotSuccess:
		rec.failures, rec.restUntil = 0, 0
	case !mayBeBehind:
		rec.failures++
		if beyond := rec.failures - patience; beyond >= 0 {
			rec.restUntil = now + min(time.Second<<min(beyond, 8), maxRest)
		}
	}
}

// IsPublic reports whether [Learner.Publish] would tell nothing new.
func (l *Learner[Answer]) IsPublic(c Comparison[Answer]) bool {
	p := l.publics.get(c.Read.Resource)
	return p != nil && c.Asked.Now+quietTrust/2 < p.until
}

// Publish notes that the reply of an exact comparison is the same for everybody, or for all strangers, for so long.
func (l *Learner[Answer]) Publish(c Comparison[Answer], lifetime time.Duration, forStrangers bool) {
	p, exact, shown := l.publics.use(c.Read.Resource, maxRecords), c.Primary.exact(), c.Version
	if p.exact == exact {
		shown = min(shown, p.shown)
	}
	*p = public{
		exact: exact, shown: shown, forStrangers: forStrangers,
		until: c.Asked.Now + min(lifetime, quietTrust), sampledAt: c.Asked.Now,
	}
}
