package primary

import (
	"sync"

	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// lockOwners follows the processes that take write locks, whatever they work for. One that has ended may have left its work half done,
// with no lock to hide that. Others come and go all the time, and count only beside a lock that processes can share.
type lockOwners struct {
	// mu is held throughout a cut, so that no owner is on its way here from the mount while the dead are forgotten.
	mu sync.Mutex
	// recent have taken a lock since the last report in which none was held. A lock can be noted
	// a moment before that report and used after it, so earlier has those of the stretch before.
	earlier, recent locks.Owners
	// gone is set if one has ended, until that has been told. The mount had counted changes at that report.
	gone    bool
	changes uint64
}

// diedAtWork takes every cut, and says whether files have changed under a lock that may have gone with its process.
// It waits for one that could be shown and has no lock held, since a lock may be held for longer than the process that took it lives. The caller holds o.mu.
func (o *lockOwners) diedAtWork(current *run, takers locks.Owners, seen visibility.Sighting) bool {
	o.recent.Merge(takers)
	if !seen.Reported || !seen.Serving || seen.LockHeld {
		return false
	}
	lostRecent := o.recent.Prune()
	exits, counted := current.Exits()
	lostSharer := (o.earlier.Shared() || o.recent.Shared()) && (!counted || exits != current.exits[0])
	current.exits = [2]uint64{current.exits[1], exits}
	o.gone = o.gone || lostRecent || lostSharer || o.earlier.Prune()
	died := o.gone && seen.Changes != o.changes
	o.earlier, o.recent, o.gone, o.changes = o.recent, locks.Owners{}, o.gone && !died, seen.Changes
	return died
}

// endStart takes a run that has just become healthy, and has been given no request.
func (v *viewer) endStart(started *run) {
	if v.watchesLocks {
		v.forgetTheDead(started)
	}
}

// forgetTheDead is for an app that has just started, and has no `health` by which to answer for them.
// Some may have been seen by no cut yet. While a lock is held none is forgotten, since one that seems dead or
// is not known may be the only trace of its holder.
func (v *viewer) forgetTheDead(started *run) {
	if v.cfg.HasHealth {
		return
	}
	o := &v.owners
	o.mu.Lock()
	defer o.mu.Unlock()
	exits, _ := started.Exits()
	owners, held := v.mount.LockOwnersSoFar()
	o.recent.Merge(owners)
	if !held {
		o.earlier.Prune()
		o.recent.Prune()
		o.gone, started.exits = false, [2]uint64{exits, exits}
	}
}
