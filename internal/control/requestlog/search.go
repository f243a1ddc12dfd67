package requestlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"
)

// MaxPage bounds the entries that one search returns.
const MaxPage = 2000

// Search selects entries.
type Search struct {
	// Instance, if set, is NAME/KEY.
	Instance string `json:"instance,omitempty"`
	// Kinds is empty for all.
	Kinds []Kind   `json:"kinds,omitempty"`
	After Position `json:"after,omitempty"`
	// Last, if set, asks for only so many of the newest. Otherwise the oldest come first, a page at a time.
	Last int `json:"last,omitempty"`
}

func (s Search) selects(e *Entry) bool {
	return cmp.Or(s.Instance, e.Service) == e.Service && (len(s.Kinds) == 0 || slices.Contains(s.Kinds, e.Kind))
}

// Page is a search's result, oldest first.
type Page struct {
	Entries []Entry `json:"entries"`
	// Next is the After of the search that goes on from this one, and HasMore says that it would find something now.
	Next    Position `json:"next"`
	HasMore bool     `json:"has_more,omitempty"`
}

// Search returns a service's entries. It waits for the disk only if it needs what is there.
func (l *Log) Search(ctx context.Context, owner Owner, s Search) (Page, error) {
	var found []line
	limit, newestFirst := MaxPage+1, s.Last > 0
	if newestFirst {
		limit = min(s.Last, MaxPage)
	}
	end, err := l.visit(ctx, shelf{owner, entries}, s.After, newestFirst, func(one line) bool {
		if s.selects(one.Entry) {
			found = append(found, one)
		}
		return len(found) < limit
	})
	page := Page{Entries: []Entry{}, Next: max(end, s.After), HasMore: len(found) > MaxPage}
	if newestFirst {
		slices.Reverse(found)
	} else if page.HasMore {
		found = found[:MaxPage]
		page.Next = found[MaxPage-1].At
	}
	for _, one := range found {
		page.Entries = append(page.Entries, *one.Entry)
	}
	return page, err
}

// SortByTime orders the entries of several gateways by when their requests arrived.
func SortByTime(list []Entry) {
	slices.SortStableFunc(list, func(a, b Entry) int { return a.Time.Compare(b.Time) })
}

// Periods returns a service's counts from the period that a time falls in, up to this moment.
func (l *Log) Periods(ctx context.Context, owner Owner, since time.Time) ([]Period, error) {
	var parts []Period
	_, err := l.visit(ctx, shelf{owner, periods}, PositionAt(since.Truncate(PeriodLength)), false, func(one line) bool {
		parts = append(parts, *one.Period)
		return true
	})
	return Sum(parts), err
}

// Sum adds up the periods of each start, and returns them in order.
func Sum(parts []Period) []Period {
	sums := map[int64]Period{}
	for _, part := range parts {
		sum := sums[part.Start.Unix()]
		sum.Start = part.Start
		sum.Add(part)
		sums[part.Start.Unix()] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b Period) int { return a.Start.Compare(b.Start) })
}

// visit calls see once for each of a shelf's lines after a position, until that returns false.
// It returns the position up to which there are no others.
func (l *Log) visit(
	ctx context.Context, at shelf, after Position, newestFirst bool, see func(line) bool,
) (Position, error) {
	// Memory is read first, since a line leaves it only once it is in a file.
	unsaved, end := l.inMemory(at)
	savedUpTo := end
	if len(unsaved) > 0 {
		savedUpTo = unsaved[0].At - 1
	}
	list := l.files.of(at)
	for step := range len(list) + 1 {
		if newestFirst {
			step = len(list) - step
		}
		lines, upTo := unsaved, end
		if step < len(list) {
			upTo = savedUpTo
			if step+1 < len(list) { // What failed to be written whole was written again, to the next file.
				upTo = min(upTo, list[step+1].first-1)
			}
			if min(list[step].last, upTo) <= after {
				continue
			}
			var err error
			lines, err = l.readInTurn(ctx, at, list[step])
			if err != nil {
				return end, err
			}
		}
		if newestFirst {
			slices.Reverse(lines)
		}
		for _, one := range lines {
			if after < one.At && one.At <= upTo && !see(one) {
				return end, nil
			}
		}
	}
	return end, nil
}

// inMemory returns a copy of the lines that may be in no file yet, and a position that all later lines will be after.
func (l *Log) inMemory(at shelf) (lines []line, end Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.services[at.owner]; s != nil {
		lines = slices.Clone(s.unsaved[at.of])
		if at.of == periods && s.counting.Period != nil {
			sofar := Period{Start: s.counting.Period.Start}
			sofar.Add(*s.counting.Period)
			lines = append(lines, line{At: s.counting.At, Period: &sofar})
		}
	}
	return lines, l.next(time.Now())
}

// readInTurn lets searches take one processor at most, and one thread if the disk hangs.
func (l *Log) readInTurn(ctx context.Context, at shelf, one file) ([]line, error) {
	if err := l.reading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.reading.Release(1)
	return l.files.read(at, one)
}
