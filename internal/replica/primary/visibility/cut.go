package visibility

import (
	"errors"
	"time"
)

// A cut is judged in four steps: [Judge.BeginCut], [Judge.Sealed] once it has been sealed, [Judge.HealthAnswered] if
// that asks for it, and [Judge.EndCut]. Cuts do not overlap, but work may begin and end between the steps.

// remindInterval is longer than readers wait for a cut that they may see.
const remindInterval = 12 * time.Second

// Cut is one that is being judged.
type Cut struct {
	// Verdict is final after [Judge.EndCut], and means something only if the cut is reported.
	Verdict Verdict

	// run is the last that had become healthy. The cut may hold less than a later one has done.
	run                  *Run
	begun, messagesBegun int
	// hasMessage says that the app may have been at work on one.
	hasMessage bool
	// owesReport and endsHiding are the reasons for [Cut.NeedsReport], and wasMidWork is as in the Judge.
	owesReport, endsHiding, wasMidWork bool
	// noWork says that no write or command was running, and sound that the app needed no recovery.
	noWork, sound bool
	seen          Sighting
}

// NeedsReport says that readers or backups need an entry, even if no file has changed.
func (c *Cut) NeedsReport(lockHeld bool) bool {
	staysHidden := c.wasMidWork && lockHeld
	return c.owesReport || c.endsHiding && !staysHidden
}

// Sighting is what was found out at a seal, and just after it.
type Sighting struct {
	// Changes is the mount's count of them.
	Changes uint64
	// LockHeld says that a write lock was held, and LockTaken that one had been taken since the last cut.
	LockHeld, LockTaken bool
	// Serving says that the run is neither dead nor being stopped.
	Serving bool
	// Ending says that the run has begun to exit. An app that dies loses its locks before the news arrives.
	Ending bool
	// Draining says that no cut may follow this one, and a backup may be waiting for it.
	Draining bool

	// Reported says that the cut has an entry. The rest is set only then.
	Reported bool
	// ReportHeld and ReportTaken say that the entry lists a write lock as held, and as taken since the last entry.
	ReportHeld, ReportTaken bool
	// OwnerDied says that files have changed under a lock that may have gone with its process.
	OwnerDied bool
}

// Actions is what the caller must do next.
type Actions struct {
	// AskHealth has it ask the app, for up to [HealthPatience], and call [Judge.HealthAnswered].
	AskHealth bool
	// WatchRecovery is as for [Judge.EndWrite].
	WatchRecovery bool
	// WantsCut asks for another cut, by CutAt.
	WantsCut bool
	CutAt    time.Duration
	// NewHold is the reason for a live-read hold of which the tenant is to be told.
	NewHold error
	// LockIsKept has the tenant told that a write lock is keeping all cuts from readers.
	LockIsKept bool
	// WorkLasts is the same for a connection with messages, or a response that does not end.
	WorkLasts bool
}

// BeginCut comes before a seal. noWrites says that the pipeline has none running, and serving is as in a [Sighting].
func (j *Judge) BeginCut(now time.Duration, last *Run, serving, noWrites bool) *Cut {
	c := &Cut{
		run: last, begun: j.begun, noWork: noWrites && j.commands == 0 && j.lingering == 0,
		sound: serving && last.failures == 0, wasMidWork: j.midWork,
	}
	if last != nil {
		c.messagesBegun, c.hasMessage = last.messagesBegun, last.messages > 0
	}
	c.endsHiding = j.IsHiding() && j.isShowable(c) // The last write may have ended without a change.
	changesHold := (j.HoldReason(last) != nil) != j.reported.Hold
	changesUnanswered := last != nil && last.unanswered != j.reported.Unanswered
	reminds := j.remindAt != 0 && now >= j.remindAt
	c.owesReport = changesHold || changesUnanswered || reminds
	return c
}

func (j *Judge) isShowable(c *Cut) bool {
	isForSnapshots := !j.cfg.Live || c.run != nil && c.run.asleep
	mayHoldHalf := c.hasMessage && j.heedsMessages(c.run)
	return c.noWork && !mayHoldHalf && (c.sound || isForSnapshots)
}

// Sealed corrects a cut by what has happened since it began.
func (j *Judge) Sealed(now time.Duration, c *Cut, seen Sighting) (next Actions) {
	c.seen = seen
	c.noWork = c.noWork && j.begun == c.begun
	c.hasMessage = c.hasMessage || c.run != nil && c.run.messagesBegun != c.messagesBegun
	c.sound = c.sound && j.cfg.Live && seen.Serving && !seen.Ending
	changed, locked := seen.Changes != j.changesAtCut, j.locked || seen.LockHeld || seen.LockTaken
	unasked := c.sound && (j.unasked || j.idle == c.run && changed)

	jobLetGo := seen.Reported && j.jobLetGo(c, unasked) && j.cfg.HasHealth
	if seen.Serving && (seen.OwnerDied || jobLetGo) { // It may have died behind a supervisor, with no write to show that.
		next.WatchRecovery = j.demandHealth(c.run, ErrOwnerGone)
		c.sound = c.sound && !j.cfg.HasHealth // Snapshots may show what a hold covers.
	}
	if seen.Serving && changed && !locked && c.run.hadSocket {
		c.run.doubtForLife(ErrWebSocket)
	}
	j.locked, j.idle, j.changesAtCut, j.unasked = seen.LockHeld, nil, seen.Changes, false
	if c.noWork && c.sound && c.run.lasting == nil {
		j.idle = c.run
	}
	if !seen.Reported {
		return next
	}

	next.LockIsKept = j.followLock(now, c)
	if c.run != nil {
		c.Verdict.Unanswered = c.run.unanswered
	}
	if j.cfg.Live {
		next.NewHold = j.holdIfNeeded(c, unasked && !locked)
	}
	c.Verdict.Quiet = j.isShowable(c) && !j.midWork
	if j.cfg.Live {
		j.planHealth(now, c, &next)
	}
	return next
}

// followLock takes each report. Any write lock hides its cut: one that a store keeps for life looks just like that of
// a job which began with the app. It reports whether it is time to tell the tenant of such a lock.
func (j *Judge) followLock(now time.Duration, c *Cut) (isKept bool) {
	if !j.midWork {
		j.midWorkSince = now
	}
	j.midWork = c.seen.ReportHeld
	isKept = j.midWork && now-j.midWorkSince >= remindInterval && c.run != nil && !c.run.toldOfLock
	if isKept {
		c.run.toldOfLock = true
	}
	return isKept
}

// jobLetGo takes each report, and says whether a job's write lock has gone since the last. It may also have come since
// then, which only an unasked change shows.
func (j *Judge) jobLetGo(c *Cut, unasked bool) bool {
	had, held := j.jobHasLock || unasked && c.seen.ReportTaken, c.seen.ReportHeld || c.seen.LockHeld
	j.jobHasLock = held && (had || c.noWork)
	return had && !held
}

// holdIfNeeded puts a live-read hold on a cut, and returns its reason if that is news.
func (j *Judge) holdIfNeeded(c *Cut, unlockedJob bool) (news error) {
	isFirstJob := unlockedJob && !j.background
	j.background = j.background || unlockedJob
	if j.background {
		c.Verdict.HoldForRelease = j.cfg.Release
	}
	why := j.HoldReason(c.run)
	c.Verdict.Hold = why != nil
	if isFirstJob || !j.reported.Hold && !errors.Is(why, ErrAsleep) {
		return why
	}
	return nil
}

// EndCut makes a cut's verdict final.
//
// A reader that has been shown nothing for long stops answering, so that weak reads cannot fall behind for good. It
// does so only at a commit, since a site that is cut off must go on. So a primary that hides its cuts keeps reporting.
func (j *Judge) EndCut(now time.Duration, c *Cut) Actions {
	if !j.IsHiding() {
		j.shownUntil = now
	}
	if c.seen.Reported {
		j.reported = c.Verdict
	}
	j.hidesWrite = j.hidesWrite && j.IsHiding()
	hidesOwnWork := j.midWork || j.HidesForMessages(c.run)
	wait := remindInterval
	if !hidesOwnWork && !j.hidesWrite { // Readers lack only a write of which the primary would show half.
		wait = j.cfg.LongestWrite
	}
	hidesBehindWork := j.lingering > 0 || j.commands > 0 || j.hidesWrite && !c.noWork
	hidesForLong := j.IsHiding() && (hidesOwnWork || hidesBehindWork)
	switch {
	case !j.cfg.HasReaders || !hidesForLong:
		j.remindAt = 0
	case c.seen.Reported || j.remindAt == 0:
		j.remindAt = now + wait
	}
	next := Actions{WantsCut: j.remindAt != 0, CutAt: j.remindAt}
	readersStop := next.WantsCut && c.seen.Reported && now-j.shownUntil >= remindInterval
	next.WorkLasts = readersStop && !j.midWork && c.run != nil && !c.run.toldOfWork
	if next.WorkLasts {
		c.run.toldOfWork = true
	}
	return next
}
