package archive

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// lister lists its names as they are. Asked to start after one, it skips to the first that is greater.
type lister struct {
	backup.Store
	names  []string
	listed int
}

func (l *lister) String() string { return "the store" }

func (l *lister) List(_ context.Context, _, after string) iter.Seq2[backup.Listed, error] {
	return func(yield func(backup.Listed, error) bool) {
		first := slices.IndexFunc(l.names, func(name string) bool { return name > after })
		for i := first; i >= 0 && i < len(l.names) && yield(backup.Listed{Name: l.names[i]}, nil); i++ {
			l.listed++
		}
	}
}

// segmentNames has two segments for each entry from the first, in the order of their names.
func segmentNames(entries id.Index) (names []string) {
	for first := entries; first > 0; first-- {
		names = append(names, Segment{First: first, Last: first}.name(), Segment{First: first, Last: first, Cost: 1}.name())
	}
	return names
}

func expectAllThrough(t *testing.T, store *lister, through id.Index) {
	t.Helper()
	left := 2 * through
	testkit.Check(t, Timeline{Archive: Archive{Store: store}}.visitSegments(t.Context(), through, func(s Segment) bool {
		if want := (left + 1) / 2; s.First != want {
			t.Fatalf("a segment from %d came in place of one from %d", s.First, want)
		}
		left--
		return true
	}))
	if left != 0 {
		t.Errorf("%d segments through %d were left out", left, through)
	}
}

func TestSegmentsComeInOrderFromAnyStore(t *testing.T) {
	const entries = 2 * segmentsPerPage
	rng := testkit.NewRand(t)
	shuffle := func(names []string) {
		rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	for name, reorder := range map[string]func([]string){
		"in order": func([]string) {},
		"reversed": slices.Reverse[[]string],
		"shuffled": shuffle,
		"each response in order": func(names []string) {
			shuffle(names)
			for page := range slices.Chunk(names, 1000) {
				slices.SortFunc(page, strings.Compare)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := &lister{names: segmentNames(entries)}
			reorder(store.names)
			for _, through := range []id.Index{0, 1, 100, entries - segmentsPerPage/2, entries} {
				expectAllThrough(t, store, through)
			}
		})
	}
}

func TestMoreSegmentsThanANodeMayHoldComeInOrder(t *testing.T) {
	const entries = maxHeld/2 + 1
	store := &lister{names: segmentNames(entries)}
	slices.Reverse(store.names)
	expectAllThrough(t, store, entries)
}

func TestAnOrderedStoreIsNotListedWhole(t *testing.T) {
	store := &lister{names: segmentNames(10 * segmentsPerPage)}
	expectAllThrough(t, store, 10)
	if store.listed > 2*segmentsPerPage {
		t.Errorf("%d names were listed", store.listed)
	}
}

func TestAStoreThatGivesUpItsOrderLateIsRefused(t *testing.T) {
	store := &lister{names: segmentNames(segmentsPerPage)}
	slices.Reverse(store.names[len(store.names)-10:])
	_, err := Timeline{Archive: Archive{Store: store}}.segments(t.Context(), 0, endOfLog)
	if !errors.Is(err, errDisorder) {
		t.Errorf("got %v", err)
	}
}

// A store that joins two ordered shards can list a timeline's end last, where a search for that end never comes.
func TestAStoreThatListsTheNewestSegmentsLastGivesNoOldState(t *testing.T) {
	const entries, hidden = segmentsPerPage, 5
	names := segmentNames(entries)
	store := &lister{names: slices.Concat(names[2*hidden:], names[:2*hidden])}
	plan := Plan{Timeline: Timeline{Archive: Archive{Store: store}}, EndsAt: entries - hidden}
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	err := plan.Rebuild(t.Context(), v, func(int) {})
	if !errors.Is(err, errDisorder) {
		t.Errorf("got %v", err)
	}
	store.names = names // In order, they have only been stored since the plan was made.
	testkit.Check(t, plan.Rebuild(t.Context(), v, func(int) {}), v.Close())
}
