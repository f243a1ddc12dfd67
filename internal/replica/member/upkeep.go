package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/store"
)

const (
	// A sleeping member keeps this much of its app's output.
	sleepingOutputBytes = 8 << 10
	// sleepingLogBytes is the log kept by a member that fell asleep with no other away.
	// Each entry takes memory, and no member has any to catch up on.
	sleepingLogBytes = 256 << 10
	// The log to keep is changed only by more than one part in retainSteps.
	retainSteps = 64
	// diskFullInterval spaces out the wake-ups of a reconciler whose disk is full.
	diskFullInterval = 50 * time.Millisecond

	// The log's scrub is slower than the volume's, since each entry is a read of its own.
	logScrubStepBytes   = 1 << 20
	logScrubStepEntries = 512
	// restPerSleepingScrub keeps scrubbing sleeping copies to a tenth of the time, however large they are.
	restPerSleepingScrub = 9
)

// roomForWrite returns why the primary must refuse a request for want of disk. A full disk wakes the
// reconciler, which may find a member with more space.
func (r *run) roomForWrite(l *Lead, req *exchange.Request) error {
	class := diskspace.Write
	if req.Method == http.MethodDelete {
		class = diskspace.Delete
		r.names.Relieve()
	} else if req.Queued {
		class = diskspace.Delivery
	}
	err := l.Reconciler.RoomForWrite(class, req.Body.Len())
	if errors.Is(err, diskspace.ErrDiskFull) && r.node.Clock()-time.Duration(r.diskFullAt.Load()) >= diskFullInterval {
		r.diskFullAt.Store(int64(r.node.Clock()))
		r.changed.Broadcast()
	}
	return err
}

// logToKeep returns how much log the member keeps for those that are behind.
func (r *run) logToKeep(freeBytes int64) int64 {
	wanted := r.space.RetainBytes(freeBytes)
	if r.archiver.IsOn() {
		wanted = max(wanted, r.space.ArchiveBytes(freeBytes))
	}
	if r.keepsLittleLog && wanted > sleepingLogBytes && !r.archiver.NeedsLog() {
		return sleepingLogBytes
	}
	return wanted
}

// fitLogTo keeps as much log as the free disk allows. A member that cannot keep up for
// want of space ends its run, so that the group knows and can replace it.
func (r *run) fitLogTo(freeBytes int64) {
	wanted := r.logToKeep(freeBytes)
	if max(wanted-r.retainedBytes, r.retainedBytes-wanted) > wanted/retainSteps {
		r.retainedBytes = wanted
		r.driver.Retain(wanted)
	}
	if r.space.Exhausted() {
		r.leftLogBytes.Store(r.space.LogBytes())
		r.fail(diskspace.ErrDiskFull)
	} else if freeBytes >= diskspace.FloorBytes {
		r.triedTruncating.Store(false)
		r.triedVoting.Store(false)
	}
}

// Scrub looks for damage in the member's log, and in its copy if it sleeps (I5). That also
// lets a sleeping leader look at its group. It returns how long the node should then rest.
func (m *Member) Scrub(ctx context.Context) (rest time.Duration) {
	began, r := time.Now(), m.view.Load().run
	if r == nil {
		return 0
	}
	if err := scrubLog(ctx, r.space.Log); err != nil {
		r.fail(fmt.Errorf("scrub: %w", err))
	}
	if m.awake() {
		return time.Since(began) // its store scrubs itself
	}
	defer m.release(lifecycle.Inspection)
	v := m.hold(lifecycle.Inspection)
	if v.store != nil {
		v.store.Scrub(ctx)
	}
	rest = restPerSleepingScrub * time.Since(began)
	if v.lead != nil {
		v.lead.Reconciler.AskMembers()
	}
	return rest
}

// scrubLog finds damage in entries that the group would otherwise count on until the very crash after which they are needed.
func scrubLog(ctx context.Context, log *wal.Log) error {
	for next, end := log.First(), log.Last()+1; next < end; {
		next = max(next, log.First())
		entries, err := log.Entries(next, min(next+logScrubStepEntries, end), logScrubStepBytes)
		if errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrUnreadable) {
			return err
		}
		// Without entries, the log was truncated meanwhile.
		if next += id.Index(len(entries)); len(entries) == 0 || next < end && !notify.Sleep(ctx, store.ScrubStepInterval) {
			break
		}
	}
	return nil
}
