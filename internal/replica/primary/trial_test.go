package primary

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// One deploy notes that all have heard of its release, just as the trial start of the next becomes healthy.
func TestAnAmendmentDoesNotUndoWhatATrialStartHasProven(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		history := release.History{{Number: 1, State: release.Current}, {Number: 2, State: release.Pending}}
		testkit.Check(t, r.primary.Amend(t.Context(), history.Store))
		started := make(chan *Primary, 1)
		r.startTime, r.proven = time.Second, func() error {
			return release.Edit((<-started).cfg.Head, func(h release.History) (release.History, error) { return h.Promote(2), nil })
		}
		r.failOver()
		defer r.primary.Stop()
		started <- r.primary
		testkit.Check(t, r.primary.Amend(t.Context(), func(head *volume.View) error {
			return release.Edit(head, func(h release.History) (release.History, error) {
				time.Sleep(2 * time.Second)
				return h.Hear(1), nil
			})
		}))
		committed := r.volume.View()
		defer committed.Close()
		if h := testkit.Must(release.Load(committed)); h.Current().Number != 2 || !h[0].Heard {
			t.Errorf("what release 2 wrote has committed with release %d as the current one, and heard is %t", h.Current().Number, h[0].Heard)
		}
	})
}

// failTrial begins a trial start that will fail in a minute.
func (r *rig) failTrial() {
	r.startTime, r.proven = time.Minute, func() error { return &UnprovenError{errors.New("it is no good")} }
	r.failOver()
}

func TestAFailedTrialStartNamesTheServicesThatItCalled(t *testing.T) {
	withRig(t, func(r *rig) {
		r.failTrial()
		r.primary.NoteCall("billing.internal")
		if <-r.primary.Done(); !strings.Contains(r.primary.Err().Error(), "billing.internal") {
			r.t.Errorf("it has ended with: %v", r.primary.Err())
		}
	})
}

func TestAFailedTrialStartHasToldNoOtherServiceAnything(t *testing.T) {
	if testkit.KnownBug(t, `the stream gave "charge"`) {
		return
	}
	withRig(t, func(r *rig) {
		r.failTrial()
		ours, apps := net.Pipe()
		conn := r.primary.HoldCall(appStream{ours})
		defer func() { _ = conn.Close() }()
		callee := r.listenTo(conn, apps, func() {})
		callee.say("charge")
		callee.expect("held")
	})
}
