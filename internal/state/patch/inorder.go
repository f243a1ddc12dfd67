package patch

import (
	"sync"
	"sync/atomic"
)

// A task is run once, by whichever goroutine gets to it first.
type task[T any] struct {
	produce           func() (T, error)
	claimed, finished atomic.Bool
	running           sync.WaitGroup
	value             T
	err               error
}

func (t *task[T]) run() {
	if !t.claimed.Swap(true) {
		defer t.running.Done()
		t.value, t.err = t.produce()
		t.finished.Store(true)
	}
}

// inOrder produces count results, a few at a time, and consumes them in order. On a busy node a new goroutine may wait
// long for its turn, so the caller never waits while there is a result that nobody has begun.
func inOrder[T any](count, workers int, produce func(int) (T, error), consume func(int, T) error) error {
	var ahead []*task[T]
	defer func() {
		for _, t := range ahead {
			if t.claimed.Swap(true) {
				t.running.Wait()
			}
		}
	}()
	for i := range count {
		for n := i + len(ahead); n < min(count, i+workers); n++ {
			t := &task[T]{produce: func() (T, error) { return produce(n) }}
			t.running.Add(1)
			if ahead = append(ahead, t); n > i {
				go t.run()
			}
		}
		next := ahead[0]
		for n := 0; n < len(ahead) && !next.finished.Load(); n++ {
			ahead[n].run()
		}
		next.running.Wait()
		if next.err != nil {
			return next.err
		}
		ahead[0], ahead = nil, ahead[1:]
		if err := consume(i, next.value); err != nil {
			return err
		}
	}
	return nil
}
