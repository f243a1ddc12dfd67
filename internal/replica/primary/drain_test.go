package primary

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestADrainedPrimaryProposesNothingUntilItResumes(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holdCommits()
		last := r.post("a", "/")
		r.expect(last, "held")
		resume, err := r.primary.Drain(context.Background())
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
		resume, err := r.primary.Drain(ctx)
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
		var backlog []*attempt
		for i := range maxPromptWrites {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		for range backlog {
			<-time.After(3 * patience / 2 / maxPromptWrites)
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
		var backlog []*attempt
		for i := range 20 * maxPromptWrites {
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
		var backlog []*attempt
		for i := range maxRunningWrites {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		most := 0
		for range 5 * maxPromptWrites {
			<-time.After(each)
			r.primary.gate.mu.Lock()
			most = max(most, len(r.primary.gate.running))
			r.primary.gate.mu.Unlock()
			r.finishSlow <- struct{}{}
		}
		close(r.finishSlow)
		for _, a := range backlog {
			<-a.done
		}
		if wait, deadline := time.Duration(most)*each, r.primary.gate.queue.deadline; wait > deadline/2 {
			r.t.Errorf("%d writes ran at once, and the last would wait %v of its %v", most, wait, deadline)
		}
	})
}

func TestAfterAMissedDeadlineABacklogIsLetInGently(t *testing.T) {
	withRig(t, func(r *rig) {
		<-r.post("fatal", "/overdue").done
		var backlog []*attempt
		for i := range maxPromptWrites {
			backlog = append(backlog, r.post(fmt.Sprint(i), "/slow"))
		}
		<-time.After(waryStallTime / 2)
		r.primary.gate.mu.Lock()
		running := len(r.primary.gate.running)
		r.primary.gate.mu.Unlock()
		if running != 1 {
			r.t.Errorf("%d writes run at once", running)
		}
		close(r.finishSlow)
		for _, a := range backlog {
			<-a.done
		}
	})
}
