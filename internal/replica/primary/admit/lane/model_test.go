package lane

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// This file is a queueing model of an app and its clients, in virtual time.

// app has some workers, and a queue of its own for requests that find none free.
type app struct {
	workers int
	time    func(*rand.Rand) time.Duration
	// unfair is the chance that a free worker takes the newest request and not the oldest.
	unfair float64
	// The share quick of requests is answered at once without a worker, and the share poll after 20 s.
	quick, poll float64
}

func fixed(d time.Duration) func(*rand.Rand) time.Duration {
	return func(*rand.Rand) time.Duration { return d }
}

func exponential(mean time.Duration) func(*rand.Rand) time.Duration {
	return func(rng *rand.Rand) time.Duration { return time.Duration(rng.ExpFloat64() * float64(mean)) }
}

// capacity is in requests a second.
func (a app) capacity() float64 {
	const samples = 100_000
	rng, total := rand.New(rand.NewPCG(1, 1)), time.Duration(0)
	for range samples {
		total += a.time(rng)
	}
	return float64(a.workers) / (total / samples).Seconds() / (1 - a.quick - a.poll)
}

type request struct {
	Ticket[*request]
	own time.Duration // what it needs, if it waits for nothing
}

type model struct {
	app
	c   *Lane[*request]
	rng *rand.Rand
	testkit.Agenda
	wakeAt time.Duration

	// patience, if set, says how long a client waits in the queue before it leaves.
	patience func(*rand.Rand) time.Duration
	// retries is the chance that it then sends its request anew.
	retries float64

	stalled bool
	busy    int
	inside  []*request
	tally
}

// tally is what has happened in one phase.
type tally struct {
	refused, mostRunning int
	waits                []time.Duration // of those answered, beyond their own time
}

func (t tally) p99() time.Duration {
	slices.Sort(t.waits)
	return t.waits[len(t.waits)*99/100].Round(time.Millisecond)
}

func (t tally) String() string {
	return fmt.Sprintf("%d answered, %d refused, p99 %v, at most %d running", len(t.waits), t.refused, t.p99(), t.mostRunning)
}

func newModel(a app, deadline time.Duration, seed uint64) *model {
	return &model{app: a, c: New[*request](deadline), rng: rand.New(rand.NewPCG(seed, 0)), wakeAt: Never}
}

func (m *model) at(when time.Duration, do func()) {
	m.At(when, func() {
		do()
		m.admit()
	})
}

// offer sends requests at random times, at a mean rate, for a while.
func (m *model) offer(rate float64, length time.Duration) tally {
	m.tally = tally{}
	end, gap := m.Now+length, exponential(time.Duration(float64(time.Second)/rate))
	for at := m.Now + gap(m.rng); at < end; at += gap(m.rng) {
		m.RunUntil(at)
		m.arrive()
	}
	m.RunUntil(end)
	return m.tally
}

func (m *model) arrive() {
	r := new(request)
	r.Request, r.Arrived = r, m.Now
	if !m.c.Enqueue(m.Now, &r.Ticket) {
		m.refused++
	} else if m.patience != nil {
		m.at(m.Now+m.patience(m.rng), func() { m.abandon(r) })
	}
	m.admit()
}

func (m *model) abandon(r *request) {
	if !r.place.IsWaiting() {
		return
	}
	m.c.Dequeue(&r.Ticket)
	if m.rng.Float64() < m.retries {
		m.arrive()
	}
}

func (m *model) admit() {
	for t, admitted := m.c.Next(m.Now, !m.stalled); t != nil; t, admitted = m.c.Next(m.Now, !m.stalled) {
		if admitted {
			m.run(t.Request)
		} else {
			m.refused++
		}
	}
	m.mostRunning = max(m.mostRunning, len(m.c.Running()))
	if at := m.c.NextAt(!m.stalled); at < m.wakeAt {
		m.wakeAt = at
		m.at(at, func() {
			if m.wakeAt == at {
				m.wakeAt = Never
			}
		})
	}
}

func (m *model) run(r *request) {
	switch kind := m.rng.Float64(); {
	case kind < m.quick:
		m.at(m.Now, func() { m.finish(r) })
	case kind < m.quick+m.poll:
		r.own = 20 * time.Second
		m.at(m.Now+r.own, func() { m.finish(r) })
	default:
		m.inside = append(m.inside, r)
		m.work()
	}
}

func (m *model) work() {
	if m.busy == m.workers || len(m.inside) == 0 {
		return
	}
	i := 0
	if m.rng.Float64() < m.unfair {
		i = len(m.inside) - 1
	}
	r := m.inside[i]
	m.busy, m.inside, r.own = m.busy+1, slices.Delete(m.inside, i, i+1), m.time(m.rng)
	m.at(m.Now+r.own, func() {
		m.busy--
		m.finish(r)
		m.work()
	})
}

func (m *model) finish(r *request) {
	m.c.Finished(m.Now, &r.Ticket)
	m.waits = append(m.waits, m.Now-r.Arrived-r.own)
}
