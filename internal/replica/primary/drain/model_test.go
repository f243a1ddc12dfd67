package drain

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
)

// Whatever its steps find, a drain ends, succeeds only behind a shut gate, and holds no write until it is refused.
func TestEveryDrainEndsAndSucceedsOnlyAtRest(t *testing.T) {
	errStuck := errors.New("nothing commits")
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		flip := func() bool { return rng.IntN(2) == 0 }
		plan := Plan{Purpose: Purpose(seed % 4), Hold: 2 * time.Second, LongestWrite: time.Minute}
		plan.SparesJobs = plan.Purpose == Handover && flip()
		if plan.Purpose == Deploy || plan.Purpose == Handover {
			plan.Policy = Policy(rng.IntN(4))
		}
		d, longWrites := Begin(0, plan), rng.IntN(5)
		var now time.Duration
		var f Facts
		var step Step
		var taken []Kind
		var atRest, committed bool
		fail := func(why string) { t.Fatalf("seed %d, %+v, steps %v: %s", seed, plan, taken, why) }
		for step.Kind != Done {
			f.OutOfPatience, f.NodeStopping = f.OutOfPatience || rng.IntN(8) == 0, f.NodeStopping || rng.IntN(8) == 0
			f.Busy, f.RunsJob = flip(), flip()
			f.Late = Late{Overdue: rng.IntN(4), Endless: rng.IntN(10) / 9, Subscription: rng.IntN(2)}
			if plan.Policy == SpareAll && flip() {
				f.Late = Late{}
			}
			f.LongReads = rng.IntN(4) / 3
			f.SlowestWrite = time.Duration(rng.IntN(20)) * time.Second
			step = d.Next(now, f)
			taken, now, f.Err, f.Waited = append(taken, step.Kind), now+time.Second, nil, false
			switch step.Kind {
			case AwaitWrites:
				f.Waited = longWrites > 0 && !f.OutOfPatience && flip()
				longWrites--
			case AwaitGap:
				f.Waited = rng.IntN(4) > 0
			case Hold:
				isBriefInGap := step.Brief && taken[len(taken)-2] == AwaitGap
				if plan.Policy == SpareAll && !isBriefInGap {
					fail("a move that nobody has ordered holds writes for a slow one")
				}
				atRest, committed = rng.IntN(4) > 0, false
				if !atRest {
					f.Err = ErrUndrained
				}
				if step.Timeout < plan.Hold || step.Timeout >= lane.MaxWait {
					fail(fmt.Sprint("writes are held for ", step.Timeout))
				}
			case Reopen:
				atRest = false
			case AwaitCommits:
				f.Waited, committed = flip(), rng.IntN(4) > 0
				if !committed {
					f.Err, f.Waited = errStuck, false
				}
			case Done:
			}
			if now > 2*plan.LongestWrite {
				fail("it does not end")
			}
		}
		switch succeeded := step.Err == nil; {
		case succeeded && !atRest:
			fail("it has succeeded beside running writes")
		case succeeded && plan.Policy == SpareAll && (f.Late != Late{} || f.LongReads > 0):
			fail("a move that nobody has ordered stops a stream on a write route, or a long read")
		case succeeded && !f.NodeStopping && plan.Policy == AwaitOrGiveWay && f.Late[Overdue] > 0 &&
			now <= plan.LongestWrite:
			fail("it stops a write that it could have waited for")
		case plan.Policy != SpareAll && errors.Is(step.Err, ErrNoGap):
			fail("a client blocks a drain that somebody has ordered")
		case succeeded && plan.Purpose == Stop && !committed:
			fail("the node may stop before the last cut has committed")
		case plan.Purpose == Stop && errors.Is(step.Err, ErrGaveWay):
			fail("a stop has given way")
		case plan.Purpose == Pause && len(taken) != 2:
			fail("a pause has done more than hold writes once")
		}
	}
}

func TestAWaitIsOnlyForTheWritesThatItFound(t *testing.T) {
	var ws Writes
	poll, stream, later := &Write{Path: "/poll"}, &Write{Path: "/stream"}, &Write{Path: "/later"}
	ws.Parked(poll)
	ws.BeginStream(stream)
	wait := ws.AwaitLong()
	ws.Parked(later)
	if !ws.WouldProlong("/poll", false, true) || ws.WouldProlong("/later", false, true) {
		t.Error("only the next poll at an awaited path should be put off")
	}
	ws.Released(poll)
	ws.Released(stream)
	if wait.IsOver() {
		t.Error("the wait has ended with the head of a stream")
	}
	ws.EndStream(stream)
	if !wait.IsOver() {
		t.Error("a later write prolongs the wait")
	}
}
