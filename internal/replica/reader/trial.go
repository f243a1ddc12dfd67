package reader

// Under `readers: auto` nobody has vouched for the app, so no answer of a reader's is trusted by itself. Package auto
// compares them with the primary's. Such a reader is a snapshot that may change its files, and says what it changed.

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// maxEffects bounds the files that such a reader may have changed, since each read lists them.
	maxEffects = 4096
	// settleTime is how long an app may take after its answer to remove the files that it made for the read.
	// While other reads are running, the files may be theirs, and it has maxSettleTime.
	settleTime, maxSettleTime = 150 * time.Millisecond, 2 * time.Second
	// sideEffectsRefresh is how far behind it may fall while no write request commits. Reads that leave a trace at the
	// primary would otherwise keep it starting for ever.
	sideEffectsRefresh = 30 * time.Second
	// chaseTime is about how long the rest of a page takes to load from the primary, and readingTime how long a
	// user then takes to send a form.
	chaseTime, readingTime = 3 * time.Second, 30 * time.Second
)

var (
	errTooManyEffects = fmt.Errorf("it has changed over %d files", maxEffects)
	// errUnjudged keeps a read that was sent to [Reader.Serve] as the release changed from getting such an answer.
	errUnjudged = errors.New("its answers must be compared with the primary's")
)

// Writes says how far a copy has got, and when it last saw a write request end.
type Writes struct {
	Committed id.Version
	// Last is no earlier than the version that holds the last write request.
	Last id.Version
}

// Writes is kept only under `readers: auto`.
func (r *Reader) Writes() Writes {
	r.mu.Lock()
	defer r.mu.Unlock()
	writes := r.writes
	writes.Committed = r.committed
	return writes
}

// noteWrites takes the view that is about to be the newest, or nil for a version that readers must not see.
// Each write request leaves a record in the ledger, which is among the system's files.
func (r *Reader) noteWrites(version id.Version, view *volume.View) {
	if !r.cfg.Launcher.Spec.HasAutoReaders() {
		return
	}
	hasRecord := view == nil || r.newest == nil || r.newest.view.DiffersInSystem(view)
	if hasRecord {
		r.writes.Last = version
	}
	// A client that has written, or was turned away, has got its token from the primary. It will come back with that.
	now := time.Now()
	isInUse := r.current != nil && now.Sub(r.lastRead) < readingTime
	if hasRecord && isInUse || now.Before(r.chaseUntil) {
		r.demand = demand{open: true, version: version}
	}
}

// keepUp lets snapshots stand for the newest version, if that has just the files that they were started on. Many apps
// make and remove a file in order to read, so that each read at the primary gives its client a newer token.
func (r *Reader) keepUp() {
	if !r.cfg.Launcher.Spec.HasAutoReaders() {
		return
	}
	for _, in := range [...]*instance{r.current, r.starting} {
		if in == nil || in.resemblance == volume.Changed {
			continue
		}
		in.resemblance = in.base.Resembles(r.newest.view)
		if in.resemblance == volume.Same {
			in.at = r.newest
		} else if in.resemblance == volume.HasMore && in.at.superseded.IsZero() {
			in.at.superseded = time.Now()
		}
	}
	r.admitWaiters(time.Now())
}

// mayYetKeepUp returns until when the running snapshot is not replaced, since the files that it lacks may soon be gone.
func (r *Reader) mayYetKeepUp() time.Time {
	if in := r.current; in != nil && in.resemblance == volume.HasMore && r.writes.Last <= in.at.version {
		return in.at.superseded.Add(maxSettleTime)
	}
	return never
}

// refreshAfter returns how long a snapshot that is outdated goes on without a successor, if no read needs one.
func (r *Reader) refreshAfter(in *instance) time.Duration {
	if in.launcher.Spec.HasAutoReaders() && r.writes.Last <= in.at.version {
		return sideEffectsRefresh
	}
	return snapshotRefresh
}

// A Trial is a reader's answer that has not been judged.
type Trial struct {
	*exchange.Answer
	// Base is the version on which the reader was started. Later ones, up to the answer's, have the same files.
	Base id.Version
	// Files stands for all that the reader had changed by the end of the read, and is zero for nothing.
	Files uint64
	// Changed names a file that changed during the read, if any did. MadeOnly says that all such files were new.
	Changed  string
	MadeOnly bool
	// ImageRoot is the directory that holds the app's image.
	ImageRoot string

	reader *Reader
	in     *instance
	before effects
}

// effects has what a reader has changed.
type effects map[capture.Effect]struct{}

func (in *instance) effects() (effects, error) {
	list, err := in.mount.Effects()
	if len(list) > maxEffects {
		return nil, errTooManyEffects
	}
	all := make(effects, len(list))
	for _, effect := range list {
		all[effect] = struct{}{}
	}
	return all, err
}

// compare fills in what has changed since the read began.
func (t *Trial) compare(after effects) {
	t.Files, t.Changed, t.MadeOnly = 0, "", true
	note := func(effect capture.Effect, isMade bool) {
		if !effect.IsLitter {
			t.Changed, t.MadeOnly = effect.String(), t.MadeOnly && isMade
		}
	}
	for effect := range after {
		t.Files += maphash.Comparable(routeSeed, effect)
		if _, isOld := t.before[effect]; !isOld {
			note(effect, effect.IsNew)
		}
	}
	for effect := range t.before {
		if _, stays := after[effect]; !stays && !effect.IsNew {
			note(effect, false)
		}
	}
}

// Settle gives the app a moment to undo what it changed for the read, and then looks again.
func (t *Trial) Settle() {
	began := time.Now()
	for busyAt := began; t.Changed != "" && time.Since(busyAt) < settleTime && time.Since(began) < maxSettleTime; {
		time.Sleep(settleTime / 10)
		if t.MadeOnly && t.reader.isReading(t.in) {
			busyAt = time.Now()
		}
		after, err := t.in.effects()
		if err != nil {
			return
		}
		t.compare(after)
	}
}

func (r *Reader) isReading(in *instance) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(in.reads) > 0
}

// Try is [Reader.Serve] for `readers: auto`. It calls admitted, unless that is nil, just before the app gets the read.
// The answer may have any status, and may show the reader's own changes.
func (r *Reader) Try(ctx context.Context, req *exchange.Request, atLeast id.Version, admitted func()) (*Trial, error) {
	if err := r.refuseIfAvoided(req); err != nil {
		return nil, err
	}
	arrived := time.Now()
	rd, ticket, err := r.admit(ctx, req, atLeast)
	r.noteChase(err != nil)
	if err != nil {
		return nil, err
	}
	if admitted != nil {
		admitted()
	}
	r.noteURI(rd, req)
	t := &Trial{reader: r, in: rd.in, Base: rd.in.baseVersion, ImageRoot: rd.in.launcher.Image.Root}
	var after effects
	var verdict error
	t.before, verdict = rd.in.effects()
	if verdict == nil {
		t.Answer, err = rd.in.app.DoAtCopy(req)
		after, verdict = rd.in.effects()
	}
	r.gate.leave(ticket, t.Answer != nil)
	verdict = rd.in.check(verdict)
	r.finish(rd, t.Answer != nil && t.Status >= http.StatusInternalServerError, err, verdict)
	if errors.Is(err, app.ErrEndless) {
		r.mu.Lock()
		r.avoid(req.URI)
		r.mu.Unlock()
	}
	if err = errors.Join(verdict, err); err != nil {
		t.Close()
		return nil, r.refuseAnswer(err)
	}
	t.compare(after)
	t.Version, t.Timing = rd.version, exchange.Timing{Queue: rd.began.Sub(arrived), App: time.Since(rd.began)}
	return t, nil
}

// noteChase keeps snapshots following the newest version for a while after a refusal, or until a read is admitted.
func (r *Reader) noteChase(isRefused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chaseUntil = never
	if isRefused {
		r.chaseUntil = time.Now().Add(chaseTime)
	}
}

// Refresh asks for a reader at the newest version, if the running one is older.
func (r *Reader) Refresh() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if in := r.current; in != nil && r.outdated(in) {
		r.demand.add(in.at.version + 1)
		r.wakeSupervisor()
	}
}
