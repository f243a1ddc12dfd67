package check

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/driftwell/driftwell/test/load"
)

const (
	sampledStalls = 64
	// maxStallOperations bounds Porcupine's memory, which grows with its square.
	maxStallOperations = 20_000
	// secondOpinionTime is all that Porcupine gets once the run has failed anyway.
	// Refuting a history can take it exponential time.
	secondOpinionTime = 3 * time.Second
)

// A countOp is a booking that raised a stall's count to count, or a read that saw it.
type countOp struct {
	write bool
	count int64
}

// checkPerKey asks Porcupine whether the counts of the busiest stalls are linearizable.
func (c *checker) checkPerKey(ctx context.Context) error {
	if !c.promises(LinearizablePerKey) {
		return nil
	}
	deadline, _ := ctx.Deadline()
	failedAnyway := len(c.report.Violations) > 0
	if soon := time.Now().Add(secondOpinionTime); failedAnyway && soon.Before(deadline) {
		deadline = soon
	}
	histories := c.stallHistories()
	for _, id := range slices.Sorted(maps.Keys(histories)) {
		result, history := porcupine.Unknown, histories[id]
		if left := time.Until(deadline); left > 0 {
			result = porcupine.CheckOperationsTimeout(counterModel(c.byStall[id][0].Sequence-1, history), history, left)
		}
		switch {
		case result == porcupine.Illegal:
			c.fail(LinearizablePerKey, nil, "the %d operations on stall %d have no linearization", len(history), id)
		case result == porcupine.Unknown && !failedAnyway:
			return errors.New("the check did not finish: Porcupine ran out of time")
		}
	}
	return nil
}

func (c *checker) stallHistories() map[int64][]porcupine.Operation {
	ids := slices.Sorted(maps.Keys(c.byStall))
	slices.SortStableFunc(ids, func(a, b int64) int { return len(c.byStall[b]) - len(c.byStall[a]) })
	histories := map[int64][]porcupine.Operation{}
	for _, id := range ids {
		// A stall has several reads for each write.
		if len(histories) < sampledStalls && len(c.byStall[id]) < maxStallOperations/8 {
			for _, b := range c.byStall[id] {
				histories[id] = append(histories[id], c.bookingOperation(b))
			}
		}
	}
	c.successes(load.Read, func(a *load.Attempt) {
		for _, s := range a.Stalls {
			if n := len(histories[s.ID]); n > 0 && n < maxStallOperations {
				read := porcupine.Operation{Input: countOp{count: s.Count}, Call: int64(a.Sent), Return: int64(a.Done)}
				histories[s.ID] = append(histories[s.ID], read)
			}
		}
	})
	return histories
}

// bookingOperation leaves open whichever end of a write the record does not show.
func (c *checker) bookingOperation(b *load.Booking) porcupine.Operation {
	op := porcupine.Operation{Input: countOp{write: true, count: b.Sequence}, Return: math.MaxInt64}
	if q := c.request(b.Request); q != nil {
		op.Call = int64(q[0].Sent)
		if a := q.earliest((*load.Attempt).Succeeded); a != nil {
			op.Return = int64(a.Done)
		}
	}
	return op
}

// counterModel lets the count rise only once all the reads that saw it have had
// their turn. Every linearization does that anyway, since counts never repeat, and
// saying so spares Porcupine from trying each subset of the reads held up by a failover.
func counterModel(initial int64, history []porcupine.Operation) porcupine.Model {
	readers := map[int64]int{}
	for _, op := range history {
		if in := op.Input.(countOp); !in.write {
			readers[in.count]++
		}
	}
	type counter struct {
		count   int64
		readers int // still to come
	}
	return porcupine.Model{
		Init: func() any { return counter{initial, readers[initial]} },
		Step: func(state, input, _ any) (bool, any) {
			s, op := state.(counter), input.(countOp)
			if op.write {
				return op.count == s.count+1 && s.readers == 0, counter{op.count, readers[op.count]}
			}
			return op.count == s.count, counter{s.count, s.readers - 1}
		},
	}
}
