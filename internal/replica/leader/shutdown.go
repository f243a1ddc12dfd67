package leader

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// ShutdownPatience is how long a stopping node waits for long writes, in all of its tries together. Whoever
// stops a node will kill it in the end, and that would cost every app there its stop_grace.
const ShutdownPatience = time.Minute

// votingPatience is how long a stopping node stays in its groups for the sake of apps on other nodes.
// It allows for one that starts and takes the longest stop twice, and is within the systemd unit's TimeoutStopSec.
const votingPatience = 7 * time.Minute

// Shutdown is a node's stop, as its leaders see it. It is safe for concurrent use.
type Shutdown struct {
	// Begin may be called any number of times.
	Begin func()
	// begun ends at Begin, and overdue ShutdownPatience later. A write that shows no sign of life is waited for until halfway,
	// which is the default request_timeout.
	begun, halfway, overdue context.Context
	voting                  context.Context
	begunAt                 atomic.Pointer[time.Time]
}

// NewShutdown returns one that has not begun.
func NewShutdown() *Shutdown {
	begun, begin := context.WithCancel(context.Background())
	overdue, expire := context.WithCancel(context.Background())
	halfway, passHalfway := context.WithCancel(context.Background())
	voting, stopVoting := context.WithCancel(context.Background())
	s := &Shutdown{begun: begun, halfway: halfway, overdue: overdue, voting: voting}
	s.Begin = sync.OnceFunc(func() {
		s.begunAt.Store(new(time.Now()))
		begin()
		time.AfterFunc(ShutdownPatience/2, passHalfway)
		time.AfterFunc(ShutdownPatience, expire)
		time.AfterFunc(votingPatience, stopVoting)
	})
	return s
}

// Begun reports whether the node is stopping.
func (s *Shutdown) Begun() bool { return s.begun.Err() != nil }

// Voting ends when the node can wait no longer for an app on another node to stop.
func (s *Shutdown) Voting() context.Context { return s.voting }

// AwaitCutStart precedes a stop for the sake of a node's shutdown. It waits for a start that has the only copy of its
// save in memory, for all the time that leaves enough to stop the app twice, with a start in between.
func (l *Leader) AwaitCutStart() {
	p := l.Primary()
	if p == nil {
		return
	}
	patience := votingPatience - 2*ShutdownPatience - 2*l.cfg.Store.Releases().Current.Spec.StopTime()
	if begunAt := l.cfg.Shutdown.begunAt.Load(); begunAt != nil {
		patience -= time.Since(*begunAt)
	}
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	p.AwaitCutStart(ctx)
}

// Leave is [Leader.StepDown] for a node that is stopping. It does not try again once the app has been stopped in
// vain, since the graces would add up.
func (l *Leader) Leave(ctx context.Context, why error) error {
	if l.finishedInShutdown.Load() {
		return errors.New("an earlier handover has failed, after the app had been stopped for it")
	}
	return l.stepDown(ctx, l.cfg.Shutdown.overdue, handover{why: why.Error()}, nil)
}

// untilStuck returns a context that ends after a period in which no entry has committed, unless the app is then stopping in order.
func (l *Leader) untilStuck(period time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(l.ctx)
	before := l.cfg.Group.Status().Commit
	go func() {
		for notify.Sleep(ctx, period) {
			commit := l.cfg.Group.Status().Commit
			if commit == before && !l.Finishing() {
				cancel(errors.New("an earlier move, deploy or sleep is getting nowhere"))
			}
			before = commit
		}
	}()
	return ctx, func() { cancel(nil) }
}
