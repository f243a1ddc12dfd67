package lane

import (
	"math/rand/v2"
	"testing"
	"time"
)

// forEachSeed runs a test with the seeds that follow -seed.
func forEachSeed(t *testing.T, test func(seed uint64) (refused int)) {
	t.Parallel()
	for i := range uint64(24) {
		if refused := test(*seed + i); refused > 0 {
			t.Errorf("seed %d: %d requests were refused", *seed+i, refused)
		}
	}
}

// paced is an app with one lock, which serves as many requests a second as perSecond says at the time.
func paced(perSecond *float64) app {
	return app{workers: 1, time: func(rng *rand.Rand) time.Duration {
		return exponential(time.Duration(float64(time.Second) / *perSecond))(rng)
	}}
}

// Requests wait side by side for a processor, for a time that keeps changing, and they come in bursts.
// The first limit has room for this load throughout.
func TestAnAppOnACrowdedMachineIsRefusedNothingThatItCouldServe(t *testing.T) {
	forEachSeed(t, func(seed uint64) int { return refusedOnACrowdedMachine(seed, 150) })
}

// The load needs up to twice the first limit.
func TestAnAppOnAStarvedMachineIsRefusedNothingThatItCouldServe(t *testing.T) {
	forEachSeed(t, func(seed uint64) int { return refusedOnACrowdedMachine(seed, 410) })
}

func TestAnAppOnAVeryStarvedMachineIsRefusedNothingThatItCouldServe(t *testing.T) {
	for seed := range uint64(25) {
		if refused := refusedOnACrowdedMachine(seed, 810); refused > 0 {
			t.Fatalf("seed %d: %d requests were refused", seed, refused)
		}
	}
}

func refusedOnACrowdedMachine(seed uint64, worstLagMillis int) (refused int) {
	const rate = 160
	var lag time.Duration
	crowded := app{workers: MaxRunning, time: func(rng *rand.Rand) time.Duration { return exponential(lag)(rng) }}
	m := newModel(crowded, deadline, seed)
	for range 100 {
		lag, m.stalled = time.Duration(10+m.rng.IntN(worstLagMillis-10))*ms, true
		refused += m.offer(rate, time.Duration(m.rng.IntN(300))*ms).refused
		m.stalled = false
		refused += m.offer(rate, 2*time.Second).refused
	}
	return refused
}

func TestAnAppThatIsSlowForAWhileIsRefusedNothing(t *testing.T) {
	forEachSeed(t, func(seed uint64) (refused int) {
		const rate = 200
		var speed float64
		m := newModel(paced(&speed), deadline, seed)
		for range 20 {
			speed = 2 * rate
			refused += m.offer(rate, 6*time.Second).refused
			speed = rate * (0.5 + 0.4*m.rng.Float64())
			refused += m.offer(rate, time.Duration(1500+m.rng.IntN(2000))*ms).refused
		}
		return refused
	})
}

func TestANewPrimaryThatWarmsUpSlowlyIsRefusedNothing(t *testing.T) {
	forEachSeed(t, func(seed uint64) (refused int) {
		const rate = 200
		speed := 0.8 * rate
		m := newModel(paced(&speed), deadline, seed)
		m.c.ExpectBacklog(0)
		for range rate { // Gateways have held these during the handover.
			m.arrive()
		}
		refused += m.refused + m.offer(rate, 7*time.Second).refused
		speed = 2 * rate
		return refused + m.offer(rate, 10*time.Second).refused
	})
}

func TestAnAppThatStaysTooSlowIsOverloadedBeforeAnyRequestHasWaitedInVain(t *testing.T) {
	const rate = 200
	for _, share := range []float64{0.1, 0.5, 0.9} {
		speed := 2.0 * rate
		each := func(*rand.Rand) time.Duration { return time.Duration(float64(time.Second) / speed) }
		m := newModel(app{workers: 1, time: each}, deadline, *seed)
		m.offer(rate, time.Minute)
		speed = share * rate
		for began := m.Now; !m.c.Overloaded(m.Now); m.offer(rate, interval) {
			if m.refused > 0 || m.Now-began > time.Minute {
				t.Fatalf("at %g of the speed that it needs, %d were refused after %v", share, m.refused, m.Now-began)
			}
		}
		m.offer(rate, 15*time.Second)
		if got := m.offer(rate, 5*time.Minute); got.p99() > 2*time.Second {
			t.Errorf("at %g of the speed that it needs: %v", share, got)
		}
	}
}
