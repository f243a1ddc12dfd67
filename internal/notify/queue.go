package notify

import (
	"context"
	"errors"
	"sync"
)

// ErrOverflow reports that the reader of a [Queue] has fallen too far behind.
var ErrOverflow = errors.New("too much is waiting")

// Queue passes items, in order, from writers that must not wait to one reader. If it overflows it drops
// them all and takes no more, so that the reader never misses one without knowing.
type Queue[T any] struct {
	news chan struct{}

	mu    sync.Mutex
	items []sized[T]
	room  int // negative once it has overflowed
}

type sized[T any] struct {
	item T
	size int
}

// NewQueue returns a queue that holds items whose sizes add up to at most capacity.
func NewQueue[T any](capacity int) *Queue[T] {
	return &Queue[T]{news: make(chan struct{}, 1), room: capacity}
}

// Put adds an item. It never blocks.
func (q *Queue[T]) Put(item T, size int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.room = max(q.room-size, -1)
	if q.room < 0 {
		q.items = nil
	} else {
		q.items = append(q.items, sized[T]{item, size})
	}
	Wake(q.news)
}

// Take waits for the next item. It fails with [ErrOverflow], or with the context's cause.
func (q *Queue[T]) Take(ctx context.Context) (none T, _ error) {
	for ctx.Err() == nil {
		if item, found, err := q.poll(); found || err != nil {
			return item, err
		}
		Await(ctx, q.news)
	}
	return none, context.Cause(ctx)
}

func (q *Queue[T]) poll() (item T, found bool, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.room < 0 {
		return item, false, ErrOverflow
	}
	if len(q.items) == 0 {
		return item, false, nil
	}
	first := q.items[0]
	q.items[0] = sized[T]{}
	q.items, q.room = q.items[1:], q.room+first.size
	return first.item, true, nil
}
