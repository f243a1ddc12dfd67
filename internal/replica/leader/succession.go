package leader

import (
	"slices"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// start is what a release's app did with its state until it was healthy.
type start struct {
	of    release.Release
	mount capture.Stats
}

// noteStart passes over an app that found nothing because it had yet to store anything.
func (l *Leader) noteStart(of release.Release, mount capture.Stats, onOwnData bool) {
	if onOwnData || mount.Found > 0 {
		l.cfg.Memory.lastStart.Store(&start{of, mount})
	}
}

// Rehearse starts a release on a private view, and returns that mount's figures. An error says that they are partial.
type Rehearse func(release.Release) (capture.Stats, error)

// Succession returns what the start of a pending release is compared with. If this node has not seen the current
// release start on its data, it finds out by rehearse, unless that is nil.
func (l *Leader) Succession(pending release.Release, rehearse Rehearse) statecheck.Succession {
	current := l.cfg.Store.Releases().Current
	if pending.IsForced() || pending.HasAppOf(current) || !l.hasData() {
		return statecheck.Succession{}
	}
	s := statecheck.Succession{State: current.Spec.Replicated()}
	mount, known := l.startOf(current)
	if p := l.Primary(); !known && p != nil && p.Release() == current.Number && rehearse != nil {
		p.AwaitFirstRun(l.ctx) // The deploy may have woken it a moment ago.
		mount, known = l.startOf(current)
	}
	judged := l.JudgedFor(pending)
	missed := statecheck.Missed(judged, current.Spec, mount)
	soughtInVain := mount.Found == 0 && mount.Lookups > 0 || len(missed) > 0 // It may have stored those files since.
	if (!known || soughtInVain) && rehearse != nil {
		if seen, err := rehearse(current); err == nil || seen.Found > 0 {
			mount, missed = seen, statecheck.Missed(missed, current.Spec, seen)
			l.noteStart(current, mount, true)
		} else {
			s.Assumed = !known
		}
	}
	s.OpensAtStart, s.FindsAtStart = mount.Files > 0 || s.Assumed, mount.Found > 0 || s.Assumed
	s.FindsIn = slices.DeleteFunc(judged, func(dir spec.Directory) bool {
		return !s.Assumed && slices.Contains(missed, dir)
	})
	return s
}

// JudgedFor returns those directories of [statecheck.Judged] that have data.
func (l *Leader) JudgedFor(pending release.Release) []spec.Directory {
	view := l.cfg.Store.Volume.View()
	defer view.Close()
	isEmpty := func(dir spec.Directory) bool { return !layout.HasDataIn(view, dir.InVolume) }
	return slices.DeleteFunc(statecheck.Judged(l.cfg.Store.Releases().Current.Spec, pending.Spec), isEmpty)
}

func (l *Leader) startOf(r release.Release) (_ capture.Stats, known bool) {
	if last := l.cfg.Memory.lastStart.Load(); last != nil && last.of.HasAppOf(r) {
		return last.mount, true
	}
	return capture.Stats{}, false
}

// markLeftovers must precede each primary's start.
func (l *Leader) markLeftovers(head *volume.View) {
	mayLeaveSome := l.onTrial != nil && l.onTrial.MayBeCut() && !l.onTrial.Release.HasAppOf(l.cfg.Store.Releases().Current)
	if err := statecheck.LoadLeftovers(head).Mark(head, mayLeaveSome); err != nil {
		l.cfg.Sandbox.Logger.Warn("the files of a failed release cannot be told from the data", "error", err)
	}
}

// WithoutLeftovers returns a new release's figures as they are judged. See [statecheck.Leftovers].
func (l *Leader) WithoutLeftovers(atStart capture.Stats) capture.Stats {
	view := l.cfg.Store.Volume.View()
	defer view.Close()
	return statecheck.LoadLeftovers(view).Discount(atStart)
}
