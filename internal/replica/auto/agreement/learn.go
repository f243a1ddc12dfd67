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
	isNewResource, wasServed := !rec.isSet, rec.isSet && rec.trouble == Near
	rec.evidence = evidence{true, c.Asked.Now, min(max(c.Asked.Committed, c.Read.Seen), c.Version)}
	rec.exact, rec.masked, rec.trouble, rec.sampledAt = exact, masked, lesson.Trouble, c.Asked.Now
	rec.readerBase = t.Base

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
	if t.isSuccess() && !c.Primary.isSuccess() && (wasServed || l.regulars.get(pair{key.caller, c.Read.Route}) != nil) {
		*l.shutOut.use(key.caller, maxRoutes) = c.Asked.Now
	}
	// A reader that is only behind is no reason to distrust anything.
	mayBeBehind := lesson.Trouble == Differs && t.Version < c.Asked.LastWrite
	rec.noteOutcome(c.Asked.Now, mayBeBehind)
	if rec.failures >= patience-1 {
		*l.outruns.use(key.caller, maxRoutes) = c.Asked.Now
	}
	if c.Read.HasID {
		lesson.Probe = l.learnRoute(c, rec, isNewResource, mayBeBehind) || lesson.Probe
	}
	return lesson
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

// learnRoute reports whether the caller has yet to be probed.
func (l *Learner[Spare]) learnRoute(c Comparison[Spare], rec *record, isNewResource, mayBeBehind bool) bool {
	all, key := l.routes.use(c.Read.Route, maxRoutes), pair{c.Read.Caller, c.Read.Route}
	switch {
	case rec.trouble == NotSuccess:
		return false
	case rec.trouble != Near || len(rec.noise) > 0:
		l.regulars.remove(key)
		if !mayBeBehind {
			*all = route{distrustedUntil: c.Asked.Now + quietTrust}
		}
		return false
	case isNewResource:
		all.agreements++
	}
	own := l.regulars.use(key, maxRecords)
	if !own.isSet || own.at <= rec.at {
		own.evidence = rec.evidence
	}
	wasProbed := own.isProbed
	own.isProbed = true
	return !wasProbed
}

// isBeside reports whether a later trial, which may be nil, met the same files.
func (t *Trial) isBeside(later *Trial) bool {
	return later != nil && later.Base == t.Base && later.Files == t.Files && !later.Changed
}

// Probed takes trials of a comparison's read: two as it was, and one without its credentials. The last two may be nil.
// The first two show which words differ at every request. The third shows whether the reader knows the caller,
// whose session may otherwise be in the primary's memory, and have made no difference to this one resource.
func (l *Learner[Spare]) Probed(c Comparison[Spare], first, again, asStranger *Trial) (wantsSpare bool) {
	key := pair{c.Read.Caller, c.Read.Resource}
	own := l.regulars.get(pair{c.Read.Caller, c.Read.Route})
	if !first.isBeside(again) {
		if own != nil {
			own.isProbed = false
		}
		return false
	}
	if own != nil {
		knowsCaller := c.Read.IsStranger || first.isBeside(asStranger) && asStranger.masked(nil) != first.masked(nil)
		own.isFit = knowsCaller && again.masked(nil) == first.masked(nil)
	}
	rec := l.records.get(key)
	if rec == nil {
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
