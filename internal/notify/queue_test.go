package notify

import (
	"errors"
	"testing"
)

func TestAQueueKeepsItsOrderOrFailsForGood(t *testing.T) {
	q := NewQueue[int](10)
	for round := range 3 {
		q.Put(round, 5)
		q.Put(-round, 5)
		for _, want := range []int{round, -round} {
			if got, err := q.Take(t.Context()); got != want || err != nil {
				t.Fatalf("got %d, %v; want %d", got, err, want)
			}
		}
	}
	q.Put(1, 10)
	q.Put(2, 1)
	q.Put(3, 0)
	if got, err := q.Take(t.Context()); !errors.Is(err, ErrOverflow) {
		t.Errorf("got %d, %v after an overflow", got, err)
	}
}
