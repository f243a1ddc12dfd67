package commit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
)

const us = time.Microsecond

// A machine is how long each step takes on the mean, in a model of a primary whose app runs one write at a time.
type machine struct {
	writesPerSecond float64
	// clients, if set, replaces that with so many, each of which writes again once it has its response.
	clients int
	live    bool
	// A write travels to the app and back, and has it to itself in between. One in checkpointEvery has a burst too.
	travel, alone, checkpoint time.Duration
	checkpointEvery           int
	// A usual cut asks `health` after its seal, while it is being encoded.
	promptSeal, usualSeal, health, encodeCut, encodeWrite, commit time.Duration
}

// timedPrimary drives a Pipeline by a machine's times.
type timedPrimary struct {
	machine
	*Pipeline
	random *rand.Rand
	now    time.Duration
	events []timedEvent // the last is the next

	version                        id.Version
	isSealing                      bool
	written, unsealed              int
	appFreeAt, proposedAt, alarmAt time.Duration
	committedAt, appIdle           time.Duration

	cuts, usualCuts, listed int
	// doubts has what a failover would have left in doubt, as each write arrived.
	doubts      []int
	waits, lags []time.Duration
	// unshown has the times at which responses have left ahead of a usual cut.
	unshown []time.Duration
}

type timedEvent struct {
	at time.Duration
	do func()
}

func (p *timedPrimary) at(at time.Duration, do func()) {
	i := sort.Search(len(p.events), func(i int) bool { return p.events[i].at <= at })
	p.events = slices.Insert(p.events, i, timedEvent{at, do})
}

// about returns a time with that mean, and at least two thirds of it.
func (p *timedPrimary) about(mean time.Duration) time.Duration {
	return mean*2/3 + time.Duration(p.random.ExpFloat64()*float64(mean/3))
}

func (p *timedPrimary) arrive() {
	if p.clients == 0 {
		p.at(p.now+time.Duration(p.random.ExpFloat64()/p.writesPerSecond*float64(time.Second)), p.arrive)
	}
	p.doubts = append(p.doubts, p.listed)
	a, arrived := &Attempt{Key: ledger.Key{Text: fmt.Sprint(p.random.Uint64())}}, p.now
	a.Tell = func(step Step) {
		switch step {
		case LookUp:
			p.at(p.now, func() { p.LookedUp(p.now, a, ledger.Absent) })
		case Run:
			p.at(p.now+p.about(p.travel), func() { p.runInApp(a) })
		default:
			p.waits, p.unshown = append(p.waits, p.now-arrived), append(p.unshown, p.now)
			if p.clients > 0 {
				p.at(p.now+p.about(4*p.travel), p.arrive)
			}
		}
	}
	p.Arrive(p.now, a)
}

func (p *timedPrimary) runInApp(a *Attempt) {
	const burstGap = 400 * us
	p.written, p.appIdle = p.written+1, p.appIdle+max(p.now-p.appFreeAt, 0)
	p.appFreeAt = max(p.appFreeAt, p.now) + p.about(p.alone)
	for end := p.appFreeAt + p.checkpoint; p.written%p.checkpointEvery == 0 && p.appFreeAt < end; {
		p.appFreeAt += burstGap
		p.at(p.appFreeAt, func() { p.unsealed += 3; p.NoteBurst(p.now) })
	}
	p.at(p.appFreeAt+p.about(p.travel), func() {
		p.unsealed++
		p.Finished(p.now, a, ledger.Record{State: ledger.Answered})
	})
}

func (p *timedPrimary) seal(task Task) {
	sealedAt, openAt := p.now+p.about(p.promptSeal), time.Duration(0)
	if !task.Prompt {
		sealedAt = p.now + p.about(p.usualSeal)
		p.usualCuts++
	}
	if task.Quiet && p.live {
		openAt = sealedAt + p.about(p.health)
	}
	openAt, p.isSealing = max(openAt, sealedAt), true
	p.version, p.cuts = p.version+1, p.cuts+1
	listed := len(p.writing)
	version, encoding := p.version, p.about(p.encodeCut+time.Duration(min(p.unsealed, 6))*p.encodeWrite)
	p.unsealed, p.proposedAt = 0, max(p.proposedAt, openAt, sealedAt+encoding)+1
	p.committedAt = max(p.committedAt+1, p.proposedAt+modelRoundTrip+p.about(p.commit))
	p.at(openAt, func() { p.isSealing = false; p.Sealed(p.now, Sealing{Version: version, Ships: true}) })
	p.at(p.proposedAt, func() { p.Shipped(p.now) })
	p.at(p.committedAt, func() {
		p.Committed(p.now, 0, version)
		p.listed = listed
		for i := 0; !task.Prompt && i < len(p.unshown); i++ {
			p.lags = append(p.lags, p.now-p.unshown[i])
		}
		if !task.Prompt {
			p.unshown = nil
		}
	})
}

func (p *timedPrimary) doTasks() {
	for !p.isSealing && p.TaskAt() <= p.now {
		if task := p.NextTask(p.now); task.Kind == Seal {
			p.seal(task)
		}
	}
	if at := p.TaskAt(); !p.isSealing && at != Never && at != p.alarmAt {
		p.alarmAt = at
		p.at(at, func() {})
	}
}

const modelRoundTrip, modelLength = 10 * time.Millisecond, 20 * time.Second

func (m machine) play() *timedPrimary {
	p := &timedPrimary{machine: m, random: rand.New(rand.NewPCG(1, 2))}
	p.Pipeline = New(Config{Admission: admit.New(time.Minute), HasReaders: m.live, HasLiveReaders: m.live})
	p.AllowPromptCuts(true)
	for range max(m.clients, 1) {
		p.arrive()
	}
	for ; p.now < modelLength; p.doTasks() {
		next := p.events[len(p.events)-1]
		p.now, p.events = next.at, p.events[:len(p.events)-1]
		next.do()
	}
	slices.Sort(p.waits)
	slices.Sort(p.lags)
	slices.Sort(p.doubts)
	return p
}

func (p *timedPrimary) String() string {
	const seconds = int(modelLength / time.Second)
	at := func(all []time.Duration, percent int, less time.Duration) float64 {
		return float64(all[len(all)*percent/100]-less) / float64(time.Millisecond)
	}
	return fmt.Sprintf("excess %.2f / %.1f / %.1f ms, readers' lag %.1f / %.1f, %d cuts/s (%d usual), doubts %d / %d",
		at(p.waits, 50, modelRoundTrip), at(p.waits, 90, modelRoundTrip), at(p.waits, 99, modelRoundTrip),
		at(p.lags, 75, 0), at(p.lags, 99, 0), p.cuts/seconds, p.usualCuts/seconds,
		p.doubts[len(p.doubts)/2], p.doubts[len(p.doubts)*99/100])
}

// quietMachine has the times of journal/short-gates.md.
var quietMachine = machine{
	writesPerSecond: 1200, live: true,
	travel: 250 * us, alone: 330 * us, checkpoint: 4400 * us, checkpointEvery: 130,
	promptSeal: 250 * us, usualSeal: 400 * us, health: 400 * us,
	encodeCut: 150 * us, encodeWrite: 200 * us, commit: 1400 * us,
}

// BenchmarkRulesForCuts prints what the pipeline's rules make of a machine, on a virtual clock.
func BenchmarkRulesForCuts(b *testing.B) {
	for _, live := range []bool{true, false} {
		for _, rate := range []float64{100, 600, 1200, 2000} {
			m := quietMachine
			m.live, m.writesPerSecond = live, rate
			fmt.Printf("live readers %-5v %4.0f writes/s: %v\n", live, rate, m.play())
		}
		m := quietMachine
		m.live, m.clients, m.alone = live, 384, 210*us
		p := m.play()
		fmt.Printf("  a flood makes %d/s, with the app idle for %d%%: %v\n",
			p.written/int(modelLength/time.Second), 100*p.appIdle/modelLength, p)
	}
}
