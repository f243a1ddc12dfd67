package commit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
)

// startingPrimary is a model of an app that starts and ends again and again, amid all that can ask for a cut.
type startingPrimary struct {
	*Pipeline
	t       *testing.T
	random  *rand.Rand
	now     time.Duration
	version id.Version

	app                   appState
	isSealing, hasWritten bool
	// owedCalls counts the calls for which no cut has begun, and wasCut says that one has taken writes of this start.
	owedCalls int
	wasCut    bool
	// waiting counts the attempts that have not been released or refused.
	waiting int
}

type appState int

const (
	appDead appState = iota
	appStarting
	appHealthy
)

func (p *startingPrimary) newAttempt() *Attempt {
	p.waiting++
	return &Attempt{Key: ledger.Key{Text: fmt.Sprint(p.random.Uint64())}, Tell: func(step Step) {
		if step != LookUp {
			p.waiting--
		}
	}}
}

func (p *startingPrimary) stepApp() {
	switch {
	case p.app == appDead && p.MayBeginStart():
		if p.hasWritten {
			p.t.Fatal("a start may begin, though the last run's writes are in no cut")
		}
		p.app, p.wasCut = appStarting, false
		p.BeginStart()
	case p.app == appStarting && p.random.IntN(2) == 0:
		p.app = appHealthy
		p.EndStart(p.now)
	case p.app != appDead:
		p.app = appDead
		p.EndRun(p.now)
	}
}

func (p *startingPrimary) step() {
	switch p.random.IntN(12) {
	case 0:
		p.stepApp()
	case 1, 2:
		if p.app != appDead {
			p.hasWritten = true
			p.NoteWrites(p.now)
			p.NoteBurst(p.now)
		}
	case 3:
		p.Hold(p.newAttempt())
	case 4:
		p.WantCut(p.now)
	case 5:
		stale := p.newAttempt()
		p.Arrive(p.now, stale)
		p.LookedUp(p.now, stale, ledger.Stale)
	case 6:
		if p.app != appDead && p.random.IntN(4) == 0 {
			call := p.newAttempt()
			p.Hold(call)
			p.Hurry(call)
			p.owedCalls++
		}
	case 7:
		if p.IsDraining() {
			p.Resume(p.now)
		} else {
			p.Drain(p.now)
		}
	case 8:
		p.AllowPromptCuts(p.random.IntN(2) == 0)
	default:
		p.work()
	}
}

// work takes one step of a cut, and judges each seal that begins.
func (p *startingPrimary) work() {
	p.now += busyInterval
	p.Committed(p.now, 0, p.version)
	if p.isSealing {
		if p.hasWritten {
			p.version++
		}
		p.Sealed(p.now, Sealing{Version: p.version, Empty: !p.hasWritten})
		p.wasCut, p.isSealing, p.hasWritten = p.wasCut || p.hasWritten, false, false
	} else if p.TaskAt() <= p.now && p.NextTask(p.now).Kind == Seal {
		isAllowed := p.app != appStarting || p.owedCalls > 0 || p.wasCut && p.IsDraining()
		if !isAllowed {
			p.t.Fatal("a start was cut, though the app waits for no cut")
		}
		if !p.sealing.prompt || p.sealing.blocksApp {
			p.owedCalls = 0
		}
		p.isSealing = true
	}
}

func (p *startingPrimary) settle() {
	for range 8 {
		p.work()
	}
}

func TestNoSealFallsInAStartWithoutACall(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := &startingPrimary{t: t, random: rand.New(rand.NewPCG(seed, 0))}
			p.Pipeline = New(Config{Admission: admit.New(time.Hour)})
			for range 400 {
				p.step()
			}
			p.Drain(p.now)
			p.settle()
			if !p.Drained() {
				t.Error("a drain does not end")
			}
			for p.IsDraining() {
				p.Resume(p.now)
			}
			p.app = appHealthy
			p.EndStart(p.now)
			p.settle()
			if p.waiting > 0 {
				t.Errorf("%d attempts still wait, though the start is over", p.waiting)
			}
		})
	}
}
