package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// model is a crowd of clients, an app that answers when it likes, and a gate that changes at random.
type model struct {
	*testing.T
	*Controller
	rng  *rand.Rand
	now  time.Duration
	gate Gate
	// givesGate is set during a call that takes the gate.
	givesGate       bool
	queued, running []*Ticket
	parked          map[*Ticket]bool
	refused         uint64
}

func TestAdmissionKeepsToItsGateAndAccountsForEveryRequest(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &model{T: t, Controller: New(time.Second), rng: rand.New(rand.NewPCG(seed, 0)), parked: map[*Ticket]bool{}}
			for range 3000 {
				m.step()
				m.checkLoad()
			}

			for turns := 0; len(m.queued)+len(m.running) > 0; turns++ {
				if turns > 10_000 {
					t.Fatalf("%d requests are never decided", len(m.queued))
				}
				m.now, m.gate = m.now+time.Millisecond, Gate{Room: 4, LongRoom: 8}
				m.leave()
				m.tick()
			}
			m.checkLoad()
		})
	}
}

func (m *model) step() {
	m.now += time.Duration(m.rng.ExpFloat64() * float64(20*time.Millisecond))
	switch m.rng.IntN(10) {
	case 0, 1, 2, 3:
		m.arrive()
	case 4, 5, 6:
		m.leave()
	case 7:
		if len(m.queued) > 0 {
			ticket := m.queued[m.rng.IntN(len(m.queued))]
			if !m.Cancel(m.now, ticket) {
				m.Fatal("a queued request cannot be cancelled")
			}
			m.take(&m.queued, ticket)
		}
	case 8:
		room := 1 + m.rng.Int64N(6)
		m.gate = Gate{Shut: m.rng.IntN(3) == 0, Uncommitted: m.rng.IntN(3) == 0, Room: room, LongRoom: room + 3}
		m.gate.PausedUntil = m.now + time.Duration(m.rng.IntN(2))*50*time.Millisecond
	default:
		m.tick()
	}
}

func (m *model) tick() {
	m.givesGate = true
	m.Tick(m.now, m.gate)
	m.givesGate = false
}

func (m *model) arrive() {
	ticket := &Ticket{
		Write: m.rng.IntN(2) == 0, MayPoll: m.rng.IntN(2) == 0, SpareFiles: 1000,
		Key: fmt.Sprint(m.rng.IntN(500)), Client: fmt.Sprint(m.rng.IntN(3)), Path: fmt.Sprint(m.rng.IntN(2)),
	}
	ticket.Alone = ticket.Write && m.rng.IntN(50) == 0
	ticket.Tell = func(_ time.Duration, decision Decision) { m.decided(ticket, decision) }
	m.queued = append(m.queued, ticket)
	m.Arrive(m.now, ticket)
	if ticket.Write {
		m.givesGate = true
		m.EnqueueWrite(m.now, ticket, m.gate)
		m.givesGate = false
	}
}

func (m *model) leave() {
	if len(m.running) == 0 {
		return
	}
	ticket := m.running[m.rng.IntN(len(m.running))]
	if m.Cancel(m.now, ticket) {
		m.Fatal("a running request was cancelled")
	}
	m.take(&m.running, ticket)
	delete(m.parked, ticket)
	m.Leave(m.now, ticket, m.rng.IntN(10) > 0)
}

func (m *model) take(from *[]*Ticket, ticket *Ticket) {
	i := slices.Index(*from, ticket)
	if i < 0 {
		m.Fatalf("a decision on %+v is out of order", ticket)
	}
	*from = slices.Delete(*from, i, i+1)
}

func (m *model) decided(ticket *Ticket, decision Decision) {
	if ticket.Write && !m.givesGate {
		m.Fatal("a write was decided behind the pipeline's back")
	}
	switch decision {
	case Refused:
		m.take(&m.queued, ticket)
		m.refused++
	case Parked:
		if !ticket.MayPoll || m.parked[ticket] || !slices.Contains(m.running, ticket) {
			m.Fatalf("%+v was parked", ticket)
		}
		m.parked[ticket] = true
	case Admitted:
		m.take(&m.queued, ticket)
		m.running = append(m.running, ticket)
		if ticket.Write {
			m.checkGate(ticket)
		}
	}
}

func (m *model) checkGate(admitted *Ticket) {
	var writes int64
	for _, ticket := range m.running {
		if ticket.Write {
			writes++
		}
	}
	isEarly := admitted.Alone && m.gate.Uncommitted || !admitted.Alone && m.now < m.gate.PausedUntil
	if m.gate.Shut || isEarly || writes > m.gate.LongRoom {
		m.Fatalf("at %v, write %d passed the gate %+v", m.now, writes, m.gate)
	}
	m.gate.Shut = admitted.Alone
}

func (m *model) checkLoad() {
	load := m.Load()
	want := [...]int{len(m.queued), len(m.running) - len(m.parked), len(m.parked), int(m.refused)}
	if got := [...]int{load.Waiting, load.Running, load.Parked, int(load.Refusals)}; got != want {
		m.Fatalf("waiting, running, parked and refused are %v, and not %v", got, want)
	}
}
