package driver

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

// A deposed primary replays the committed parts of a cut just as its successor
// replaces the parts that were not.
func TestReplayIsNotUpsetByAChangingTail(t *testing.T) {
	logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	log := logs.Log("service")
	put := func(index id.Index, term id.Term) error {
		return log.Append([]wal.Entry{{Index: index, Term: term, Data: make([]byte, 1<<20)}})
	}
	for index := range id.Index(6) {
		if err := put(index+1, 1); err != nil {
			t.Fatal(err)
		}
	}
	var visited []id.Index
	err = Replay(log, group.Position{Index: 1, Term: 1}.Mark(), 3, func(e Entry) error {
		visited = append(visited, e.Index)
		return put(4, 2)
	})
	if err != nil || !slices.Equal(visited, []id.Index{2, 3}) {
		t.Errorf("visited %v: %v", visited, err)
	}
}
