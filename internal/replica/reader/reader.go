// Package reader answers reads from a copy's committed state, with a container
// of its own.
//
// An answer shows exactly one version, which is committed, was cut while no
// write request ran, and is at least the one asked for. Where that is in doubt
// the answer is dropped and the read refused, so that it goes elsewhere.
//
// A running app remembers what it has read, so its files cannot simply change
// beneath it. A snapshot reader therefore stays at one version, and is replaced
// by a fresh container when reads need a later one. It is also replaced if it
// changes a file that the spec does not call disposable, even at start-up.
//
// A live reader is one container whose files are moved on between reads. That
// is right only for a store that is built to share files between processes,
// and only under these rules, to which it looks like one more such process:
//
//  1. Each cut says which locks the primary's app holds, and which write locks
//     it has taken since the cut before.
//  2. The reader is shown only cuts at which no write lock was held. While the
//     primary's app keeps one for good, snapshot readers stand in; under any other it calls no cut quiet.
//     An app that dies
//     loses its locks, so the primary then calls no cut quiet until it has recovered.
//     Where no lock shows half-done work, the primary's report bars live readers.
//  3. Reads are drained before it moves, and whatever it changed is undone.
//  4. The primary's read locks are held on its mount.
//  5. It is replaced if the primary took a write lock where it holds a lock, or if
//     it holds a lock between reads that the primary does not. Until its successor
//     is ready it answers the reads that its version satisfies. It is stopped at once
//     if a file that it has open loses a name. Most changes of primary have this effect,
//     so [Reader.ExpectNewPrimary] makes the successor's container beforehand. An app that
//     starts quickly is then restarted on the old reader's mount, to keep its cache (heir.go).
//  6. It is demoted to a snapshot reader if it changes its files, even at start-up,
//     other than by storing into disposable ones through mmap. Undoing that is not enough,
//     because the counters by which a store notices changes could then collide with the primary's.
//     So it may change a disposable file in other ways too, if it has closed the file by the end
//     of its start-up and by each move. Otherwise it is demoted, or replaced. It may make no socket there.
//  7. It is replaced if anything that it has looked at outside `state` changes, or if it keeps a temporary file
//     there (layer.go).
//
// Containers start when reads arrive and stop when they cease. A Reader owns
// one goroutine, the supervisor, that decides all of this, one for each mount, and
// a brief one for each event. [Freshness] has one while it asks the primary.
package reader

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/capture/writelog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxWithheld is how long commits may go on arriving with none that readers may see. After
// that reads are refused, or those that need no version would fall behind without bound.
const maxWithheld = 10 * time.Second

// Config is what a Reader needs.
type Config struct {
	Volume *volume.Volume
	// Launcher's spec says which kind of reader to run. [Reader.Switch] replaces it.
	Launcher app.Launcher
	// Dir is for the Reader's mounts alone.
	Dir    string
	Logger *slog.Logger
	// Reads, if set, is told what the containers read, which a primary here would be likely to read too.
	Reads *blockset.Recent
	// OnEvent tells the tenant why a reader was restarted or demoted, or failed.
	// Repeats are thinned out.
	OnEvent func(kind, message string)
	// WriteLog and AlwaysLog are for [capture.Options].
	WriteLog  func() *writelog.Programs
	AlwaysLog bool
}

// The kinds of event.
const (
	EventRestarted = "reader-restarted"
	EventDemoted   = "reader-demoted"
	EventFailed    = "reader-failed"
)

// Stats describes a Reader.
type Stats struct {
	Kind    spec.Readers // of the next container: snapshot while a live reader is demoted
	Running bool
	Version id.Version // that the running container shows

	Served, Refused             uint64
	Starts, Advances            uint64
	Restarts, Demotions, Failed uint64
	// Refusals divides Refused by reason, such as [RefusedBusy].
	Refusals map[string]uint64
	// Unfit says what a container changed before it had given any answer, until another gives one.
	Unfit string
}

// point is a version that a reader may be shown.
type point struct {
	view       *volume.View // keeps it from being freed
	version    id.Version
	held       []locks.Lock
	superseded time.Time // when a later version was committed, if one has been
}

// Reader runs the containers that answer one member's reads. It is safe for
// concurrent use.
type Reader struct {
	cfg        Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wake       chan struct{}
	gate       *gate
	pollers    fair.Strikes  // the clients whose long polls have ended containers
	settled    notify.Signal // when a start has ended
	avoidsAny  atomic.Bool   // set once avoided has had a route

	mu        sync.Mutex
	routing   string // the digest of the launcher's spec
	committed id.Version
	newest    *point        // nil if there is none
	unshown   locks.History // the write locks taken since newest
	lockout   lockout
	avoided   avoidedRoutes
	suspected uint64 // a route

	current, starting *instance // either may be nil
	spare             *instance // see [Reader.ExpectNewPrimary]; mostly nil
	alive             int       // those three, and the ones that are finishing their reads
	created           int
	waiters           []*waiter
	lastRead          time.Time
	demand            demand

	schedule schedule
	reported map[string]time.Time // when each kind of event was last reported
	stats    Stats
}

// New returns a Reader that has nothing to show until [Reader.Committed] is called.
func New(cfg Config) *Reader {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r := &Reader{cfg: cfg, routing: cfg.Launcher.Spec.RoutingDigest(), wake: make(chan struct{}, 1), schedule: newSchedule(), reported: make(map[string]time.Time)}
	r.gate = newGate(spec.Default().Limits.RequestTimeout)
	r.stats.Refusals = make(map[string]uint64)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.goroutines.Go(r.supervise)
	return r
}

// Close kills the containers and lets go of the volume. Reads are refused.
func (r *Reader) Close() {
	r.cancel()
	r.goroutines.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.setNewest(nil)
	r.lockout.end()
}

// Committed must follow each commit of the volume, before the next, with what
// the cut said of the primary's app: whether no write request was running, and
// its mount's lock report. It may be repeated for a version, with a later report.
func (r *Reader) Committed(version id.Version, quiet bool, lockReport []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kind := r.cfg.Launcher.Spec.ReaderKind()
	if kind == spec.ReadersNone || r.cfg.Launcher.Image == nil || r.ctx.Err() != nil {
		return
	}
	var report locks.Report
	if kind == spec.ReadersLive {
		var err error
		if report, err = locks.ParseReport(lockReport); err != nil || version > r.committed+1 {
			report.Taken = locks.Everything()
		}
		r.unshown.Merge(report.Taken)
		quiet = quiet && err == nil
	}
	r.committed = version
	if quiet && r.locksAllow(version, report) {
		r.show(version, report.Held)
	} else {
		r.withhold(version)
	}
}

func (r *Reader) show(version id.Version, held []locks.Lock) {
	view, err := r.cfg.Volume.ViewAt(version)
	if err != nil {
		r.cfg.Logger.Warn("a committed version cannot be shown to readers", "version", version, "error", err)
		r.withhold(version)
		return
	}
	// The supervisor has already set a time for the next move, and no read needs an earlier one.
	isPlanned := r.current.advances() && r.newest != nil && r.current.at != r.newest && r.spare == nil
	isWanted := r.demand.open || len(r.waiters) > 0
	r.setNewest(&point{view: view, version: version, held: held})
	for _, in := range []*instance{r.current, r.starting} {
		if in != nil {
			in.taken.Merge(r.unshown)
		}
	}
	r.unshown = locks.History{}
	r.schedule.noteLocks(held)
	if r.current != nil && (isWanted || !isPlanned || r.current.rests && r.current.taken.IsFilling()) || r.demand.open {
		r.wakeSupervisor()
	}
}

// withhold notes a version that readers must not see.
func (r *Reader) withhold(version id.Version) {
	switch p := r.newest; {
	case p == nil || p.version == version:
	case p.superseded.IsZero():
		p.superseded = time.Now()
	case time.Since(p.superseded) > maxWithheld:
		r.retireAll()
		r.setNewest(nil)
	}
}

func (r *Reader) setNewest(p *point) {
	if r.newest != nil {
		r.newest.view.Close()
	}
	r.newest = p
}

// Stats returns the Reader's state and counters.
func (r *Reader) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	stats.Kind, stats.Refusals = r.kind(time.Now()), maps.Clone(stats.Refusals)
	if r.current != nil {
		stats.Running, stats.Version = true, r.current.at.version
	}
	return stats
}

// Live reports whether the spec asks for a live reader, and it is not demoted.
func (r *Reader) Live() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.kind(time.Now()) == spec.ReadersLive
}

func (r *Reader) kind(now time.Time) spec.Readers {
	if r.lockout.demoted || now.Before(r.schedule.demotedUntil) {
		return spec.ReadersSnapshot
	}
	return r.cfg.Launcher.Spec.ReaderKind()
}

// wakeSupervisor makes the supervisor look again.
func (r *Reader) wakeSupervisor() { notify.Wake(r.wake) }
