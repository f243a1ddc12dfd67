// Package archiver ships a service's committed history to its archive.
//
// The log has the time of each cut. The member that leads ships: a segment every two seconds while
// entries commit, an increment whenever the log since the last would take long to replay, and now and then a base.
// It learns from the store where the last leader stopped, so a failover or a move costs no new base.
//
// Writes never wait for it. It reads the log that is kept for absent members, and if that has moved on, it records
// a gap and begins again with a base.
//
// An Archiver has no timer, and has goroutines only while it has work. They have ended when [Archiver.Stop] returns.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// shipInterval is a little less than two ticks.
	shipInterval = 1500 * time.Millisecond
	// lagWarning is the lag at which the tenant is told.
	lagWarning = 15 * time.Second
	// stopTimeout is how long a member that stops may take over its last segment.
	stopTimeout = 2 * time.Second
	// maxReleases bounds those that wait.
	maxReleases = 64
)

// Config is what an Archiver works with. Its functions are called without any lock, unless they say otherwise.
type Config struct {
	Service id.Service
	Tenant  id.Tenant
	Stores  *archive.Stores
	Slots   *Slots
	Vault   *release.Vault
	// Record returns the service's record in the catalog.
	Record func() catalog.Service
	// Restarts returns the group's committed ones and the places of the latest, or false if they are not known yet.
	Restarts func() (lineage.Restarts, []group.RestartPlace, bool)
	// Entries returns some committed entries from the first index on, or none if the log no longer has that one.
	Entries func(from, through id.Index) ([]group.Entry, error)
	// Hold keeps the copy open until letGo is called. The volume is nil if there is no copy, or if it is suspended
	// and open is false.
	Hold func(open bool) (v *volume.Volume, letGo func())
	// WriteImage writes a packed image.
	WriteImage func(ctx context.Context, digest string, w io.Writer) error
	// Event adds to the service's events.
	Event func(kind, message string)
	// Clock times the work, and must not block. Now is the wall clock, which labels cuts.
	Clock func() time.Duration
	Now   func() time.Time
}

// Archiver belongs to one run of one member. It is safe for concurrent use.
type Archiver struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	rounds  *notify.Worker
	uploads sync.WaitGroup
	// roundEnded is broadcast after each round, and after the pruning that one has begun.
	roundEnded                   notify.Signal
	uploadedBytes                atomic.Int64
	wasReady, pruning, departing atomic.Bool
	// pinned is the last upload of a snapshot.
	pinned atomic.Pointer[pin]
	// held is a base whose upload has failed, and without which the segments after it are of no use.
	held atomic.Pointer[pinnedVersion]
	// retiredAt is the entry of the group's first tombstone, or zero.
	retiredAt atomic.Uint64
	// awaitsName is set from [Archiver.Found] until the incarnation has the name, or the term ends.
	awaitsName atomic.Bool
	// shipment is used only by the rounds. It is nil unless this member has found the end of its timeline.
	shipment *shipment

	mu sync.Mutex
	// term counts the times that the member has begun to lead.
	term     int
	ledSince time.Duration
	leading  bool
	// namedAt is when a founder saw its incarnation take the name. isEmpty is set until anybody may have archived it.
	namedAt time.Time
	isEmpty bool
	// departure is what a store that the service has left is still owed, or nil.
	departure *departure
	// current is the copy's release, and releases are those that wait to be stored.
	current  release.Release
	releases []release.Release
	dates    dates
	// applied is the copy's last entry. owed is the last that it applied while it led, and shipped the last stored.
	applied, owed, shipped id.Index
	// version is that of the last cut that was applied.
	version id.Version
	// owedSince is when the oldest entry that is not stored was applied, if there is one.
	owedSince time.Duration
	// wantsRound is set if there is work besides entries, and wantsBase if somebody has asked for a base.
	wantsRound, wantsBase bool
	// hurried is set if somebody waits for the next round, which then retries what has failed without a pause.
	hurried               bool
	begun, ended          int
	begunAt               time.Duration
	last                  outcome
	toldOfLag, toldOfHalt bool
	// reading is the last that was begun, or nil.
	reading *reading
	// standIn is nil unless the member keeps the version that it was given.
	standIn *standIn
}

// outcome is how a round has left the archive.
type outcome struct {
	timeline archive.Timeline
	store    string
	// incomplete is set while a base or an image that a restore would need is not stored.
	incomplete bool
	// busy is set while any upload is running or due.
	busy     bool
	gapUntil time.Time
	// recheckAt is when a round is due even without entries, or zero.
	recheckAt time.Duration
	err       error
}

// New returns an Archiver whose member does not lead.
func New(cfg Config) *Archiver {
	a := &Archiver{cfg: cfg}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.rounds = notify.NewWorker(a.round)
	return a
}

// enabled needs mu.
func (a *Archiver) enabled() bool {
	return a.current.Number != 0 && a.cfg.Stores.Archives(a.current.Spec)
}

// owes needs mu.
func (a *Archiver) owes() bool { return a.owed > a.shipped && a.enabled() }

// owe takes on all that has been applied. It needs mu.
func (a *Archiver) owe() {
	if !a.owes() {
		a.owedSince = a.cfg.Clock()
	}
	a.owed = a.applied
}

// Released reports the copy's current release, before the cut that made it so is reported.
func (a *Archiver) Released(current release.Release) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if current.Number == a.current.Number {
		return
	}
	if !a.enabled() { // It may be from now on.
		a.owedSince = a.cfg.Clock()
	} else if a.leading {
		a.releases = append(a.releases[max(0, len(a.releases)-maxReleases):], a.current)
	}
	if a.leading && a.enabled() && !a.sharesStore(a.current, current) {
		a.departure = &departure{a.releases, a.applied, a.cfg.Clock()}
		a.releases = nil
	}
	a.current, a.wantsRound = current, a.leading
}

// Lead says whether the member leads. One that has ceased to still ships what committed while it did, since
// its successor's log may begin later.
func (a *Archiver) Lead(leading bool) {
	a.NoteName()
	if !leading {
		a.awaitsName.Store(false)
		a.held.Swap(nil).close()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.isEmpty = a.isEmpty && leading
	a.leading, a.wantsRound = leading, true
	if leading {
		a.term, a.ledSince = a.term+1, a.cfg.Clock()
		a.last = outcome{incomplete: true}
		a.owe()
		a.takeOver()
	}
	if a.enabled() {
		a.rounds.Raise()
	}
}

// Tick must be called about once a second.
func (a *Archiver) Tick(asleep bool) {
	a.mu.Lock()
	if asleep && !a.owes() {
		a.dates.points = nil
	}
	a.tendStandIn()
	// A round that finds the archive turned off ends the uploads.
	hasWork := a.owes() || a.departure != nil || a.wantsRound && (a.enabled() || a.last.busy)
	isRecheckDue := a.leading && a.last.recheckAt != 0 && a.cfg.Clock() >= a.last.recheckAt
	if (hasWork || isRecheckDue) && a.cfg.Clock()-a.begunAt >= shipInterval {
		a.rounds.Raise()
	}
	lagging, told, err := a.leading && a.lag() >= lagWarning, a.toldOfLag, a.last.err
	caughtUp := told && !lagging && a.leading && a.enabled()
	hasHalted := a.isHalted() && !a.toldOfHalt
	a.toldOfLag, a.toldOfHalt = lagging, a.isHalted()
	a.mu.Unlock()
	if hasHalted {
		a.cfg.Event("archive-halted", "the service is not being archived, and writes go on: "+haltedProblem)
	}
	if lagging && !told {
		a.cfg.Event("archive-lagging", fmt.Sprintf("the archive is over %v behind, and writes go on: %v",
			lagWarning, cmp.Or(err, errors.New("its store is slow"))))
	} else if caughtUp {
		a.cfg.Event("archive-caught-up", "the archive is up to date again")
	}
}

const haltedProblem = "its primary's node was started without --archive"

// isHalted reports that the member leads a service which other nodes would archive. It needs mu.
func (a *Archiver) isHalted() bool {
	return a.leading && a.current.Number != 0 && a.cfg.Stores.Lacks(a.current.Spec)
}

// lag needs mu.
func (a *Archiver) lag() time.Duration {
	if !a.owes() {
		return 0
	}
	return a.cfg.Clock() - a.owedSince
}

// NeedsLog reports whether the log has entries that wait to be shipped.
func (a *Archiver) NeedsLog() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owes() || a.departure != nil || a.standIn != nil
}

// IsOn reports whether the service is archived.
func (a *Archiver) IsOn() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.enabled()
}

// Status returns nil unless the member leads, and its service is archived.
func (a *Archiver) Status() *status.Archive {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isHalted() {
		lag := a.cfg.Clock() - a.ledSince
		return &status.Archive{
			Store: "the cluster's store", LagSeconds: lag.Seconds(), Incomplete: true, Problem: haltedProblem,
		}
	} else if !a.leading || !a.enabled() {
		return nil
	}
	s := &status.Archive{
		Store: a.last.store, Keep: a.cfg.Stores.KeepOf(a.cfg.Tenant, a.current.Spec.Archive), LagSeconds: a.lag().Seconds(),
		Incomplete: a.last.incomplete, GapUntil: a.last.gapUntil, UploadedBytes: a.uploadedBytes.Load(),
	}
	if a.last.err != nil {
		s.Problem = a.last.err.Error()
	} else if a.lag() >= lagWarning {
		s.Problem = "its store is slow"
	}
	return s
}

// Stop makes one short attempt at what has not been shipped. The log must still be open.
func (a *Archiver) Stop() {
	ctx, cancel := context.WithTimeout(a.ctx, stopTimeout)
	defer cancel()
	a.mu.Lock()
	before := a.begun
	a.mu.Unlock()
	a.Lead(false)
	_ = a.roundEnded.Until(ctx, func() bool { // The next leader ships what is left.
		a.mu.Lock()
		defer a.mu.Unlock()
		return !a.owes() || a.ended > before
	})
	a.mu.Lock()
	a.cancel() // No reading begins after this.
	a.mu.Unlock()
	a.rounds.Stop()
	a.uploads.Wait()
	a.held.Swap(nil).close()
	a.mu.Lock()
	pinned := a.standIn
	a.standIn = nil
	a.mu.Unlock()
	pinned.close()
}

// pin is an upload that keeps a version's blocks on the disk.
type pin struct {
	version id.Version
	cancel  context.CancelCauseFunc
}

// Relieve gives up a snapshot that may keep replaced blocks on the disk. One of the present version takes no room,
// and a deletion, which would free some, may be waiting for it.
func (a *Archiver) Relieve() {
	a.mu.Lock()
	present := a.version
	if a.standIn != nil && a.standIn.base.Version < present {
		a.standIn.giveUp()
	}
	a.mu.Unlock()
	if upload := a.pinned.Load(); upload != nil && upload.version < present {
		upload.cancel(errors.New("the node's disk is nearly full"))
		a.held.Swap(nil).close()
	}
}
