package placement_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

// Until its copy has come, b2 cannot vote, so a primary at b1 would cross the ocean for every request.
func TestNoMoveCountsOnAVoterWhoseCopyIsInTransit(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.StateBytes, w.MaxCopies = 8<<30, 4
	w.node("b2").Holds = placement.Arriving
	demand := map[id.Site]placement.Demand{
		"b1": {Writes: 700, PrimaryReads: 2800}, "a1": {Writes: 400, PrimaryReads: 1600},
	}
	if step, _ := w.run(demand, time.Minute); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.node("b2").Holds = placement.Ready
	w.expect(demand, placement.Move, "b1")
}

var oneVisitor = map[id.Site]placement.Demand{"b1": {Writes: 1, PrimaryReads: 4}}

func TestOneVisitorRestartsASlowAppOnlyByStaying(t *testing.T) {
	for restart, want := range map[placement.Restart]struct{ soon, ever bool }{
		{Start: 50 * time.Millisecond}:                      {true, true},
		{Start: 30 * time.Second}:                           {false, true},
		{Start: 30 * time.Second, Hidden: 30 * time.Second}: {false, true},
		{Stop: 10 * time.Second}:                            {false, true},
		{Streams: 1}:                                        {false, false},
	} {
		for limit, moves := range map[time.Duration]bool{5 * time.Minute: want.soon, 2 * time.Hour: want.ever} {
			w := newWorld(t, "a1", "b1")
			w.MaxCopies, w.Restart = 2, restart
			if step, _ := w.run(oneVisitor, limit); (step.Kind == placement.Move) != moves {
				t.Errorf("with %+v the step within %v is %+v", restart, limit, step)
			}
		}
	}
}

func TestAReaderOfPagesEarnsAShortRestartSoonerThanALongOne(t *testing.T) {
	page := map[id.Site]placement.Demand{"b1": {PrimaryReads: 10}}
	for start, want := range map[time.Duration]struct{ least, most int }{
		3 * time.Second: {2, 10}, 8 * time.Second: {15, 100},
	} {
		w := newWorld(t, "a1", "b1", "b2")
		w.MaxCopies, w.Start = 3, start
		pages := 0
		for step := (placement.Step{}); step.Kind != placement.Move && pages <= want.most; pages++ {
			if step, _ = w.run(page, time.Second); step.Kind != placement.Move {
				step, _ = w.run(nil, 9*time.Second)
			}
		}
		if pages < want.least || pages > want.most {
			t.Errorf("an app that starts in %v moved after %d pages", start, pages)
		}
	}
}

func TestAVisitorsOwnStreamDoesNotKeepThePrimaryAway(t *testing.T) {
	for streams, moves := range map[int]bool{1: true, 2: false} { // The second is somebody else's.
		w := newWorld(t, "a1", "b1")
		w.MaxCopies, w.Streams, w.streamsAt = 2, streams, map[id.Site]int{"b1": 1}
		if step, _ := w.run(oneVisitor, 5*time.Second); step.Kind == placement.Move {
			t.Errorf("a stream was closed for a glance: %+v", step)
		}
		if step, _ := w.run(oneVisitor, time.Hour); (step.Kind == placement.Move) != moves {
			t.Errorf("with %d streams open, the step is %+v", streams, step)
		}
	}
}

func TestOneShortVisitIsNotFollowedByASlowAppsRestart(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.MaxCopies, w.Start = 2, 30*time.Second
	w.run(oneVisitor, 5*time.Minute)
	if step, _ := w.run(nil, 2*time.Hour); step.Kind == placement.Move {
		t.Errorf("the step is %+v", step)
	}
}

func TestOneVisitorDoesNotRestartASlowAppThatOthersAreUsing(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.MaxCopies, w.Start = 2, 30*time.Second
	demand := map[id.Site]placement.Demand{"a1": oneVisitor["b1"], "b1": oneVisitor["b1"]}
	if step, _ := w.run(demand, 2*time.Hour); step.Kind == placement.Move {
		t.Errorf("the step is %+v", step)
	}
}

func TestNoCopyIsMadeForAMoveThatWouldBeDeclined(t *testing.T) {
	w := newWorld(t, "a1", "a2")
	w.Streams = 1
	if step, outlook := w.run(oneVisitor, time.Hour); len(outlook.Steps) > 0 {
		t.Fatalf("with a stream open, it took %+v and wants %+v", step, outlook.Steps)
	}

	w = newWorld(t, "a1", "a2")
	w.Start = 8 * time.Second
	step, _ := w.run(oneVisitor, time.Hour)
	if step.Kind != placement.AddCopy || step.Node != "b1" {
		t.Fatalf("a visitor who stays got %+v", step)
	}
	w.planner.Took(w.Now, step)
	w.node("b1").Holds = placement.Ready
	for range 2 { // A second copy beside it may come first.
		if step, _ = w.run(oneVisitor, 5*time.Minute); step.Kind == placement.AddCopy {
			w.planner.Took(w.Now, step)
			w.node(step.Node).Holds = placement.Ready
		}
	}
	if step.Kind != placement.Move {
		t.Fatalf("the copy was followed by %+v", step)
	}
}

func TestAMoveWaitsForAScheduledJob(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.MaxCopies, w.RunsJob = 2, true
	if step, _ := w.run(strongCrowd, 10*time.Minute); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.RunsJob = false
	w.expect(strongCrowd, placement.Move, "b1")
}

func TestAMoveWaitsForAStreamedWrite(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.MaxCopies, w.StreamsWrite = 2, true
	if step, _ := w.run(strongCrowd, 10*time.Minute); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.StreamsWrite = false
	w.expect(strongCrowd, placement.Move, "b1")
}

func TestAMoveWaitsForADownload(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.MaxCopies, w.ReadsLong = 2, true
	if step, _ := w.run(strongCrowd, 10*time.Minute); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.ReadsLong = false
	w.expect(strongCrowd, placement.Move, "b1")
}

func TestNoStreamedWriteDefeatsAPin(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.planner.Memory.Orders.Pin, w.StreamsWrite, w.ReadsLong = "b1", true, true
	w.expect(nil, placement.Move, "b1")
}

func TestAPinWaitsForAScheduledJob(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.planner.Memory.Orders.Pin, w.RunsJob = "b1", true
	if step, _ := w.run(nil, 10*time.Minute); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.RunsJob = false
	w.expect(nil, placement.Move, "b1")
}

func TestAPauseAndABacklogMakeAMoveDearer(t *testing.T) {
	var last time.Duration
	for _, restart := range []placement.Restart{
		{Start: 3 * time.Second, Hidden: 3 * time.Second},
		{Start: 3 * time.Second},
		{Start: 3 * time.Second, Stop: time.Second},
		{Start: 3 * time.Second, Stop: time.Second, Queued: 1000},
	} {
		w := newWorld(t, "a1", "b1")
		w.MaxCopies, w.Restart = 2, restart
		began := w.Now
		w.expect(strongCrowd, placement.Move, "b1")
		took := w.Now.Sub(began)
		if took <= last {
			t.Errorf("with %+v the move came after %v, and a cheaper one after %v", restart, took, last)
		}
		last = took
	}
}

func TestASwingIsNotForgottenWhileItLasts(t *testing.T) {
	for _, every := range []time.Duration{5 * time.Second, 12 * time.Second, 16 * time.Second} {
		w, moves := newWorld(t, "a1", "b1"), 0
		w.MaxCopies = 2
		for at := time.Duration(0); at < 30*time.Minute; at += time.Second {
			demand := map[id.Site]placement.Demand{[]id.Site{"b1", "a1"}[at/every%2]: {Writes: 100}}
			if step, _ := w.run(demand, time.Second); step.Kind == placement.Move {
				w.planner.Took(w.Now, step)
				w.Primary, moves = step.Node, moves+1
			}
		}
		if moves > 4 {
			t.Errorf("%d moves in half an hour of swings every %v", moves, every)
		}
	}
}

func TestThePrimaryDoesNotLeaveForANodeThatIsShortOfProcessors(t *testing.T) {
	w := newWorld(t, "a1", "b1")
	w.MaxCopies, w.CPUs = 2, 2
	w.node("a1").Free.CPUs, w.node("b1").Free.CPUs = 3, 1
	if step, _ := w.run(strongCrowd, time.Minute); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.node("b1").Free.CPUs = 3
	w.expect(strongCrowd, placement.Move, "b1")
}

func TestAMoveAndACopyGoToTheCalmerMachine(t *testing.T) {
	w := newWorld(t, "a1", "b1", "b2")
	w.MaxCopies, w.node("b1").Health.Peak = 3, 0.4
	w.expect(strongCrowd, placement.Move, "b2")

	w = newWorld(t, "a1", "a2")
	w.node("b1").Holds, w.node("b1").Health.Peak = placement.Log, 0.4
	w.Nodes = append(w.Nodes, placement.Node{Name: "calm", Site: "b1", Usable: true, Free: roomy})
	w.expect(strongCrowd, placement.AddCopy, "calm")
}

func TestAMachineThatIsCalmOnlyForBeingIdleIsPassedOver(t *testing.T) {
	t.Run("by a move", func(t *testing.T) {
		w := newWorld(t, "a1", "b1", "b2")
		w.MaxCopies, w.node("b1").Health.Forecast = 3, 0.2
		w.expect(strongCrowd, placement.Move, "b2")
	})
	t.Run("by a copy, for the next site", func(t *testing.T) {
		w := newWorld(t, "a1", "a2")
		w.node("b1").Health.Forecast = 0.2
		w.expect(strongCrowd, placement.AddCopy, "b2")
	})
	t.Run("by a copy, for its neighbour", func(t *testing.T) {
		w := newWorld(t, "a1", "a2")
		w.node("b1").Health.Forecast = 0.06
		w.Nodes = append(w.Nodes, placement.Node{Name: "calm", Site: "b1", Usable: true, Free: roomy})
		w.expect(strongCrowd, placement.AddCopy, "calm")
	})
}

func TestAForecastAloneMovesNothing(t *testing.T) {
	w := newWorld(t, "b1", "b2")
	w.node("b1").Health.Forecast = 0.3
	w.expect(strongCrowd, "", "")
}

func TestThePrimaryGoesToASiteHalfwayOnlyIfThatStaysBest(t *testing.T) {
	w := newWorld(t, "a1", "b1", "c1")
	w.MaxCopies, w.Network = 3, placement.NewNetwork(
		[]id.Site{"a1", "a2", "b1", "b2", "c1", "c2"}, func(a, b id.Site) time.Duration {
			if a[0] == b[0] {
				return 10 * time.Millisecond
			} else if a[0] == 'c' || b[0] == 'c' {
				return 100 * time.Millisecond
			}
			return 220 * time.Millisecond
		})
	twoEnds := map[id.Site]placement.Demand{"a1": {Writes: 450}, "b1": {Writes: 450}, "c1": {Writes: 100}}
	if step, _ := w.run(twoEnds, 25*time.Second); step.Kind == placement.Move {
		t.Fatal(step)
	}
	w.expect(twoEnds, placement.Move, "c1")
}
