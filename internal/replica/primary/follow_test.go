package primary

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStreamedWriteThatEndsWithinTheLimitIsReplayedWhateverItsClientDoes(t *testing.T) {
	random := testkit.NewRand(t)
	for range 30 {
		withRig(t, func(r *rig) {
			rows := 1 + random.IntN(5)
			pause := func() time.Duration { return time.Duration(random.IntN(290/(rows+1))) * time.Second }
			first := r.post("a", "/slow-progress")
			<-time.After(pause())
			close(r.finishSlow)
			r.expect(first, "")
			defer first.response.Close()
			defer time.AfterFunc(pause()*time.Duration(random.IntN(rows+1)), first.response.Close).Stop()
			go func() { _, _ = io.Copy(io.Discard, first.response.Stream) }()
			app := <-r.appEnds
			for range rows {
				<-time.After(pause())
				_, err := io.WriteString(app, "row")
				testkit.Check(r.t, err)
			}
			retry := r.post("a", "/slow-progress")
			r.expect(retry, "held")
			testkit.Check(r.t, app.Close())
			r.expect(retry, "replayed "+strings.Repeat("row", rows))
		})
	}
}

func TestNoCutIsQuietUntilAStreamedWriteHasEnded(t *testing.T) {
	withRig(t, func(r *rig) {
		isQuiet := func() bool {
			return !r.primary.viewer.isHiding()
		}
		s := r.subscribe(r.post("a", "/progress"))
		for _, key := range []string{"2", "3"} {
			<-time.After(4 * time.Minute)
			r.expect(r.post(key, "/"), key)
			if isQuiet() || !r.primary.Working(true) {
				r.t.Error("readers may be shown half of the write, or the service fall asleep under it")
			}
		}
		testkit.Check(r.t, s.app.Close())
		s.expect("end")
		if !isQuiet() {
			r.t.Error("readers are never shown the write")
		}
	})
}

func TestNoReaderIsShownAWriteThatWasGivenUpOnWhileTheAppStillHasIt(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		slow := r.send(r.t.Context(), &exchange.Request{Method: http.MethodGet, URI: "/abandoned", Write: true, Key: "a"})
		<-slow.done
		r.expect(slow, "no-answer")
		r.expectShown(toNone)
		close(r.finishSlow)
		r.expectShown(toSnapshots)
	})
}

func TestNoReaderIsShownHalfOfAGetThatSendsEventsPastItsTimeout(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.subscribe(r.send(r.t.Context(), &exchange.Request{Method: http.MethodGet, URI: "/stream", Write: true, Key: "a"}))
		<-time.After(time.Minute)
		r.changeUnasked("half")
		r.expectShown(toNone)
	})
}

// The write is busy with something other than its files, as with a call to another system.
func TestAMoveWaitsForAStreamedWriteThatChangesNoFileForAWhile(t *testing.T) {
	withRig(t, func(r *rig) {
		s, began := r.subscribe(r.post("a", "/progress")), time.Now()
		finish := time.AfterFunc(2*time.Minute, func() { _ = s.app.Close() })
		r.primary.drains.awaitLong(r.t.Context())
		if finish.Stop() {
			r.t.Errorf("the move would stop it after %v", time.Since(began))
		}
	})
}

func TestNoReaderIsShownHalfOfAGetThatSendsEventsForLongerThanAnyWrite(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		s := r.subscribe(r.sendKeyed("a", http.MethodGet, "/stream"))
		<-time.After(6 * time.Minute)
		r.changeUnasked("half")
		r.expectShown(toNone)
		testkit.Check(r.t, s.app.Close())
		s.expect("end")
		r.expectShown(toSnapshots)
	})
}

// The app changes its file at once, takes no lock, and works on. A direct client would be shown that change too.
func TestAReadAtThePrimaryShowsWhatARunningWriteHasDoneSoFar(t *testing.T) {
	withRig(t, func(r *rig) {
		r.subscribe(r.post("a", "/progress"))
		r.expect(r.get(), "1")
	})
}

// expectReminder expects the entry at which readers that have been shown nothing for ten seconds stop answering.
func (r *rig) expectReminder() {
	r.t.Helper()
	<-time.After(10 * time.Second)
	before := r.primary.commits.entries.Load()
	<-time.After(3 * time.Second)
	if r.primary.commits.entries.Load() == before {
		r.t.Error("readers go on answering from an old state")
	}
}

func TestReadersGiveWayToThePrimaryBesideASubscriptionOnAWriteRoute(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		withLiveReaders(t, "/healthz", func(r *rig) {
			r.subscribe(r.sendKeyed("a", method, "/stream"))
			<-time.After(time.Minute)
			r.expect(r.post("b", "/"), "2")
			r.expectShown(toNone)
			r.expectReminder()
		})
	}
}

func TestADrainWaitsForAStreamedWriteByItsPolicyAndReportsOneThatItStops(t *testing.T) {
	const timeout, limit = 30 * time.Second, app.LongestWrite
	for _, c := range []struct {
		method   string
		policy   drain.Policy
		patience time.Duration
		want     error
		after    time.Duration
	}{
		{http.MethodPost, drain.AwaitOrGiveWay, time.Hour, nil, limit},
		{http.MethodPost, drain.AwaitOrGiveWay, time.Minute, drain.ErrGaveWay, time.Minute},
		{http.MethodPost, drain.SpareAll, time.Hour, drain.ErrNoGap, drain.GapPatience},
		{http.MethodPost, drain.AwaitOverdue, time.Hour, nil, limit},
		{http.MethodPost, drain.AwaitOverdue, time.Minute, nil, time.Minute},
		{http.MethodPost, drain.StopOverdue, time.Hour, nil, timeout},
		{http.MethodGet, drain.AwaitOrGiveWay, time.Hour, nil, timeout},
		{http.MethodGet, drain.SpareAll, time.Hour, drain.ErrNoGap, timeout},
	} {
		withRig(t, func(r *rig) {
			ctx, began := r.t.Context(), time.Now()
			patience, cancel := context.WithTimeout(ctx, c.patience)
			defer cancel()
			s := r.subscribe(r.sendKeyed("a", c.method, "/stream"))
			move := func() error {
				plan := drain.Plan{Purpose: drain.Handover, Policy: c.policy, Hold: drain.LongestHold}
				_, resume, err := r.primary.Drain(ctx, DrainOrder{plan, ctx, patience, ctx, ctx})
				resume()
				return err
			}
			other := time.AfterFunc(c.after-time.Second, func() { r.expect(r.post("b", "/"), "2") })
			if err := move(); !errors.Is(err, c.want) || other.Stop() || time.Since(began) > c.after+time.Second {
				t.Errorf("%+v: after %v, got %v", c, time.Since(began), err)
			}
			if isTold := r.toldOfStop.Swap(0) == 1; isTold != (c.want == nil) {
				t.Errorf("%+v: that the tenant is told of a stopped write is %v", c, isTold)
			}
			testkit.Check(r.t, s.app.Close())
			s.expect("end")
			<-time.After(aMoment)
			testkit.Check(r.t, move())
			if r.toldOfStop.Load() > 0 {
				t.Errorf("%+v: a write that has ended is reported", c)
			}
		})
	}
}
