package fair

// quantumBytes is what a flow may send in each turn, or save up for a larger item.
const quantumBytes = 16 << 10

// Queue hands out each flow's items in order, and gives the flows that have any
// equal shares of bytes (deficit round robin). Taking turns by items would let
// one flow of large items starve a flow of many small ones.
//
// The zero Queue is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	flows map[string]*flow[T] // none is empty
	turns []*flow[T]          // the same flows, the next to go first
	bytes int
}

type flow[T any] struct {
	name          string
	items         []sized[T]
	bytes, credit int
}

type sized[T any] struct {
	item  T
	bytes int
}

// Bytes returns the size of all items.
func (q *Queue[T]) Bytes() int { return q.bytes }

// BytesOf returns the size of one flow's items.
func (q *Queue[T]) BytesOf(name string) int {
	if f := q.flows[name]; f != nil {
		return f.bytes
	}
	return 0
}

// Push adds an item to the end of a flow.
func (q *Queue[T]) Push(name string, item T, bytes int) {
	f := q.flows[name]
	if f == nil {
		if q.flows == nil {
			q.flows = map[string]*flow[T]{}
		}
		f = &flow[T]{name: name, credit: quantumBytes}
		q.flows[name], q.turns = f, append(q.turns, f)
	}
	f.items = append(f.items, sized[T]{item, bytes})
	f.bytes += bytes
	q.bytes += bytes
}

// Pop returns the next item, or false if there is none.
func (q *Queue[T]) Pop() (item T, ok bool) {
	for len(q.turns) > 0 {
		f := q.turns[0]
		if next := f.items[0].bytes; next <= f.credit || len(q.turns) == 1 {
			f.credit = max(f.credit-next, 0)
			if item = q.shift(f); len(f.items) == 0 {
				q.turns = q.turns[1:]
			}
			return item, true
		}
		f.credit += quantumBytes
		q.turns = append(q.turns[1:], f)
	}
	return item, false
}

// DropWhile drops items from the front of each flow for as long as they are
// unwanted, and returns how many.
func (q *Queue[T]) DropWhile(unwanted func(T) bool) (dropped int) {
	var kept []*flow[T]
	for _, f := range q.turns {
		for ; len(f.items) > 0 && unwanted(f.items[0].item); dropped++ {
			q.shift(f)
		}
		if len(f.items) > 0 {
			kept = append(kept, f)
		}
	}
	q.turns = kept
	return dropped
}

// shift leaves it to the caller to take an emptied flow out of q.turns.
func (q *Queue[T]) shift(f *flow[T]) T {
	first := f.items[0]
	f.items[0] = sized[T]{}
	f.items = f.items[1:]
	f.bytes -= first.bytes
	q.bytes -= first.bytes
	if len(f.items) == 0 {
		delete(q.flows, f.name)
	}
	return first.item
}
