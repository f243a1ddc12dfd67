package leader

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ShutdownPatience is how long a stopping node waits for long writes, in all of its tries together. Whoever
// stops a node will kill it in the end, and that would cost every app there its stop_grace.
const ShutdownPatience = time.Minute

// Shutdown is a node's stop, as its leaders see it. It is safe for concurrent use.
type Shutdown struct {
	// Begin may be called any number of times.
	Begin func()
	// begun ends at Begin, and overdue ShutdownPatience later.
	begun, overdue context.Context
}

// NewShutdown returns one that has not begun.
func NewShutdown() *Shutdown {
	begun, begin := context.WithCancel(context.Background())
	overdue, expire := context.WithCancel(context.Background())
	return &Shutdown{begun: begun, overdue: overdue, Begin: sync.OnceFunc(func() {
		begin()
		time.AfterFunc(ShutdownPatience, expire)
	})}
}

// Leave is [Leader.StepDown] for a node that is stopping. It does not try again once the app has been stopped in
// vain, since the graces would add up.
func (l *Leader) Leave(ctx context.Context, why error) error {
	if l.finishedInShutdown.Load() {
		return errors.New("an earlier handover has failed, after the app had been stopped for it")
	}
	return l.stepDown(ctx, l.cfg.Shutdown.overdue, why, nil)
}
