package load

import (
	"testing"
	"time"
)

func TestADrainedQueueMustShrinkFromTheLastAcceptanceOn(t *testing.T) {
	type reading struct{ accepted, waiting int }
	for name, c := range map[string]struct {
		readings []reading
		drains   bool
	}{
		"it shrinks":                    {[]reading{{5, 9}, {5, 4}, {5, 0}}, true},
		"it grows by retries":           {[]reading{{5, 9}, {7, 13}, {7, 12}, {7, 0}}, true},
		"it stands still":               {[]reading{{5, 9}, {5, 9}, {5, 0}}, false},
		"it grows by itself":            {[]reading{{5, 9}, {5, 13}, {5, 0}}, false},
		"it stands still after a retry": {[]reading{{5, 9}, {7, 13}, {7, 13}, {7, 0}}, false},
	} {
		r, left := &Run{ctx: t.Context(), started: time.Now()}, c.readings
		r.receipts.all = make([]request, left[0].accepted)
		r.config.Patience = -time.Second // Each reading is the last chance.
		r.config.Queue = func() (Queue, error) {
			waiting := left[0].waiting
			if len(left) > 1 {
				left = left[1:]
				r.receipts.all = make([]request, left[0].accepted)
			}
			return Queue{Waiting: waiting}, nil
		}
		if err := r.DrainQueue(); (err == nil) != c.drains {
			t.Errorf("%s: %v", name, err)
		}
	}
}
