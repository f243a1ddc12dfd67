package agreement

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Comparison is a read that has run at both the reader and the primary.
type Comparison[Spare any] struct {
	// Asked is the moment just before the primary was asked.
	Asked Moment
	Read  Read
	// Trial has been given time to undo its changes.
	Trial *Trial
	// Primary is that one's reply, and Version covers it.
	Primary *Reply
	Version id.Version
	// Spare is that reply again, if no client gets it.
	Spare *Spare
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
	// Probe asks for a call of [Learner.Probed], and WantsSpare for another comparison, which has a spare.
	Probe, WantsSpare bool
}

// Learn takes in a comparison. Unless it has been overtaken by a later one, that replaces all that was known of
// the caller and the resource.
func (l *Learner[Spare]) Learn(c Comparison[Spare]) Lesson {
	key, t := pair{c.Read.Caller, c.Read.Resource}, c.Trial
	rec := l.records.use(key, maxRecords)
	if rec.isSet && c.Asked.Now < rec.at {
		return Lesson{Trouble: rec.trouble, Version: c.Version}
	}
	exact, masked := c.Primary.exact(), c.Primary.masked(rec.noise)
	lesson := Lesson{Version: c.Version, IsExact: exact == t.exact()}
	agrees := lesson.IsExact || masked == t.masked(rec.noise)
	if !agrees && t.Base != rec.readerBase { // The words may have moved.
		rec.noise, masked = nil, c.Primary.masked(nil)
	}
	isSameAsLast := exact == rec.exact || masked == rec.masked && (t.Files == 0 || rec.isRestless)
	if !isSameAsLast {
		rec.shown = c.Version
	}
	switch {
	case t.Changed:
		lesson.Trouble = ChangesFiles
	case !agrees:
		lesson.Trouble = Differs
		_, lesson.Probe = noiseBetween(&t.Reply, c.Primary, rec.noise)
	case !t.isSuccess():
		lesson.Trouble, lesson.Version = NotSuccess, min(c.Version, t.covering(rec.shown))
	default:
		lesson.Version = min(c.Version, t.covering(rec.shown))
	}
	wasServed, isNewDifference := rec.isSet && rec.trouble == Near, lesson.Trouble == Differs && rec.trouble != Differs
	rec.evidence = evidence{true, c.Asked.Now, min(max(c.Asked.Committed, c.Read.Seen), c.Version)}
	rec.exact, rec.masked, rec.trouble, rec.sampledAt = exact, masked, lesson.Trouble, c.Asked.Now
	rec.readerBase, rec.mayLogOut = t.Base, c.Primary.MayLogOut

	l.spares.remove(key)
	needsSpare := lesson.Trouble == Near && (len(rec.noise) > 0 || !lesson.IsExact && t.Files != 0)
	if needsSpare && c.Spare != nil {
		*l.spares.use(key, maxSpares) = spare[Spare]{c.Spare, c.Asked.Now}
	}
	lesson.WantsSpare = needsSpare && c.Spare == nil
	lesson.Probe = lesson.Probe || needsSpare && !rec.isRestless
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
func (l *Learner[Spare]) standingOf(caller Key, now time.Duration) *standing {
	isKnown := l.callers.get(caller) != nil
	s := l.callers.use(caller, maxRecords)
	if !isKnown {
		s.since = now
	}
	return s
}

// MayHaveLoggedOut ends a caller's agreements, because the primary has just given it a reply with
// [Reply.MayLogOut]. The same read again, with no write between, is no news.
func (l *Learner[Spare]) MayHaveLoggedOut(m Moment, r Read) {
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

// isBeside reports whether a later trial, which may be nil, met the same files.
func (t *Trial) isBeside(later *Trial) bool {
	return later != nil && later.Base == t.Base && later.Files == t.Files && !later.Changed
}

// Probed takes two more trials of a comparison's read, which show the words that differ at every request.
// The second may be nil.
func (l *Learner[Spare]) Probed(c Comparison[Spare], first, again *Trial) (wantsSpare bool) {
	rec := l.records.get(pair{c.Read.Caller, c.Read.Resource})
	if rec == nil || !first.isBeside(again) {
		return false
	}
	rec.isRestless = rec.isRestless || again.exact() != first.exact()
	if rec.trouble != Differs || rec.readerBase != c.Trial.Base {
		return rec.trouble == Near && rec.isRestless && first.Files != 0
	}
	places, isAlike := noiseBetween(&first.Reply, &again.Reply, rec.noise)
	if !isAlike || len(places) == 0 || c.Primary.masked(places) != c.Trial.masked(places) {
		return false
	}
	rec.noise, rec.masked, rec.trouble, rec.failures, rec.restUntil = places, Key{}, Varies, 0, 0
	if rec.at == c.Asked.Now { // Otherwise the record is of a later reply, which is no longer at hand.
		rec.masked = c.Primary.masked(places)
	}
	return c.Primary.isSuccess()
}

// IsPublic reports whether [Learner.Publish] would tell nothing new.
func (l *Learner[Spare]) IsPublic(c Comparison[Spare]) bool {
	p := l.publics.get(c.Read.Resource)
	return p != nil && c.Asked.Now+quietTrust/2 < p.until
}

// Publish notes that the reply of an exact comparison is the same for everybody, or for all strangers, for so long.
func (l *Learner[Spare]) Publish(c Comparison[Spare], lifetime time.Duration, forStrangers bool) {
	p, exact, shown := l.publics.use(c.Read.Resource, maxRecords), c.Primary.exact(), c.Version
	if p.exact == exact {
		shown = min(shown, p.shown)
	}
	*p = public{
		exact: exact, shown: shown, forStrangers: forStrangers,
		until: c.Asked.Now + min(lifetime, quietTrust), sampledAt: c.Asked.Now,
	}
}
