package schedule

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
)

// maxTurn is how long one service's start and job may keep others asleep. Longer ones go on beside them.
const maxTurn = 5 * time.Second

// Turns has a node wake only a few services at a time, however many name the same minute. Tenants take turns.
type Turns struct {
	slots *fair.PrioritySemaphore

	mu      sync.Mutex
	waiting map[id.Tenant]int64
}

// NewTurns returns Turns for so many services at once.
func NewTurns(atOnce int) *Turns {
	return &Turns{slots: fair.NewPrioritySemaphore(atOnce), waiting: map[id.Tenant]int64{}}
}

func (t *Turns) take(ctx context.Context, tenant id.Tenant) (leave func()) {
	place := t.count(tenant, 1)
	defer t.count(tenant, -1)
	release := sync.OnceFunc(t.slots.Enter(ctx, func() int64 { return -place }))
	overdue := time.AfterFunc(maxTurn, release)
	return func() {
		overdue.Stop()
		release()
	}
}

func (t *Turns) count(tenant id.Tenant, change int64) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting[tenant] += change
	if t.waiting[tenant] == 0 {
		delete(t.waiting, tenant)
	}
	return t.waiting[tenant]
}
