package follow

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func FuzzSplitMark(f *testing.F) {
	f.Add(joinMark([]byte("log"), notes{entry.Moment{Quiet: true, Locks: []byte("locks")}, []byte("plan"), []byte("placement")}))
	f.Fuzz(func(t *testing.T, stored []byte) {
		logMark, n, err := splitMark(stored)
		if err != nil {
			return
		}
		if again, _, err := splitMark(joinMark(logMark, n)); err != nil || !bytes.Equal(again, logMark) {
			t.Errorf("the mark does not survive a round trip: %v", err)
		}
	})
}

// Whatever the log holds, a follower stays at the version of its volume, or says that it cannot go on.
func FuzzApplyEntries(f *testing.F) {
	f.Add(entry.Entry{Kind: entry.Plan, Payload: []byte("{}")}.Encode(), entry.Entry{Kind: entry.Part, Payload: []byte{1, 2, 3}}.Encode())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		v, err := volume.Create(crashdisk.New(1), "v", volume.Options{})
		if err == nil {
			err = Found(v, []byte{0})
		}
		if err != nil {
			t.Fatal(err)
		}
		follower, err := New(v)
		if err != nil {
			t.Fatal(err)
		}
		for i, data := range [][]byte{first, second} {
			if _, err := follower.Apply(1, data, []byte{byte(i + 1)}); err != nil {
				return
			}
			if version, _, _ := v.Committed(); version != follower.Version() {
				t.Fatalf("the follower is at version %d, and its volume at %d", follower.Version(), version)
			}
		}
	})
}
