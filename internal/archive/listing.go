package archive

// Not every store lists its keys in order, and one that does not may skip any key when asked to start after a name.
// So this file puts listings in order itself. See journal/stores.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// These bound what a store can make a node hold. A listed name counts as its length and bytesPerName.
const (
	maxListingBytes, bytesPerName = 16 << 20, 32
	listingTimeout                = 10 * time.Minute
	// maxHeld is for the segments and snapshots that one plan or survey keeps from all its listings.
	maxHeld = 1 << 19
	// maxSegments is what a timeline gets in four years.
	maxSegments, mostBytesPerSegment = 1 << 26, 160
)

// segmentsPerPage is also how many must come in order before a store is trusted to go on so. That takes several of
// its responses, so a store that only sorts each response does not pass.
const segmentsPerPage = 3900

var (
	errTooMany  = errors.New("the store lists more objects than an archive may have")
	errDisorder = errors.New("the store has listed thousands of names in order, and then one out of order")
)

// visit shows a directory's contents, in the store's order, until see returns false. The store may be a tenant's,
// which can say anything, so the listing is bounded in its length and its time.
func (a Archive) visit(ctx context.Context, dir string, see func(backup.Listed) bool) error {
	maxBytes := int64(maxListingBytes)
	if dir == servicesDir { // It has every instance of a cluster.
		maxBytes *= 4
	}
	return a.visitAfter(ctx, dir, "", maxBytes, see)
}

func (a Archive) visitAfter(
	ctx context.Context, dir, after string, maxBytes int64, see func(backup.Listed) bool,
) error {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	return a.visitForLong(ctx, dir, after, maxBytes, see)
}

// visitForLong leaves it to the caller to bound the time.
func (a Archive) visitForLong(
	ctx context.Context, dir, after string, maxBytes int64, see func(backup.Listed) bool,
) error {
	ctx, cancel := notify.WithStallTimeout(ctx, stallTimeout)
	defer cancel()
	advance := notify.Progress(ctx)
	for listed, err := range a.Store.List(ctx, a.path(dir), after) {
		if err != nil {
			return err
		}
		maxBytes -= int64(len(listed.Name) + bytesPerName)
		if maxBytes < 0 {
			return fmt.Errorf("%s/%s: %w", a.Store, a.path(dir), errTooMany)
		}
		advance()
		if !see(listed) {
			break
		}
	}
	return nil
}

// list returns what parse makes of a directory's contents, in the order of their names. It leaves out any name that
// no archiver wrote.
func list[T any](ctx context.Context, a Archive, dir string, parse func(backup.Listed) (T, bool)) ([]T, error) {
	byName := map[string]T{}
	var names []string
	err := a.visit(ctx, dir, func(listed backup.Listed) bool {
		if item, ok := parse(listed); ok {
			byName[listed.Name], names = item, append(names, listed.Name)
		}
		return true
	})
	slices.Sort(names)
	var all []T
	for _, name := range slices.Compact(names) {
		all = append(all, byName[name])
	}
	return all, err
}

// eachPage shows all the segments that begin at or before an entry, newest first, some thousands at a time, until use
// returns false or an error.
func (t Timeline) eachPage(ctx context.Context, through id.Index, use func([]Segment) (bool, error)) error {
	p := pager{Timeline: t, through: through, hasMore: true}
	for range maxSegments / segmentsPerPage {
		page, err := p.next(ctx)
		if err != nil {
			return err
		}
		goesOn, err := use(page)
		if err != nil || !goesOn || !p.hasMore {
			return err
		}
	}
	return errTooMany
}

// checkEnd fails if the store lists a later segment where a pager that has come to trust its order would not look.
// Only a whole listing can show that.
func (t Timeline) checkEnd(ctx context.Context, last id.Index) error {
	const timeout = 6 * time.Hour
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	dir, earlier, isHidden := t.object("segments"), 0, false
	err := t.visitForLong(ctx, dir, "", maxSegments*mostBytesPerSegment, func(l backup.Listed) bool {
		s, ok := parseSegment(l)
		if ok && s.Last <= last {
			earlier++
		}
		isHidden = ok && s.Last > last && earlier >= segmentsPerPage
		return !isHidden
	})
	if isHidden {
		return fmt.Errorf("%s/%s: %w", t.Store, t.path(dir), errDisorder)
	}
	return err
}

// pager lists a timeline's segments, of which there may be millions. A page never ends between two segments that
// begin at the same entry.
type pager struct {
	Timeline
	// through is the entry at or before which the segments of the next page begin.
	through id.Index
	hasMore bool
	// isOrdered is set once the store has listed a whole page in order.
	isOrdered bool
}

func (p *pager) next(ctx context.Context) ([]Segment, error) {
	if p.isOrdered {
		return p.resume(ctx)
	}
	return p.scan(ctx)
}

// scan lists from the beginning, and keeps the newest segments that are wanted. It stops early only if a whole page
// comes in order.
func (p *pager) scan(ctx context.Context) ([]Segment, error) {
	var page []Segment
	// Only the segments that begin after floor are kept, if hasFloor is set.
	var floor id.Index
	hasFloor, isInOrder, seen, previous := false, true, 0, endOfLog
	see := func(l backup.Listed) bool {
		s, ok := parseSegment(l)
		if !ok {
			return true
		}
		isInOrder = isInOrder && s.First <= previous
		if isInOrder && seen >= segmentsPerPage && s.First < previous {
			p.isOrdered, floor, hasFloor = true, s.First, true
			return false
		}
		seen, previous = seen+1, s.First
		if isWanted := s.First <= p.through && (!hasFloor || s.First > floor); isWanted {
			page = append(page, s)
		}
		if len(page) > maxHeld {
			slices.SortFunc(page, newestFirst)
			floor, hasFloor = page[maxHeld*3/4].First, true
			page = slices.DeleteFunc(page, func(s Segment) bool { return s.First <= floor })
		}
		return !hasFloor || len(page) > 0
	}
	if err := p.visitAfter(ctx, p.object("segments"), "", maxSegments*mostBytesPerSegment, see); err != nil {
		return nil, err
	}
	if hasFloor && len(page) == 0 && !p.isOrdered { // That many begin at one entry.
		return nil, errTooMany
	}
	p.through, p.hasMore = min(p.through, floor), hasFloor
	slices.SortFunc(page, newestFirst)
	return page, nil
}

// resume has a store that keeps the order skip the segments which are too new.
func (p *pager) resume(ctx context.Context) ([]Segment, error) {
	var page []Segment
	isInOrder, previous := true, endOfLog
	p.hasMore = false
	see := func(l backup.Listed) bool {
		s, ok := parseSegment(l)
		switch {
		case !ok || s.First > p.through:
		case s.First > previous:
			isInOrder = false
		case len(page) >= segmentsPerPage && s.First < previous:
			p.through, p.hasMore = s.First, true
		default:
			page, previous = append(page, s), s.First
		}
		return isInOrder && !p.hasMore
	}
	dir := p.object("segments")
	if err := p.visitAfter(ctx, dir, fmt.Sprintf("%016x", ^uint64(p.through)), maxListingBytes, see); err != nil {
		return nil, err
	} else if !isInOrder {
		return nil, fmt.Errorf("%s/%s: %w", p.Store, p.path(dir), errDisorder)
	}
	slices.SortFunc(page, newestFirst)
	return page, nil
}

func newestFirst(a, b Segment) int {
	return cmp.Or(cmp.Compare(b.First, a.First), cmp.Compare(a.Last, b.Last), cmp.Compare(a.From, b.From))
}
