package reader

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnOverloadIsNoticedThoughSnapshotsKeepReplacingEachOther(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r, app := &Reader{gate: newGate(time.Minute), schedule: newSchedule()}, make(chan struct{}, 1)
		var clients sync.WaitGroup
		var refused atomic.Int64
		for i := range 1400 { // in 7 s, for an app that takes 100 a second
			<-time.After(5 * time.Millisecond)
			if i%200 == 0 {
				r.install(&instance{stop: func() {}}, 0)
			}
			clients.Go(func() {
				ticket := r.gate.enqueue("")
				if r.gate.await(t.Context(), ticket) != nil {
					refused.Add(1)
					return
				}
				app <- struct{}{}
				<-time.After(10 * time.Millisecond)
				<-app
				r.gate.leave(ticket, true)
			})
		}
		if refused.Load() == 0 {
			t.Error("nothing was refused at twice the capacity")
		}
		clients.Wait()
	})
}

func TestNoReadWaitsLongBehindLongPolls(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		g := newGate(time.Minute)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 400 { // Those that are admitted are never answered.
			clients.Go(func() {
				began := time.Now()
				err := g.await(t.Context(), g.enqueue(""))
				if err != nil && !errors.Is(err, errBlocked) || time.Since(began) > 2*blockedAfter {
					t.Errorf("after %v a read got %v", time.Since(began), err)
				}
			})
			<-time.After(10 * time.Millisecond)
		}
	})
}

func TestALiveReaderWaitsForReadsThatItsLoadMakesSlow(t *testing.T) {
	for name, test := range map[string]struct {
		queued    int
		readAge   time.Duration
		wantPause bool
	}{
		"slow reads in turn, behind a queue": {100, stuckLimit / 4, true},
		"the same without a queue":           {0, stuckLimit / 4, false},
		"one long read, behind a queue":      {100, 2 * stuckLimit, false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			now := time.Now()
			in := &instance{live: true, at: &point{version: 1}, stuck: now.Add(-stuckLimit), reads: map[*read]struct{}{}}
			r := &Reader{gate: newGate(time.Minute), schedule: newSchedule(), current: in, newest: &point{version: 2}}
			in.begin(now.Add(-test.readAge))
			for range test.queued {
				r.gate.enqueue("")
			}
			r.advanceIfDue(now)
			if in.paused != test.wantPause {
				t.Errorf("%s: paused is %v", name, in.paused)
			}
			if in.paused && (r.startIfDue(now) != never || r.starting != nil) {
				t.Errorf("%s: the container is replaced while it drains", name)
			}
		})
	}
}

func TestALiveReaderWhoseReadsAreAllSlowIsGivenLongerToDrain(t *testing.T) {
	now := time.Now()
	in := &instance{live: true, at: &point{version: 1}, stuck: now.Add(-stuckLimit / 2)}
	r := &Reader{schedule: newSchedule(), current: in, newest: &point{version: 2}}
	usual := r.startIfDue(now)
	for range 100 {
		r.schedule.noteRead(stuckLimit / 4)
	}
	if loaded := r.startIfDue(now); loaded.Sub(usual) < stuckLimit {
		t.Errorf("it is replaced in %v, and with quick reads in %v", loaded.Sub(now), usual.Sub(now))
	}
}

func TestOnlyAQueueSoonAfterAFailoverIsABacklog(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r := &Reader{gate: newGate(time.Minute)}
		r.ExpectBacklog()
		if r.Backlogged() {
			t.Error("a reader without a queue has a backlog")
		}
		for range 100 {
			r.gate.enqueue("")
		}
		if !r.Backlogged() {
			t.Error("a queue is no backlog")
		}
		<-time.After(5 * time.Second)
		if r.Backlogged() || !r.gate.hasQueue() {
			t.Error("the primary would go on taking a reader's excess")
		}
	})
}
