package limp

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func TestAPrimaryFleesOnceItsClientsHavePaidForTheMove(t *testing.T) {
	const ms, never, trip, ocean = time.Millisecond, 0, 14 * time.Millisecond, 80 * time.Millisecond
	for name, test := range map[string]struct {
		rate                 int64
		strain               float64
		queue, commit, there time.Duration
		lasts, fleesAfter    int
	}{
		"long queues":                   {1000, 0.45, 125 * ms, trip, trip, 600, 10},
		"slow commits":                  {1000, 0.45, 0, trip + 125*ms, trip, 600, 10},
		"an ocean takes longer to pay":  {1000, 0.45, 125 * ms, trip, ocean, 600, 23},
		"less than an ocean":            {1000, 0.39, 20 * ms, 49 * ms, ocean, 600, never},
		"a burst":                       {1000, 0.45, 125 * ms, trip, trip, 8, never},
		"strain that nobody feels":      {1000, 0.45, ms, trip + ms, 0, 600, never},
		"an overload under mild strain": {1000, 0.1, time.Second, trip, trip, 600, never},
		"a host that causes overload":   {1000, 0.33, 2 * time.Second, trip, ocean, 600, 2},
		"one visitor":                   {1, 0.3, 100 * ms, trip, trip, 600, never},
		"no requests":                   {0, 0.45, 0, 0, 0, 600, never},
	} {
		t.Run(name, func(t *testing.T) {
			var toll Toll
			fled := never
			for second := 0; second <= 600 && fled == never; second++ {
				all, slow := test.rate*int64(second), time.Duration(test.rate)*time.Duration(min(second, test.lasts))
				waits := Waits{all, all, slow * test.queue, time.Duration(all)*trip + slow*(test.commit-trip)}
				toll.Observe(time.Unix(int64(second), 0), waits, trip, test.strain)
				if toll.PaysForFlight(test.there) {
					fled = second
				}
			}
			if fled != test.fleesAfter {
				t.Errorf("it fled after %d s, want %d (0 is never)", fled, test.fleesAfter)
			}
		})
	}
}

func TestWaitsFromBeforeTheFirstLookOrADeployCountForNothing(t *testing.T) {
	var toll Toll
	for second, waits := range []Waits{{1e6, 1e6, 1e6 * time.Second, 1e6 * time.Second}, {}, {10, 10, 0, 0}} {
		toll.Observe(time.Unix(int64(second), 0), waits, 0, 0.9)
		if toll.PaysForFlight(0) {
			t.Errorf("it flees after %+v", waits)
		}
	}
}

func TestSevereTroubleCripplesANodeWithinFiveSeconds(t *testing.T) {
	second := func(stalled, lost int64) Second {
		losses := Count{lost, 1000}
		return Second{Stalls: Count{stalled, 20}, Losses: map[id.Site]Count{"b": losses, "c": losses}}
	}
	for name, trouble := range map[string]Second{"stalls": second(12, 0), "losses": second(0, 100)} {
		var judge, peer Judge
		var now time.Duration
		for _, s := range append(slices.Repeat([]Second{second(0, 0)}, 60), slices.Repeat([]Second{trouble}, 5)...) {
			now += time.Second
			peer.Observe(now, second(0, 0))
			if judge.Observe(now, s) {
				judge.Compare(now, []Signs{peer.Signs(now, "a")})
			}
		}
		if health := judge.Health(now); !health.Ails() || !health.Crippled() {
			t.Errorf("with %s, its health is %+v", name, health)
		}
	}
}
