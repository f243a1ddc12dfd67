package archiver

// A deploy may turn the archive off, or name another store. The old one still gets the writes from before that.

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

// departurePatience is how long a store that fails is tried. That may be why the service has left it.
const departurePatience = 10 * time.Minute

// departure is what one store is still owed.
type departure struct {
	// releases ends with the last that was archived there, and through is the last entry of its time.
	releases []release.Release
	through  id.Index
	// at is by [Config.Clock].
	at time.Duration
}

// sharesStore reports whether a release is archived where an archived one is.
func (a *Archiver) sharesStore(archived, other release.Release) bool {
	was, now := archived.Spec.Archive, other.Spec.Archive
	return a.cfg.Stores.Archives(other.Spec) && was.To == now.To && was.Endpoint == now.Endpoint
}

// depart makes one attempt beside the rounds, so that a store which hangs does not hold up the next.
func (a *Archiver) depart(d *departure) {
	if d == nil || a.departing.Swap(true) {
		return
	}
	a.uploads.Go(func() {
		defer a.roundEnded.Broadcast()
		defer a.departing.Store(false)
		err := a.shipDeparture(d)
		if err != nil && a.cfg.Clock()-d.at < departurePatience {
			return
		} else if err != nil {
			a.cfg.Event("archive-gap", fmt.Sprintf("the store that the service has left lacks its last writes: %v", err))
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.departure == d {
			a.departure = nil
		}
	})
}

func (a *Archiver) shipDeparture(d *departure) error {
	last := d.releases[len(d.releases)-1]
	restarts, _, known := a.cfg.Restarts()
	in, err := a.open(last)
	if err != nil || !known {
		return err
	}
	s := &shipment{Archiver: a, ctx: a.ctx, timeline: in.Timeline(a.cfg.Service, restarts), declared: last}
	s.keep = a.cfg.Stores.KeepOf(a.cfg.Tenant, last.Spec.Archive)
	s.End, err = s.timeline.End(a.ctx)
	if err != nil || s.Through == 0 || s.Through >= d.through || s.IsRemoved {
		return err
	}
	served, err := s.servedSinceBase(last.Number)
	if err != nil {
		return err
	}
	if hadLeft, err := s.hasLeftDuring(served); err != nil || hadLeft {
		return err
	}
	s.beginning, err = s.timeline.Beginning(a.ctx)
	if err != nil {
		return err
	}
	if err := s.storeReleases(d.releases); err != nil {
		return err
	}
	return s.storeLog(d.through)
}
