package placement

import (
	"fmt"
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// minWait is the least that a wish must last. See also [Memory.patience].
const minWait = 2 * time.Second

// wish is a step that has looked worthwhile without a break.
type wish struct {
	since, last time.Time
	// gain is the seconds of waiting that it would save each second, and saved the sum of that so far.
	gain, saved float64
}

// wishes holds the wishes for one kind of step, by site. Each site has its own, so
// neighbours that take turns at being best, or regions that all need a copy, earn together.
type wishes map[id.Site]wish

// Wishes are all of a planner's. They are not in the log, but may be kept while its group sleeps.
type Wishes struct{ moves, copies, replacements, hardships wishes }

// renew returns the wishes for the sites that would gain more than least.
func (old wishes) renew(s *survey, gains []float64, least float64) (renewed wishes) {
	for site, gain := range gains {
		if gain <= least {
			continue
		}
		name := s.Network.sites[site]
		w, known := old[name]
		if !known {
			w = wish{since: s.Now, last: s.Now}
		}
		if renewed == nil {
			renewed = wishes{}
		}
		renewed[name] = wish{w.since, s.Now, gain, w.saved + gain*s.Now.Sub(w.last).Seconds()}
	}
	return renewed
}

func (w wish) age() time.Duration { return w.last.Sub(w.since) }

// untilPaid returns how much longer the wish must last to have saved price, and to be as old as least.
func (w wish) untilPaid(price float64, least time.Duration) time.Duration {
	return max(least-w.age(), seconds(min((price-w.saved)/w.gain, math.MaxInt32)))
}

// whyUnpaid is empty if no time is left.
func whyUnpaid(left time.Duration) string {
	if left <= 0 {
		return ""
	}
	return fmt.Sprintf("it pays if this demand lasts another %v", max(left.Round(time.Second), time.Second))
}

// demand describes what is behind a wish for a site.
func (w wish) demand(present *model, site int) string {
	return fmt.Sprintf("%s and the sites near it have sent %.0f%% of requests for %v",
		present.network.sites[site], 100*present.share(site), w.age().Round(time.Second))
}

func change(before, after float64) string {
	return fmt.Sprintf("mean wait %.0f → %.0f ms", before*1000, after*1000)
}
