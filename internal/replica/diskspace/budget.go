// Package diskspace decides what a member may still put on its node's disk, and
// retains the volumes of dropped copies for as long as there is space.
//
// A node gives way in steps as its disk fills, because all its members share one
// log, and a write to it that failed would stop them all. The service that fills
// the disk gives way first. The package starts no goroutines.
package diskspace

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
)

// The steps, in free bytes, and what is allowed for between them.
const (
	// Below WriteReserveBytes a primary refuses writes, and no body is spooled.
	WriteReserveBytes = 256 << 20
	// CopyReserveBytes is the free disk at which a copy stops, well before the
	// node's log or its other members would feel the want of it.
	CopyReserveBytes = WriteReserveBytes + 64<<20
	// VoterCopyReserveBytes replaces that at a voter, whose copy may be the only repair that its group can make.
	VoterCopyReserveBytes = FloorBytes + 32<<20
	// Below FloorBytes no volume spills, no log grows and no new member starts. What is
	// left is for checkpoints, which are how space comes back.
	FloorBytes = 128 << 20
	// ResumeBytes are needed for a member to start again with its node. They cover the checkpoint of its replayed log.
	ResumeBytes = 80 << 20
	// EraseBytes are needed for one to start only to give up its copy.
	EraseBytes = 2 * overdraftBytes
	// overdraftBytes of entries may pass the floor, so that a primary can finish its writes and hand over.
	overdraftBytes = 4 << 20
	// floorPatience is how long a member goes without entries before it leaves its group.
	floorPatience = 5 * time.Second

	// A log may outgrow its limit while it waits for checkpoints (I7). Writes are
	// refused once it has doubled, or grown by minLogSlackBytes if that is more.
	minLogSlackBytes = 128 << 20
	// runningBytes allows for the writes that were running when others were first refused.
	runningBytes = WriteReserveBytes - FloorBytes

	// deleteLogBytes is how much longer than other writes a DELETE is taken, when other members' disks bound the log.
	deleteLogBytes = 16 << 20

	// A service gives way earlier by a quarter of its state, up to this much, so that
	// the one that fills a disk is stopped while the small ones still have room.
	maxHeadroomBytes = 512 << 20
	// All of a tenant's services give way earlier by an eighth of what it has beyond this much, up to this much.
	tenantStepBytes = 2 << 30
	// culpritBytes of growth, after its writes were first refused, show who that is.
	culpritBytes = 32 << 20
)

// SpoolReserveBytes is the free disk that a node's buffered bodies must leave.
const SpoolReserveBytes = WriteReserveBytes

// ImageReserveBytes and QueueReserveBytes are the same for images and queued writes, which stay, and so must leave more.
const ImageReserveBytes, QueueReserveBytes = WriteReserveBytes + FloorBytes, WriteReserveBytes + FloorBytes

var (
	// ErrDiskFull refuses what the disk has no room for.
	ErrDiskFull = errors.New("the node's disk is full")
	errLogFull  = errors.New("the log is full, because too few full copies are keeping up with it")
)

// Budget decides what one member may still put on its node's disk. It is safe for concurrent use.
type Budget struct {
	// FreeBytes asks the node's disk.
	FreeBytes func() int64
	// Log is the member's, and LimitBytes how much of it the spec wants kept.
	Log        *wal.Log
	LimitBytes func() int64
	// Growth is used while the member leads. It outlasts a leader's sleep.
	Growth Growth
	Shares Shares
	// Account is the node's. It may be nil.
	Account *Account

	overdrawnBytes atomic.Int64
	// refusedBytes is the body of the last write for which the disk had no room, until it has.
	refusedBytes atomic.Int64
	// roomyBytes is the size of the state when there was last room for its writes.
	roomyBytes atomic.Int64
	// largeCutBytes is the size of a cut that was too large for the log's limit, until the log is within that again.
	largeCutBytes atomic.Int64
	// capacityBytes is what [Budget.LimitLogTo] was last given.
	capacityBytes atomic.Int64
	// pinned is nil unless the log cannot be truncated, for want of copies.
	pinned atomic.Pointer[pinnedLog]
	// refusingSince is when ForEntry began to refuse, or nil.
	refusingSince atomic.Pointer[time.Time]
}

// pinnedLog has two sizes of a primary's log. At the first, some other member's disk is half used up by its own log.
// At the second, the disk of a voter that the quorum needs is wholly used up.
type pinnedLog struct{ fillingBytes, fullBytes int64 }

// BeginTerm forgets what the others have said in an earlier term. The app's growth is counted from its present size,
// since another primary has judged the rest.
func (r *Budget) BeginTerm(stateBytes int64) {
	r.Heard(0, nil)
	r.roomyBytes.Store(stateBytes)
	r.Growth.beginTerm(stateBytes)
}

// Heard takes what the other members that are running have told a primary. While fewer than f of them have a copy,
// no log is truncated (I7), and their disks may fill before the log reaches its limit.
func (r *Budget) Heard(f int, others []Disk) {
	r.Growth.hear(f, others)
	copies, ownBytes, pinned := 0, r.LogBytes(), &pinnedLog{math.MaxInt64, math.MaxInt64}
	var votersFullBytes []int64
	for _, d := range others {
		if d.HasCopy {
			copies++
		}
		capacity := max(LogCapacity(d.LogBytes, d.FreeBytes), culpritBytes)
		pinned.fillingBytes = min(pinned.fillingBytes, ownBytes+capacity/2-d.LogBytes)
		if d.Votes {
			votersFullBytes = append(votersFullBytes, ownBytes+capacity-d.LogBytes)
		}
	}
	if copies >= f {
		pinned = nil
	} else if voters := len(votersFullBytes); voters > 0 {
		slices.Sort(votersFullBytes)
		pinned.fullBytes = votersFullBytes[max(0, voters-f)]
	}
	r.pinned.Store(pinned)
}

// LogBytes returns the size of the member's log.
func (r *Budget) LogBytes() int64 { return r.Log.Bytes(r.Log.First()) }

func (r *Budget) usualLogBytes() int64 { return r.LimitBytes() + max(r.LimitBytes(), minLogSlackBytes) }

// fullLogBytes is the size at which the log is full. Refusing writes lets slow copies
// catch up. It is of no use against a large cut or a lost copy, so those change the size.
func (r *Budget) fullLogBytes() int64 {
	return cmp.Or(r.capacityBytes.Load(), r.usualLogBytes()+r.largeCutBytes.Load())
}

// Filling reports whether the log is past its limit and half way to being full, or half way to filling a member's disk.
func (r *Budget) Filling() bool {
	fillingBytes := (r.LimitBytes() + r.usualLogBytes()) / 2
	if pinned := r.pinned.Load(); pinned != nil {
		fillingBytes = min(fillingBytes, pinned.fillingBytes)
	}
	return r.LogBytes() > fillingBytes
}

// LimitLogTo replaces the usual limit of the log with what the members' disks can hold. Zero undoes that.
func (r *Budget) LimitLogTo(capacityBytes int64) { r.capacityBytes.Store(capacityBytes) }

// PastUsualLimit reports whether [Budget.LimitLogTo] has let the log grow too large for the usual limit.
func (r *Budget) PastUsualLimit() bool {
	return r.capacityBytes.Load() > 0 && r.LogBytes() > r.usualLogBytes()
}

// LogCapacity returns how large a member's log may grow, given its size and its node's free disk.
func LogCapacity(logBytes, freeBytes int64) int64 {
	return max(1, logBytes+freeBytes-WriteReserveBytes)
}

// RetainBytes is how much log is worth keeping for members that are away.
func (r *Budget) RetainBytes(freeBytes int64) int64 {
	return min(r.LimitBytes(), max(0, freeBytes+r.LogBytes()-2*WriteReserveBytes)/4)
}

// ArchiveBytes is how much log to keep for the archive, which reads it every two seconds. That is some for as long as
// the disk takes writes, even if none is worth keeping for members that are away.
func (r *Budget) ArchiveBytes(freeBytes int64) int64 {
	const mostBytes = 16 << 20
	return min(r.LimitBytes(), mostBytes, max(0, freeBytes+r.LogBytes()-WriteReserveBytes)/4)
}

// ForWrite returns why a request should be refused, or nil.
func (r *Budget) ForWrite(d Demand) error {
	logBytes, pinned := r.LogBytes(), r.pinned.Load()
	if d.Class == Delete && (pinned != nil || r.capacityBytes.Load() > 0) {
		logBytes -= deleteLogBytes
	}
	switch {
	case !d.Fits(r.FreeBytes()):
		if d.BodyBytes > 0 && d.BodyBytes <= usualBodyBytes {
			r.refusedBytes.Store(d.BodyBytes)
		}
		return ErrDiskFull
	case d.Class == Delete && Room(Write, r.FreeBytes(), 0) < 0: // The disk's need comes before the log's limit.
	case logBytes > r.fullLogBytes(), pinned != nil && logBytes > pinned.fullBytes:
		return errLogFull
	}
	return nil
}

// Wanted returns the write that a primary's disk must fit, or else the primary should leave it: the last that was
// refused, for as long as that would be refused again, and otherwise the smallest.
func (r *Budget) Wanted(stateBytes int64) Demand {
	d := Demand{Write, stateBytes, r.refusedBytes.Load()}
	if d.Fits(r.FreeBytes()) {
		r.refusedBytes.CompareAndSwap(d.BodyBytes, 0)
	}
	return d
}

// TenantHeadroomBytes is how much earlier again every step comes for a tenant that has so much of the disk.
func TenantHeadroomBytes(heldBytes int64) int64 {
	return min(max(0, heldBytes-tenantStepBytes)/8, tenantStepBytes)
}

// Crowded reports whether an app must be told that the disk is full: its writes are
// being refused, and still it has gone on filling the disk. No other app is told,
// since its error would be saved as a request's answer, where another node has room.
func (r *Budget) Crowded(stateBytes int64) bool {
	roomBytes := Room(Write, r.FreeBytes(), stateBytes)
	if roomBytes >= 0 || r.roomyBytes.Load() == 0 {
		r.roomyBytes.Store(stateBytes)
	}
	return r.Growth.crowded(stateBytes) || roomBytes < -runningBytes && stateBytes-r.roomyBytes.Load() >= culpritBytes
}

// ForProposal is ForEntry at a primary, which alone can stop a log from growing. cutBytes is
// the size of the entry's cut up to and including it. A log cannot be truncated inside a cut,
// so one that is very large, such as a migration's, does not count towards the limit.
func (r *Budget) ForProposal(entryBytes int, cutBytes int64) error {
	if IsLargeCut(cutBytes) {
		r.largeCutBytes.Store(max(r.largeCutBytes.Load(), cutBytes))
	} else if r.largeCutBytes.Load() > 0 && r.LogBytes() <= r.usualLogBytes() {
		r.largeCutBytes.Store(0)
	}
	if r.LogBytes() > r.fullLogBytes()+runningBytes {
		return errLogFull
	}
	return r.ForEntry(entryBytes)
}

// ForEntry returns why the log cannot take so many more bytes, or nil.
func (r *Budget) ForEntry(bytes int) error {
	if Room(Entry, r.FreeBytes(), 0) >= 0 {
		r.overdrawnBytes.Store(0)
		r.refusingSince.Store(nil)
		r.Account.repay()
		return nil
	}
	if r.overdrawnBytes.Add(int64(bytes)) <= overdraftBytes && r.Account.overdraw(bytes) {
		return nil
	}
	r.refusingSince.CompareAndSwap(nil, new(time.Now()))
	return ErrDiskFull
}

// Exhausted reports whether entries have been refused for too long to hope for a checkpoint's help.
func (r *Budget) Exhausted() bool {
	since := r.refusingSince.Load()
	return since != nil && time.Since(*since) >= floorPatience && Room(Entry, r.FreeBytes(), 0) < 0
}

// ForCopy returns the free disk that a node needs to be given a copy of a state.
func ForCopy(stateBytes int64) int64 { return stateBytes*5/4 + CopyReserveBytes }

// BarelyFits reports whether a copy could be made with so much room, and would leave the
// reserve for writes once the member's log has been truncated.
func BarelyFits(stateBytes, roomBytes, logBytes int64) bool {
	return roomBytes >= stateBytes+VoterCopyReserveBytes && roomBytes+logBytes >= stateBytes+WriteReserveBytes
}

// IsLargeCut reports whether a cut is more than the reserves of the log and the disk allow for.
func IsLargeCut(cutBytes int64) bool { return cutBytes > runningBytes }

// ForLargeCut returns the free disk that a node needs to log such a cut, and perhaps to apply it too.
func ForLargeCut(cutBytes int64, applies bool) int64 {
	if applies {
		cutBytes *= 2
	}
	return cutBytes + WriteReserveBytes
}
