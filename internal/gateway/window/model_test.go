package window

// This file is a model of gateways, a primary with its own admission, and clients that retry, in virtual time.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
	"github.com/driftwell/driftwell/internal/testkit"
)

const ms = time.Millisecond

// service has a processor, which each request needs before the app and again for its commit.
type service struct {
	// cpu is what a request takes of it. At the primary's own gateway, an attempt that its client leaves takes a
	// quarter of that, and a refusal 1/50.
	cpu time.Duration
	// The app has some workers, each of which takes work for a request.
	workers int
	work    time.Duration
	// trips has the round trip from each gateway.
	trips []time.Duration
}

func (s service) capacity() float64 {
	return min(1/s.cpu.Seconds(), float64(s.workers)/s.work.Seconds())
}

// job is what a client wants done, and attempt one try at it.
type job struct {
	client         string
	due, done      time.Duration
	refusals, sent int
	// hash tells it from other jobs, and home is the gateway of its first attempt.
	hash uint64
	home int
	// Unless leavesAfter is zero, its client leaves so soon, and never tries again.
	leavesAfter time.Duration
}

type attempt struct {
	*job
	gateway *Window
	trip    time.Duration
	request *Request
	resends int
	ticket  lane.Ticket[*attempt]
	began   time.Duration
	outcome Outcome
	// Once isOver is set, its client has an answer or has left.
	isQueued, isOver bool
}

type model struct {
	service
	testkit.Agenda
	rng      *rand.Rand
	gateways []*Window
	lane     *lane.Lane[*attempt]
	// Clients leave an attempt after 0.3 to 3 s if they are impatient, and give up after patience.
	isImpatient bool
	patience    time.Duration
	// staysHome sends most retries to the gateway of the first attempt.
	staysHome bool

	// There is no primary until upAt. The processor is busy until idleAt, and its host withholds it for stall in 100 ms.
	upAt, idleAt, stall time.Duration
	// isCrowded has the node report a shortage of CPU that others cause.
	isCrowded bool
	busy      int
	inside    []*attempt

	jobs []*job
	// refusedAfter has how long each refusal took.
	refusedAfter []time.Duration
}

func newModel(s service, seed uint64) *model {
	m := &model{service: s, rng: rand.New(rand.NewPCG(seed, 0)), patience: 30 * time.Second}
	m.lane = lane.New[*attempt](30 * time.Second)
	for range s.trips {
		m.gateways = append(m.gateways, New())
	}
	var tick func()
	tick = func() {
		for _, w := range m.gateways {
			w.Tick(m.Now)
		}
		m.admit()
		m.At(m.Now+10*ms, tick)
	}
	tick()
	return m
}

// schedule has requests come at a share of the capacity from now on, each from another client unless one is named.
func (m *model) schedule(share float64, length time.Duration, client string) {
	gap := float64(time.Second) / (share * m.capacity())
	for at := m.Now; at < m.Now+length; at += time.Duration(m.rng.ExpFloat64() * gap) {
		j := &job{client: client, due: at, done: Never, hash: uint64(len(m.jobs))}
		if client == "" {
			j.client = fmt.Sprint(m.rng.IntN(1000))
		}
		m.jobs = append(m.jobs, j)
		m.At(at, func() { m.try(j) })
	}
}

// offer returns when it began.
func (m *model) offer(share float64, length time.Duration) time.Duration {
	began := m.Now
	m.schedule(share, length, "")
	m.RunUntil(began + length)
	return began
}

func (m *model) try(j *job) {
	at := m.rng.IntN(len(m.gateways))
	if j.sent == 0 {
		j.home = at
	} else if m.staysHome && m.rng.Float64() < 0.6 {
		at = j.home
	}
	w := m.gateways[at]
	a := &attempt{job: j, gateway: w, trip: m.trips[at], began: m.Now, request: &Request{Hash: j.hash}}
	j.sent++
	if w.IsFull(m.Now, j.client) {
		w.Refuse(m.Now, j.client)
		m.refuse(a)
		return
	}
	if j.leavesAfter > 0 {
		m.At(m.Now+j.leavesAfter, func() { m.abandon(a) })
	} else if m.isImpatient {
		m.At(m.Now+time.Duration(300*math.Pow(10, m.rng.Float64())*float64(ms)), func() { m.abandon(a) })
	}
	a.request.Tell = func(admitted bool) {
		if admitted {
			m.send(a)
		} else {
			m.refuse(a)
		}
	}
	if m.Now < m.upAt && w.IsPilingUp(m.Now) {
		w.ExpectBacklog(m.Now)
	}
	if w.Enter(m.Now, a.request, j.client) {
		m.send(a)
	}
}

func (m *model) retry(j *job, after time.Duration) {
	if m.Now+after-j.due < m.patience && j.leavesAfter == 0 {
		m.At(m.Now+after, func() { m.try(j) })
	}
}

func (m *model) backoff(j *job) time.Duration {
	return time.Duration((0.5 + m.rng.Float64()) * float64(min(25*ms<<min(j.sent, 6), time.Second)))
}

// refuse has seven clients in ten wait for Retry-After.
func (m *model) refuse(a *attempt) {
	a.isOver, a.refusals, m.refusedAfter = true, a.refusals+1, append(m.refusedAfter, m.Now-a.began)
	m.charge(a, m.cpu/50)
	if a.due%10 < 7 {
		m.retry(a.job, time.Second)
	} else {
		m.retry(a.job, m.backoff(a.job))
	}
}

func (m *model) abandon(a *attempt) {
	if a.isOver {
		return
	}
	a.isOver = true
	m.charge(a, m.cpu/4)
	m.retry(a.job, m.backoff(a.job))
	a.gateway.NoteLeaver(m.Now, a.hash)
	if a.gateway.Cancel(a.request) {
		return
	}
	if a.isQueued {
		a.isQueued = false
		m.lane.Dequeue(&a.ticket)
	}
	o := Outcome{Fate: Abandoned, Took: m.Now - a.outcome.Took}
	if m.Now < m.upAt {
		o.Fate = Failed
	}
	a.gateway.Leave(m.Now, a.request, o)
	a.gateway.Tick(m.Now)
}

// charge takes a gateway's work from the primary's processor, if they share it.
func (m *model) charge(a *attempt, cost time.Duration) {
	if a.trip == 0 {
		m.compute(cost, func() {})
	}
}

// compute does something once the processor has done all that it was given before, and that much more.
func (m *model) compute(cost time.Duration, then func()) {
	const turn = 100 * ms
	m.idleAt = max(m.idleAt, m.Now) + cost
	if into := m.idleAt % turn; into < m.stall {
		m.idleAt += m.stall - into
	}
	m.At(m.idleAt, then)
}

func (m *model) send(a *attempt) {
	a.outcome.Took = m.Now // until it ends
	m.At(max(m.Now, m.upAt)+a.trip/2, func() {
		if !a.isOver {
			m.compute(m.cpu/2, func() { m.enqueue(a) })
		}
	})
}

func (m *model) enqueue(a *attempt) {
	if a.isOver {
		return
	}
	a.ticket = lane.Ticket[*attempt]{Request: a, Client: a.client, Arrived: m.Now}
	a.isQueued = m.lane.Enqueue(m.Now, &a.ticket)
	if !a.isQueued {
		m.reply(a, Refused)
	}
	m.admit()
}

func (m *model) admit() {
	for t, admitted := m.lane.Next(m.Now, true); t != nil; t, admitted = m.lane.Next(m.Now, true) {
		a := t.Request
		a.isQueued, a.outcome.Queue = false, m.Now-t.Arrived
		if admitted {
			m.inside = append(m.inside, a)
		} else {
			m.reply(a, Refused)
		}
	}
	for ; m.busy < m.workers && len(m.inside) > 0; m.inside = m.inside[1:] {
		a := m.inside[0]
		m.busy++
		m.At(m.Now+m.work, func() {
			m.busy--
			m.lane.Finished(m.Now, &a.ticket)
			a.outcome.App = m.Now - a.ticket.AdmittedAt
			m.compute(m.cpu/2, func() { m.reply(a, Answered) })
			m.admit()
		})
	}
}

func (m *model) reply(a *attempt, fate Fate) {
	o, sent := a.outcome, a.outcome.Took
	o.Fate, o.Fixed, o.IsUnderPressure = fate, a.trip, m.isCrowded || m.idleAt-m.Now > 10*ms
	m.At(m.Now+a.trip/2, func() {
		if a.isOver {
			return
		}
		o.Took = m.Now - sent
		a.gateway.Leave(m.Now, a.request, o)
		switch {
		case fate == Answered:
			a.isOver, a.done = true, m.Now
		case a.resends < 2 && a.gateway.IsBesideFlood(m.Now, a.client):
			refused := a.request
			a.request, a.resends = &Request{Tell: refused.Tell}, a.resends+1
			a.gateway.Resend(m.Now, a.request, refused)
		default:
			m.refuse(a)
		}
		a.gateway.Tick(m.Now)
	})
}

// failOver has no primary for a while, and then one that knows nothing of its app.
func (m *model) failOver(outage time.Duration) {
	m.upAt = m.Now + outage
	m.At(m.upAt, func() { m.lane.ExpectBacklog(m.Now) })
}

// usefulShare returns the share of the capacity that went to answers for which a client was waiting.
func (m *model) usefulShare(from, to time.Duration) float64 {
	answers := 0.0
	for _, j := range m.jobs {
		if from <= j.done && j.done < to {
			answers++
		}
	}
	return answers / (to - from).Seconds() / m.capacity()
}

// wait returns a quantile of the waits of the requests that were due in a time.
func (m *model) wait(q float64, from, to time.Duration) time.Duration {
	var waits []time.Duration
	for _, j := range m.jobs {
		if from <= j.due && j.due < to {
			waits = append(waits, j.done-j.due)
		}
	}
	return quantile(q, waits)
}

func quantile(q float64, times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))]
}

// normalAfter returns from when, after a fault, each second's p90 wait is within twice what it was before, plus slack.
func (m *model) normalAfter(fault, length, slack time.Duration) (after time.Duration) {
	normal := 2*m.wait(0.9, fault-3*time.Second, fault-time.Second) + slack
	for at := time.Duration(0); at < length; at += time.Second {
		if m.wait(0.9, fault+at, fault+at+time.Second) > normal {
			after = at + time.Second
		}
	}
	return after
}
