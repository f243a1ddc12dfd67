package peer

import (
	"testing"
	"time"
)

func TestADistanceOutlastsASpellOfLoadAndFollowsALongerRoute(t *testing.T) {
	const near, far = 2 * time.Millisecond, 40 * time.Millisecond
	var d distance
	now := time.Now()
	measure := func(rtt, length time.Duration) time.Duration {
		for end := now.Add(length); now.Before(end); now = now.Add(time.Second) {
			d.note(now, rtt)
		}
		return d.least()
	}
	measure(near, 50*time.Second)
	if got := measure(far, distanceSpell); got != near {
		t.Errorf("after a spell of load it is %v", got)
	}
	if got := measure(far, distanceSpell); got != far {
		t.Errorf("on a longer route it is %v", got)
	}
}
