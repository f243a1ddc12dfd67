package standby

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func TestAStandbyCatchesUpOftenOnlyWhenAPromotionIsLikely(t *testing.T) {
	var pace catchUpPace
	now, committed := time.Now(), id.Version(0)
	askedAt := now
	count := func(length time.Duration, commits id.Version) (catchUps time.Duration) {
		for end := now.Add(length); now.Before(end); now, committed = now.Add(catchUpInterval), committed+commits {
			if pace.isDue(now, askedAt, committed) {
				catchUps++
			}
		}
		return catchUps
	}
	if got := count(movesWithin, 1); got != movesWithin/catchUpInterval {
		t.Errorf("%d catch-ups after a request", got)
	}
	if got := count(10*steadyInterval, 1); got != 10 {
		t.Errorf("%d catch-ups in ten steady intervals", got)
	}
	if got := count(2*catchUpInterval, 0); got != 1 {
		t.Errorf("%d catch-ups just after the primary fell silent", got)
	}
}
