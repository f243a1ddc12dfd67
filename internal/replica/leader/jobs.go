package leader

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
)

// A move waits for so long for commands and scheduled jobs to end, and looks so often.
const jobPatience, jobPoll = time.Minute, 50 * time.Millisecond

// ErrRunsJob ends a move that has waited in vain.
var ErrRunsJob = errors.New("a command or a scheduled job is still running; " +
	"move again when it has ended, or with --force, which kills it")

// SparesJobs reports whether a handover to that node is one that can wait: a move or a drain, unless
// somebody has forced it.
func (l *Leader) SparesJobs(to id.Node) bool {
	plan := l.cfg.Store.Plan()
	return to != "" && !plan.Forced && !l.cfg.Shutdown.Begun()
}

// awaitJobs returns nil once p runs no command or scheduled job.
func (l *Leader) awaitJobs(patience context.Context, p *primary.Primary) error {
	for began := time.Now(); p.RunsJob(); {
		if !notify.Sleep(patience, jobPoll) {
			return drain.ErrGaveWay
		} else if time.Since(began) > jobPatience {
			l.waitedInVainAt.Store(new(time.Now()))
			return ErrRunsJob
		}
	}
	return nil
}

// mayPutOffJobs is false for a drain that has waited in vain already. It goes on waiting, and would starve other jobs.
func (l *Leader) mayPutOffJobs(to id.Node) bool {
	last := l.waitedInVainAt.Load()
	return l.cfg.Store.Plan().Primary == to || last == nil || time.Since(*last) > jobPatience
}
