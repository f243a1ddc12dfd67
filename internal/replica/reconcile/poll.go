package reconcile

import (
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
)

// A look at a group costs more with each node of the cluster, and after the loss of a site hundreds of groups
// wait for a minute or more. So above quickPollNodes, a quiet group is looked at less often the longer it has waited.
const quickPollNodes, longestPoll = 12, 2 * time.Second

// nextPoll returns the pause before the next look at a group that has had no step to take for so long.
func (r *Reconciler) nextPoll(waited time.Duration) time.Duration {
	usual := asleepPoll
	if r.cfg.Awake() {
		usual = awakePoll
	}
	if r.surveyor.pace.busy || r.cfg.Store.Plan() != (mover.Plan{}) {
		return usual
	}
	return stretchPoll(usual, waited, len(r.cfg.Catalog.Nodes()))
}

// stretchPoll makes nothing later than by a quarter of the time that it has been waited for, or by the usual pause.
func stretchPoll(usual, waited time.Duration, nodes int) time.Duration {
	return max(usual, min(waited/4, usual*time.Duration(nodes)/quickPollNodes, longestPoll))
}
