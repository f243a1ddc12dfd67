package primary

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
	"github.com/driftwell/driftwell/internal/spec"
)

func TestADrainedPrimaryProposesNothingUntilItResumes(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holdCommits()
		last := r.post("a", "/")
		r.expect(last, "held")
		resume, err := r.primary.drains.hold(context.Background())
		if err != nil {
			r.t.Fatal(err)
		}
		write, read := r.post("b", "/"), r.get()
		r.releaseCommits()
		r.expect(last, "1")
		r.expect(write, "held")
		r.expect(read, "held")
		resume()
		r.expect(write, "2")
		r.expect(read, "1")
	})
}

func TestADrainGivesUpOnASlowWrite(t *testing.T) {
	withRig(t, func(r *rig) {
		slow := r.post("a", "/slow")
		r.expect(slow, "held")
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		resume, err := r.primary.drains.hold(ctx)
		if !errors.Is(err, context.DeadlineExceeded) {
			r.t.Fatalf("the drain ended with %v", err)
		}
		resume()
		r.expect(r.post("b", "/"), "2")
		close(r.finishSlow)
		r.expect(slow, "1")
	})
}

func TestABacklogThatKeepsMovingIsCutQuietly(t *testing.T) {
	withRig(t, func(r *rig) {
		var backlog []*call
		for i := range usualLimit {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		for range backlog {
			<-time.After(3 * patience / 2 / usualLimit)
			r.finishSlow <- struct{}{}
		}
		for _, a := range backlog {
			<-a.done
		}
		if stats := r.primary.Stats(); stats.UnquietCuts > 0 {
			r.t.Errorf("%d of %d cuts were made with writes running", stats.UnquietCuts, stats.Cuts)
		}
	})
}

// A cold app gets through fewer writes than the gate would let in.
func TestALongBacklogInASlowAppIsCutQuietly(t *testing.T) {
	withRig(t, func(r *rig) {
		var backlog []*call
		for i := range 20 * usualLimit {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		for range backlog {
			<-time.After(patience / 5)
			r.finishSlow <- struct{}{}
		}
		for _, a := range backlog {
			<-a.done
		}
		if stats := r.primary.Stats(); stats.UnquietCuts > 0 {
			r.t.Errorf("%d of %d cuts were made with writes running", stats.UnquietCuts, stats.Cuts)
		}
	})
}

func TestASlowAppIsGivenNoMoreWritesThanItCanFinishInTime(t *testing.T) {
	withRig(t, func(r *rig) {
		const each = 5 * patience / 2
		var backlog []*call
		for i := range lane.MaxRunning {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		most := 0
		for range 5 * usualLimit {
			<-time.After(each)
			most = max(most, int(r.inApp.Load()))
			r.finishSlow <- struct{}{}
		}
		close(r.finishSlow)
		for _, a := range backlog {
			<-a.done
		}
		if wait, deadline := time.Duration(most)*each, r.primary.cfg.Spec.Limits.RequestTimeout; wait > deadline/2 {
			r.t.Errorf("%d writes ran at once, and the last would wait %v of its %v", most, wait, deadline)
		}
	})
}

func TestAfterAMissedDeadlineABacklogIsLetInGently(t *testing.T) {
	withRig(t, func(r *rig) {
		<-r.post("fatal", "/wedged").done
		var backlog []*call
		for i := range usualLimit {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		<-time.After(time.Second / 2)
		if running := r.inApp.Load(); running != 1 {
			r.t.Errorf("%d writes run at once", running)
		}
		close(r.finishSlow)
		for _, a := range backlog {
			<-a.done
		}
	})
}

func TestOverlappingSlowWritesLeaveQuietCutsForReaders(t *testing.T) {
	withRig(t, func(r *rig) {
		r.readers = spec.ReadersLive
		r.failOver()
		var writes []*call
		for quiet, spell := uint64(0), 0; spell < 5; spell++ {
			for range 400 {
				writes = append(writes, r.post(fmt.Sprint(len(writes)), "/call-out"))
				<-time.After(5 * time.Millisecond)
			}
			stats := r.primary.Stats()
			if stats.Cuts-stats.UnquietCuts == quiet {
				r.t.Errorf("no cut was quiet in the two seconds up to write %d", len(writes))
			}
			quiet = stats.Cuts - stats.UnquietCuts
		}
		for _, a := range writes {
			<-a.done
			if a.err != nil {
				r.t.Fatal(a.err)
			}
		}
	})
}

// All the writes arrive while the ledger is empty, and their answers would fill it five times.
func TestWritesThatArriveTogetherAreRefusedOrCanBeReplayed(t *testing.T) {
	withRig(t, func(r *rig) {
		const budget = 2 << 20
		r.limits = func(l *spec.Limits) { l.LedgerBytes, l.SavedAnswerBytes = budget, 256<<10 }
		r.failOver()
		var calls []*call
		for i := range 50 {
			calls = append(calls, r.post(fmt.Sprint(i), "/huge"))
		}
		time.Sleep(time.Second)
		close(r.finishSlow)
		answered := 0
		for i, c := range calls {
			if got := c.outcome(); c.err == nil {
				answered++
				if again := r.post(fmt.Sprint(i), "/huge").outcome(); !strings.HasPrefix(again, "replayed ") {
					r.t.Fatalf("the retry of write %d got %.20s", i, again)
				}
			} else if got != "refused full" {
				r.t.Fatalf("write %d got %s", i, got)
			}
		}
		if used := r.primary.Stats().LedgerBytes; answered < 7 || used > budget*9/8 {
			r.t.Errorf("%d writes ran, and the ledger has %d bytes", answered, used)
		}
	})
}
