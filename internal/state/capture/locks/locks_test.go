package locks

import (
	"errors"
	"slices"
	"syscall"
	"testing"
)

// The table's rules are compared with the kernel's in package capture.

func TestHistoryNeverUnderstates(t *testing.T) {
	var table Table
	for i := range uint64(2 * maxHistory) {
		if _, err := table.Acquire(Holding{Lock: Lock{Inode: 3, Start: 2 * i, End: 2 * i, Write: true}}); err != nil {
			t.Fatal(err)
		}
		report, err := ParseReport(table.Report().Encode())
		if err != nil || !report.Taken.Overlaps(Lock{Inode: 3, Start: 2 * i, End: 2 * i}) || report.Taken.Overlaps(Lock{Inode: 4}) {
			t.Fatalf("report %d: %+v, %v", i, report.Taken, err)
		}
	}
	var sum History
	for _, l := range table.Held() {
		sum.Merge(History{ranges: []Lock{l}})
	}
	for _, l := range table.Held() {
		if !sum.Overlaps(l) || len(sum.ranges) > maxHistory {
			t.Fatalf("a history of %d ranges lacks %+v", len(sum.ranges), l)
		}
	}
}

func TestTableIsBounded(t *testing.T) {
	var table Table
	var err error
	for inode := uint64(0); err == nil && inode <= maxLocks; inode++ {
		_, err = table.Acquire(Holding{Lock: Lock{Inode: inode}})
	}
	if !errors.Is(err, syscall.ENOLCK) {
		t.Fatalf("got %v, want ENOLCK", err)
	}
	if _, err := ParseReport(table.Report().Encode()); err != nil {
		t.Fatal(err)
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
