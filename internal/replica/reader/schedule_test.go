package reader

import (
	"testing"
	"time"
)

func TestOnlySnapshotsThatTamperBeforeTheyAreOfUseSlowTheNext(t *testing.T) {
	const start = 100 * time.Millisecond
	for name, c := range map[string]struct {
		life     time.Duration
		answers  int
		wantRest time.Duration
	}{
		"a log flushed every few seconds":  {3 * time.Second, 1, 0},
		"a log flushed every 200 requests": {start, 200, (restFactor - 1) * start},
		"every read writes":                {3 * time.Second, 0, maxBackoff},
		"the second read writes":           {time.Millisecond, 1, maxBackoff},
	} {
		p, now, rest := newSchedule(), time.Unix(0, 0), time.Duration(0)
		for range 20 {
			now = now.Add(rest + start)
			p.started(now, start)
			now = now.Add(c.life)
			p.tampered(now, start+c.life, c.answers)
			rest = max(0, p.restUntil.Sub(now))
		}
		if rest != c.wantRest {
			t.Errorf("%s: the next reader waits %v, want %v", name, rest, c.wantRest)
		}
	}
}

func TestAStartThatWasHeldUpDoesNotKeepTheNextWaitingForLonger(t *testing.T) {
	p, now := newSchedule(), time.Unix(0, 0)
	p.started(now, time.Hour)
	if p.restUntil.Sub(now) > maxRest {
		t.Errorf("a stale snapshot stays for %v", p.restUntil.Sub(now))
	}
}
