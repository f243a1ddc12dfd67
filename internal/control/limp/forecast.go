package limp

import "math"

// A host can steal only time that its guest asks for, so an idle machine looks calm on any host.
// The constants are fitted to real machines. See journal/stolen-time.md.
const (
	// theftHalfLife is in seconds. Hosts change, so a longer memory predicts them less well.
	theftHalfLife = 60
	// Stolen time grows with the time asked for, until that is fullAsk of the machine's.
	// Under leastAsk, a few of the kernel's ticks would pass for much.
	leastAsk, fullAsk = 0.02, 1.0 / 3
)

// theft has moving averages of [Second.Asked] and [Second.Stolen].
type theft struct{ asked, stolen float64 }

func (t *theft) add(second Second) {
	weight := 1 - math.Exp2(-1.0/theftHalfLife)
	t.asked += weight * (second.Asked - t.asked)
	t.stolen += weight * (second.Stolen - t.stolen)
}

// forecast is [Health.Forecast]. It is in whole percent, so that it seldom changes.
func (t theft) forecast() float64 {
	strain := t.stolen * fullAsk / min(max(t.asked, leastAsk), fullAsk)
	if strain < leastStrain {
		return 0
	}
	return math.Round(100*strain) / 100
}
