package reader

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// lockoutLimit is how long the primary's write locks may hide every cut from a
// live reader. A store that is made to be shared has let go long before.
const lockoutLimit = 3 * time.Second

const lockoutMessage = "snapshot readers replace the live reader for now, because the primary's app keeps a write lock " +
	"between requests; if this goes on, set `readers: snapshot`"

// lockout is a period in which a write lock was held at every quiet cut. The zero value is none.
type lockout struct {
	since time.Time
	// hidden pins the last of those cuts, so that a snapshot can be started on it.
	hidden  *volume.View
	demoted bool
	// barred says that the primary has asked for it, and told the tenant why.
	barred bool
}

func (l *lockout) hide(view *volume.View) {
	if l.hidden != nil {
		l.hidden.Close()
	}
	l.hidden = view
}

func (l *lockout) end() {
	l.hide(nil)
	*l = lockout{}
}

// locksAllow reports whether a quiet cut may be shown, given its locks (rule 2).
func (r *Reader) locksAllow(version id.Version, report locks.Report) bool {
	switch {
	case !report.WriteHeld() && !report.BarsLiveReaders():
		r.lockout.end()
		return true
	case r.lockout.demoted:
		return true
	}
	if view, err := r.cfg.Volume.ViewAt(version); err == nil { // else the volume has failed, which its owner deals with
		r.lockout.hide(view)
	}
	r.lockout.barred = report.BarsLiveReaders()
	if r.lockout.since.IsZero() || r.lockout.barred {
		r.lockout.since = time.Now()
		r.wakeSupervisor()
	}
	return false
}

// demoteIfLockedOut turns to snapshots, which need no locks, once a lockout has lasted and there are reads to answer.
func (r *Reader) demoteIfLockedOut(now time.Time) (next time.Time) {
	l := &r.lockout
	if l.hidden == nil || r.current == nil && !r.demand.open {
		return never
	}
	if due := l.since.Add(lockoutLimit); now.Before(due) && !l.barred {
		return due
	}
	r.retireLive()
	l.demoted = true
	r.stats.Demotions++
	r.show(l.hidden.Version(), nil)
	l.hide(nil)
	if !l.barred {
		r.report(now, EventDemoted, lockoutMessage)
	}
	return never
}
