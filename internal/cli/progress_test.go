package cli

import (
	"testing"
	"time"
)

func TestProgressGivesTheRecentRateAndTheTimeLeft(t *testing.T) {
	const mib = 1 << 20
	var s speed
	var got string
	now := reading{at: time.Now()}
	for _, stretch := range []struct {
		seconds, mibPerSecond int64
		want                  string
	}{
		{1, 10, " 10MiB of 1000MiB"},
		{9, 10, " 100MiB of 1000MiB, 10MiB/s, 1m30s left"},
		{15, 50, " 850MiB of 1000MiB, 50MiB/s, 3s left"},
		{15, 0, " 850MiB of 1000MiB"},
	} {
		for range stretch.seconds {
			now = reading{now.at.Add(time.Second), now.done + stretch.mibPerSecond*mib}
			got = s.describe(now, 1000*mib)
		}
		if got != stretch.want {
			t.Errorf("got %q, want %q", got, stretch.want)
		}
	}
}
