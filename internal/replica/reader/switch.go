package reader

import (
	"github.com/driftwell/driftwell/internal/replica/app"
)

// Switch retires every container and forgets every version, so that nothing of one
// release meets the state of another. It must come before [Reader.Committed] for
// the first version of launcher's release. While the launcher has no image, reads
// are refused.
func (r *Reader) Switch(launcher app.Launcher) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.retireAll()
	for _, w := range r.waiters {
		w.turn <- nil
	}
	r.setNewest(nil)
	r.lockout.end()
	r.stats.Unfit, r.avoided = "", nil
	r.cfg.Launcher, r.waiters, r.schedule = launcher, nil, newSchedule()
	r.routing = launcher.Spec.RoutingDigest()
}
