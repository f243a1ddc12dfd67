package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheLastLinesOfAFloodAreKept(t *testing.T) {
	for _, exits := range []bool{true, false} {
		testkit.Bubble(t, func(t *testing.T) {
			var output Output
			w, flush := MaskedLines(output.From("job"), map[string]string{"KEY": "swordfish"})
			for i := range 30_000 {
				_, _ = fmt.Fprintln(w, i)
			}
			if _, _ = fmt.Fprintln(w, "swordfish was refused"); exits {
				flush()
			} else {
				time.Sleep(2 * time.Second)
			}
			if got := output.Tail(2); !slices.Equal(got, []string{"29999", "[secret] was refused"}) {
				t.Errorf("the output ends with %q", got)
			}
		})
	}
}

// flood prints 30,000 lines at once, and returns what its log is given.
func flood() []string {
	var log strings.Builder
	w, flush := MaskedLines(&log, nil)
	for i := range 30_000 {
		_, _ = fmt.Fprintln(w, i)
	}
	flush()
	return strings.Split(strings.TrimSpace(log.String()), "\n")
}

func TestAFloodsGapIsReportedWhereItIs(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		around := flood()[maxLinesPerSecond-1:][:3]
		if around[0] != "19999" || !strings.Contains(around[1], "some are dropped") || around[2] != "29900" {
			t.Errorf("around the gap, the log has %q", around)
		}
	})
}

func TestEveryLineOfAFloodIsKept(t *testing.T) {
	if testkit.KnownBug(t, "lines are kept") {
		return
	}
	testkit.Bubble(t, func(t *testing.T) {
		if kept := len(flood()); kept != 30_000 {
			t.Errorf("%d lines are kept", kept)
		}
	})
}
