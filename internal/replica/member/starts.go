package member

import (
	"context"
	"sync"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/threads"
)

// mostInstanceStarts is about where more starts at once only wait for the kernel's one lock on all mounts.
const mostInstanceStarts = 4

// instanceStarts rations the containers that each service's instances start at once. Its turns do not lapse as the
// node's do, so a burst cannot grow as it slows down. A start that hangs holds up no other service.
type instanceStarts struct{ byService sync.Map }

// enter returns at once for a service that is not an instance.
func (s *instanceStarts) enter(ctx context.Context, name string, busyness func() int64) (leave func()) {
	if !id.IsInstance(name) {
		return func() {}
	}
	places := min(max(2, threads.Most()), mostInstanceStarts)
	turns, _ := s.byService.LoadOrStore(id.ParentOf(name), fair.NewPrioritySemaphore(places))
	return turns.(*fair.PrioritySemaphore).Enter(ctx, busyness)
}
