package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// machine shares its processors equally between jobs, each of which uses a part of one.
type machine struct {
	cores, others, perJob float64
	running               atomic.Int64
}

func (m *machine) demand() float64 { return m.others + m.perJob*float64(m.running.Load()) }

func (m *machine) meter() func() Idleness {
	return func() Idleness {
		time.Sleep(time.Nanosecond) // so that no job is just passing its place on
		return Idleness{Idle: max(0, m.cores-m.demand()), All: m.cores}
	}
}

// work takes so long on an idle machine.
func (m *machine) work(alone time.Duration, note func(demand float64)) {
	const step = 5 * time.Millisecond
	m.running.Add(1)
	defer m.running.Add(-1)
	for left := alone; left > 0; left -= time.Duration(float64(step) * min(1, m.cores/m.demand())) {
		note(m.demand())
		time.Sleep(step)
	}
}

func TestACrowdFillsTheIdleProcessorsAndNoMore(t *testing.T) {
	rng := testkit.NewRand(t)
	for range 40 {
		testkit.Bubble(t, func(t *testing.T) {
			const jobs, alone = 300, 200 * time.Millisecond
			m := &machine{cores: float64(1 + rng.IntN(32)), perJob: 0.05 + 0.95*rng.Float64()}
			m.others = 1.2 * m.cores * rng.Float64()
			least := max(1, int(m.cores)/4)
			p, began := NewPacer(least, m.meter), time.Now()
			unavoidable := max(m.cores, m.others+float64(least)*m.perJob)
			var crowd sync.WaitGroup
			for range jobs {
				crowd.Go(func() {
					defer p.Enter(t.Context(), func() int64 { return 0 })()
					m.work(alone, func(demand float64) {
						if demand > unavoidable+1 {
							t.Errorf("%+v: %.1f processors are wanted", m, demand)
						}
					})
				})
			}
			crowd.Wait()
			const rampUp = time.Second
			atOnce := max(float64(least)*m.cores/unavoidable, (m.cores-m.others-1)/m.perJob)
			if took, ideal := time.Since(began), time.Duration(jobs/atOnce*float64(alone)); took > 3*ideal/2+rampUp {
				t.Errorf("%+v: it took %v, and could have taken %v", m, took, ideal)
			}
			time.Sleep(2 * paceInterval)
			if running, waiting := p.turns.count(); running+waiting != 0 || p.turns.places != least || p.isPacing.Load() {
				t.Errorf("%d run and %d wait in %d places afterwards", running, waiting, p.turns.places)
			}
		})
	}
}

func TestOneWhoGivesUpWaitingTakesNoPlace(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		p, rank := NewPacer(1, (&machine{cores: 1, others: 1}).meter), func() int64 { return 0 }
		leave := p.Enter(t.Context(), rank)
		patience, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p.Enter(patience, rank)()
		if running, waiting := p.turns.count(); running != 1 || waiting != 0 || patience.Err() == nil {
			t.Errorf("%d run and %d wait", running, waiting)
		}
		leave()
		time.Sleep(2 * paceInterval)
	})
}
