package traffic_test

import (
	"math"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAMeterShowsTheLastWholeWindowAndForgetsIdleServices(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var meter traffic.Meter
		meter.Count("shop", false, false, time.Millisecond)
		meter.Count("shop", true, true, time.Second)
		if last := meter.Last(); len(last) != 0 {
			t.Errorf("a window that has not ended is shown: %v", last)
		}
		time.Sleep(traffic.Window)
		meter.Count("shop", false, false, time.Millisecond)
		if got := meter.Last()["shop"]; got.Reads.Total() != 1 || got.Writes.Total() != 1 || got.Failed != 1 {
			t.Errorf("the first window holds %+v", got)
		}
		time.Sleep(2 * traffic.Window)
		if last := meter.Last(); len(last) != 0 {
			t.Errorf("an idle service is still shown: %v", last)
		}
	})
}

func TestQuantilesHoldOverSeveralGateways(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var near, far traffic.Meter
		for millis := range 500 {
			near.Count("shop", false, false, time.Duration(millis+1)*time.Millisecond)
			far.Count("shop", false, false, time.Duration(millis+501)*time.Millisecond)
		}
		time.Sleep(traffic.Window)
		var sum traffic.Counts
		sum.Add(*near.Last()["shop"])
		sum.Add(*far.Last()["shop"])
		for _, q := range []float64{0.01, 0.5, 0.99, 1} {
			if got := sum.Reads.Quantile(q).Seconds(); math.Abs(got/q-1) > 0.045 {
				t.Errorf("quantile %v of waits up to a second is %v s", q, got)
			}
		}
		if got := sum.Writes.Quantile(0.5); got != 0 {
			t.Errorf("the median of no writes is %v", got)
		}
		if got := near.Last()["shop"].Total(); got != 500 {
			t.Errorf("adding changed a meter's own counts to %d", got)
		}
	})
}

func BenchmarkCount(b *testing.B) {
	var meter traffic.Meter
	for i := 0; b.Loop(); i++ {
		meter.Count("shop", i%5 == 0, false, time.Duration(i%1000)*100*time.Microsecond)
	}
}
