package jobs

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
)

const maxSpans = 8

// Span is a stretch of time, with both its ends.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Spans cover all of a job's times that have been claimed. They are in order, and apart.
//
// The latest claim alone would be as safe. But one run under a clock that was a year fast would then stop the job
// for a year. Here that run gets a span of its own, and the times before it stay free.
type Spans []Span

func (s Spans) covering(t time.Time) (Span, bool) {
	for _, span := range s {
		if !t.Before(span.From) && !t.After(span.To) {
			return span, true
		}
	}
	return Span{}, false
}

// with returns spans that also cover added. If they would be too many, it closes the narrowest gap.
func (s Spans) with(added Span, times spec.Times) Spans {
	all := append(slices.Clone(s), added)
	slices.SortFunc(all, func(a, b Span) int { return a.From.Compare(b.From) })
	joined := Spans{all[0]}
	for _, span := range all[1:] {
		switch last := &joined[len(joined)-1]; {
		case span.From.After(times.After(last.To)):
			joined = append(joined, span)
		case span.To.After(last.To):
			last.To = span.To
		}
	}
	if len(joined) <= maxSpans {
		return joined
	}
	gapBefore := func(i int) time.Duration { return joined[i].From.Sub(joined[i-1].To) }
	narrowest := 1
	for i := 2; i < len(joined); i++ {
		if gapBefore(i) < gapBefore(narrowest) {
			narrowest = i
		}
	}
	joined[narrowest-1].To = joined[narrowest].To
	return slices.Delete(joined, narrowest, narrowest+1)
}
