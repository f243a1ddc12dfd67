package bootclock

import (
	"testing"
	"time"
)

func TestOnlyAJumpAheadOfTheWallClockIsAGap(t *testing.T) {
	boot, offset, delay := time.Hour, time.Duration(0), time.Duration(0)
	g := NewGaps(func() time.Duration { return boot }, func() time.Time {
		boot, delay = boot+delay, 0
		return time.Unix(1e9, 0).Add(boot + offset)
	})
	expect := func(after string, missed time.Duration) {
		t.Helper()
		if m := g.Missed(); m != missed {
			t.Errorf("after %s: missed %v, want %v", after, m, missed)
		}
	}
	delay = time.Hour
	expect("a pause between the readings", 0)
	offset -= time.Minute
	expect("a step back", 0)
	offset += time.Second
	expect("a jump ahead", time.Second)
	boot += time.Hour
	offset += tolerance
	expect("a small jump", time.Second)
	offset += tolerance
	expect("another", time.Second+2*tolerance)
}
