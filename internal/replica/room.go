package replica

import (
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

// A node gives way in steps as its disk fills, because all its members share one
// log, and a write to it that failed would stop them all.
const (
	// Below writeReserveBytes a primary refuses writes, and no body is spooled.
	writeReserveBytes = 256 << 20
	// Below floorBytes no volume spills, no log grows and no member starts. What is
	// left is for checkpoints, which are how space comes back.
	floorBytes = 128 << 20
	// overdraftBytes of entries may pass the floor, so that a primary can finish its writes and hand over.
	overdraftBytes = 4 << 20
	// floorPatience is how long a member goes without entries before it leaves its group.
	floorPatience = 5 * time.Second

	// A log may outgrow its limit while it waits for checkpoints (I7). Writes are
	// refused once it has doubled, or grown by minLogSlackBytes if that is more.
	minLogSlackBytes = 128 << 20
	// runningBytes allows for the writes that were running when others were first refused.
	runningBytes = writeReserveBytes - floorBytes

	// frugalLogBytes is the log kept by a member that fell asleep with nobody away.
	// Each entry takes memory, and no member has any to catch up on.
	frugalLogBytes = 256 << 10
	// The log to keep is changed only by more than one part in retainSteps.
	retainSteps = 64

	// A service gives way earlier by a quarter of its state, up to this much, so that
	// the one that fills a disk is stopped while the small ones still have room.
	maxHeadroomBytes = 512 << 20
	// culpritBytes of growth, after its writes were first refused, show who that is.
	culpritBytes = 32 << 20

	// smallCommitBytes tells a commit that a client waits for from a part of a flood.
	smallCommitBytes = 64 << 10

	nudgeInterval = 50 * time.Millisecond
)

// SpoolReserveBytes is the free disk that a node's buffered bodies must leave.
const SpoolReserveBytes = writeReserveBytes

// ImageReserveBytes is the same for images, which stay, and so must leave more.
const ImageReserveBytes = writeReserveBytes + floorBytes

var (
	errDiskFull = errors.New("the node's disk is full")
	errLogFull  = errors.New("the log is full, because too few full copies are keeping up with it")
)

// room decides what one member may still put on its node's disk. It is safe for concurrent use.
type room struct {
	freeBytes  func() int64
	log        *wal.Log
	limitBytes func() int64

	overdrawnBytes atomic.Int64
	// roomyBytes is the size of the state when there was last room for its writes.
	roomyBytes atomic.Int64
	// refusingSince is when forEntry began to refuse, or nil.
	refusingSince atomic.Pointer[time.Time]
}

func (r *room) logBytes() int64 { return r.log.Bytes(r.log.First()) }

func (r *room) fullLogBytes() int64 { return r.limitBytes() + max(r.limitBytes(), minLogSlackBytes) }

// retainBytes is how much log is worth keeping for members that are away.
func (r *room) retainBytes(freeBytes int64) int64 {
	return min(r.limitBytes(), max(0, freeBytes+r.logBytes()-2*writeReserveBytes)/4)
}

// forWrite returns why a write that needs so much room should be refused, or nil.
func (r *room) forWrite(neededBytes int64) error {
	switch {
	case r.freeBytes() < writeReserveBytes+neededBytes:
		return errDiskFull
	case r.logBytes() > r.fullLogBytes():
		return errLogFull
	}
	return nil
}

func headroomBytes(stateBytes int64) int64 { return min(stateBytes/4, maxHeadroomBytes) }

// crowded reports whether an app must be told that the disk is full: its writes are
// being refused, and still it has gone on filling the disk. No other app is told,
// since its error would be saved as a request's answer, where another node has room.
func (r *room) crowded(stateBytes int64) bool {
	free := r.freeBytes() - headroomBytes(stateBytes)
	if free >= writeReserveBytes || r.roomyBytes.Load() == 0 {
		r.roomyBytes.Store(stateBytes)
	}
	return free < floorBytes && stateBytes-r.roomyBytes.Load() >= culpritBytes
}

// forDelete is forWrite for a request that is likely to free space, and so may dip into the reserve.
func (r *room) forDelete() error {
	if err := r.forWrite(0); !errors.Is(err, errDiskFull) || r.freeBytes() < floorBytes+overdraftBytes {
		return err
	}
	return nil
}

// forProposal is forEntry at a primary, which alone can stop a log from growing.
func (r *room) forProposal(entryBytes int) error {
	if r.logBytes() > r.fullLogBytes()+runningBytes {
		return errLogFull
	}
	return r.forEntry(entryBytes)
}

// forEntry returns why the log cannot take so many more bytes, or nil.
func (r *room) forEntry(bytes int) error {
	if r.freeBytes() >= floorBytes {
		r.overdrawnBytes.Store(0)
		r.refusingSince.Store(nil)
		return nil
	}
	if r.overdrawnBytes.Add(int64(bytes)) <= overdraftBytes {
		return nil
	}
	r.refusingSince.CompareAndSwap(nil, new(time.Now()))
	return errDiskFull
}

// exhausted reports whether entries have been refused for too long to hope for a checkpoint's help.
func (r *room) exhausted() bool {
	since := r.refusingSince.Load()
	return since != nil && time.Since(*since) >= floorPatience && r.freeBytes() < floorBytes
}

// roomForWrite is [room.forWrite] for the primary. A full disk wakes the steward,
// which may find another with more room.
func (s *stay) roomForWrite(req *exchange.Request, stateBytes int64) error {
	if req.Method == http.MethodDelete {
		return s.room.forDelete()
	}
	const copies = 2 // in the state and in the log
	err := s.room.forWrite(copies*req.Body.Len() + headroomBytes(stateBytes))
	if last := s.nudgedAt.Load(); errors.Is(err, errDiskFull) && (last == nil || time.Since(*last) >= nudgeInterval) {
		s.nudgedAt.Store(new(time.Now()))
		s.member.changed.Broadcast()
	}
	return err
}

// receive drops entries for which there is no room. The leader sends them again.
func (s *stay) receive(from id.Node, msg []byte) {
	if s.witness.Load() {
		s.member.use(1) // it has no other sign of its group's life
	}
	appends := driver.Appends(msg)
	if appends && len(msg) <= smallCommitBytes {
		s.member.pace.Work()
	}
	if !appends || s.room.forEntry(len(msg)) == nil {
		s.driver.Receive(from, msg)
	}
}

// tendRoom fits the member to what is now free. One that cannot keep up for want
// of room leaves, so that the group knows, and can replace it.
func (s *stay) tendRoom(freeBytes int64) {
	wanted := s.room.retainBytes(freeBytes)
	if s.frugal {
		wanted = min(wanted, frugalLogBytes)
	}
	if max(wanted-s.retainedBytes, s.retainedBytes-wanted) > wanted/retainSteps {
		s.retainedBytes = wanted
		s.driver.Retain(wanted)
	}
	if s.room.exhausted() {
		s.fail(errDiskFull)
	}
}
