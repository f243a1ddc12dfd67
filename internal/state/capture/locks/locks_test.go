package locks

import (
	"slices"
	"testing"
)

// Table and Watch are compared with the kernel in package capture.

func TestHistoryIsBoundedAndNeverUnderstates(t *testing.T) {
	var sum History
	for i := range uint64(2 * maxHistory) {
		sum.Merge(History{ranges: []Lock{{Inode: 3, Start: 2 * i, End: 2 * i, Write: true}}})
		report, err := ParseReport(Report{Taken: sum}.Encode())
		if err != nil || len(sum.ranges) > maxHistory {
			t.Fatalf("%d ranges: %v", len(sum.ranges), err)
		}
		for earlier := range i + 1 {
			if !report.Taken.Overlaps(Lock{Inode: 3, Start: 2 * earlier, End: 2 * earlier}) {
				t.Fatalf("lock %d of %d is lost", earlier, i)
			}
		}
		if i < maxHistory && report.Taken.Overlaps(Lock{Inode: 3, Start: 1, End: 1}) {
			t.Fatal("a short history is not exact")
		}
	}
}

func FuzzParseReport(f *testing.F) {
	f.Add(Report{
		Held:  []Lock{{Inode: 3, Start: 1 << 30, End: 1<<30 + 509}, {Inode: 4, End: EndOfFile, Flock: true}},
		Taken: History{ranges: []Lock{{Inode: 5, Start: 120, End: 120, Write: true}}},
	}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		report, err := ParseReport(b)
		if err != nil {
			return
		}
		again, err := ParseReport(report.Encode())
		if err != nil || !slices.Equal(again.Held, report.Held) {
			t.Fatalf("%+v came back as %+v, %v", report, again, err)
		}
		for _, l := range report.Taken.ranges {
			if !again.Taken.Overlaps(l) {
				t.Fatalf("%+v was lost", l)
			}
		}
	})
}
