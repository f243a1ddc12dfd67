package wal

import (
	"slices"
	"sort"

	"github.com/driftwell/driftwell/internal/id"
)

// table says where a log's entries are, in 16 bytes of memory for each. Entries
// are numbered from zero here; the Log knows their indexes.
type table struct {
	slots   []slot
	terms   []termRun
	dropped int   // entries cut from the front, which termRun.from still counts
	origin  int64 // the running total before the first slot
}

type slot struct {
	at    position
	total int64 // running total of record sizes, through this one
}

type termRun struct {
	from int
	term id.Term
}

func (t *table) len() int { return len(t.slots) }

func (t *table) totalBefore(i int) int64 {
	if i == 0 {
		return t.origin
	}
	return t.slots[i-1].total
}

// bytes returns the size of the records in [from, to).
func (t *table) bytes(from, to int) int64 { return t.totalBefore(to) - t.totalBefore(from) }

// runsThrough counts the runs that begin at or before entry i.
func (t *table) runsThrough(i int) int {
	return sort.Search(len(t.terms), func(run int) bool { return t.terms[run].from > t.dropped+i })
}

func (t *table) term(i int) id.Term { return t.terms[t.runsThrough(i)-1].term }

// lastRun returns the term of the last entry, and the first entry that has it. The table must not be empty.
func (t *table) lastRun() (from int, _ id.Term) {
	run := t.terms[t.runsThrough(t.len()-1)-1]
	return max(run.from-t.dropped, 0), run.term
}

func (t *table) push(at position, size int64, term id.Term) {
	if len(t.terms) == 0 || t.terms[len(t.terms)-1].term != term {
		t.terms = append(t.terms, termRun{t.dropped + t.len(), term})
	}
	t.slots = append(t.slots, slot{at, t.totalBefore(t.len()) + size})
}

// keep drops all but the first n entries.
func (t *table) keep(n int) {
	t.terms = t.terms[:t.runsThrough(n-1)]
	t.slots = t.slots[:n]
}

// drop removes the first n entries.
func (t *table) drop(n int) {
	t.origin = t.totalBefore(n)
	t.terms = t.terms[max(t.runsThrough(n)-1, 0):]
	t.slots = t.slots[n:]
	t.dropped += n
	if n > t.len() { // free the array now: the log may never grow again
		t.slots = slices.Clone(t.slots)
	}
}
