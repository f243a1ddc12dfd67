package primary

import (
	"sync"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// lockOwners follows the processes that take write locks, whatever they work for. One that has ended may have
// left its work half done, with no lock to hide that. Others come and go all the time, and are not watched.
type lockOwners struct {
	mu sync.Mutex
	// recent have taken a lock since the last report in which none was held. A lock can be noted
	// a moment before that report and used after it, so earlier has those of the stretch before.
	earlier, recent locks.Owners
	// gone is set if one has ended, until that has been told. The mount had counted changes at that report.
	gone    bool
	changes uint64
}

// diedAtWork takes every cut, and says whether files have changed under a lock that may have gone with its process.
// It waits for one that could be shown and has no lock held, since a lock may be held for longer than the process that took it lives.
func (o *lockOwners) diedAtWork(seen sighting, showable bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.recent.Merge(seen.owners); !showable || seen.held {
		return false
	}
	lostRecent := o.recent.Prune()
	o.gone = o.gone || lostRecent || o.earlier.Prune()
	died := o.gone && seen.changes != o.changes
	o.earlier, o.recent, o.gone, o.changes = o.recent, locks.Owners{}, o.gone && !died, seen.changes
	return died
}

// forgetTheDead is for an app that has just started, and has no `health` by which to answer for them.
func (o *lockOwners) forgetTheDead() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.earlier.Prune()
	o.recent.Prune()
	o.gone = false
}
