package diskspace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fleet has many services on three disks. Each has its primary on the first, its replica on the second until that is
// lost, and its witness on the third, which may be given a copy.
type fleet struct {
	free     [3]int64
	services []*fleetService
	// heard is what the primaries know, which is late.
	heard         [3]*Notice
	account       Account
	isReplicaLost bool
	refusals      map[error]int
}

type fleetService struct {
	id     id.Service
	shares Shares
	usage  Usage
	// copyLeftBytes is what a granted copy has yet to bring to the third disk.
	copyLeftBytes     int64
	hasGrant, hasCopy bool
}

func (w *fleet) tell() {
	for i, freeBytes := range w.free {
		w.heard[i] = nil
		if freeBytes < LowBytes {
			w.heard[i] = &Notice{FreeBytes: freeBytes, Members: len(w.services), Since: time.Unix(1, 0)}
		}
	}
}

func (w *fleet) write(s *fleetService, bytes int64) error {
	holders := []Holder{
		{Node: "a", IsPrimary: true, HasCopy: true, Votes: true, Notice: w.heard[0]},
		{Node: "c", HasCopy: s.hasCopy, Votes: true, Notice: w.heard[2]},
	}
	if !w.isReplicaLost {
		holders = append(holders, Holder{Node: "b", HasCopy: true, Votes: true, Notice: w.heard[1]})
	}
	_, err := s.shares.Judge(1, holders, s.usage)
	w.refusals[err]++
	if err != nil {
		return err
	}
	s.usage.StateBytes += bytes
	w.free[0] -= bytes
	if w.isReplicaLost {
		w.free[2] -= bytes // in its copy, or in a log that cannot be truncated
		s.usage.LogBytes += bytes
	} else {
		w.free[1] -= bytes
	}
	return nil
}

// repair takes a step. A copy stops at its reserve, as a node's does.
func (w *fleet) repair(s *fleetService) {
	stepBytes := min(s.copyLeftBytes, 1<<20)
	switch {
	case !s.hasGrant:
		offer := Offer{RoomBytes: w.free[2], Neighbours: len(w.services) - 1}
		s.hasGrant = w.account.Grant(CopyRequest{s.id, s.usage.StateBytes, true}, offer)
		s.copyLeftBytes = s.usage.StateBytes
	case stepBytes == 0:
		s.hasCopy = true
		w.account.Release(s.id)
	case w.free[2] >= CopyReserveBytes-64<<20:
		w.free[2], s.copyLeftBytes = w.free[2]-stepBytes, s.copyLeftBytes-stepBytes
		w.account.NoteProgress(s.id, s.usage.StateBytes, s.usage.StateBytes-s.copyLeftBytes)
	}
}

func TestNoMixOfServicesTakesADiskBelowItsFloor(t *testing.T) {
	refusals, copies := map[error]int{}, 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := &fleet{refusals: refusals}
		for i := range w.free {
			w.free[i] = 400<<20 + rng.Int64N(2<<30)
		}
		for i := range 2 + rng.IntN(200) {
			w.services = append(w.services, &fleetService{id: id.Service{Name: fmt.Sprint("s", i)}})
		}
		quiet, busy, lostAt := w.services[0], w.services[1:], rng.IntN(8000)
		for step := range 12000 {
			if step%20 == 0 {
				w.tell()
			}
			w.isReplicaLost = step >= lostAt
			s := busy[rng.IntN(len(busy))]
			if w.isReplicaLost && rng.IntN(2) == 0 {
				w.repair(s)
			} else {
				_ = w.write(s, rng.Int64N(1<<20)) // It is counted.
			}
			if step%1000 == 0 && w.write(quiet, 200) != nil {
				t.Fatalf("seed %d: with %v free, a service that hardly writes is refused", seed, w.free)
			}
			if Room(Delete, slices.Min(w.free[:]), 0) < 0 {
				t.Fatalf("seed %d: %d services have left %v free", seed, len(w.services), w.free)
			}
		}
		copies += len(slices.DeleteFunc(busy, func(s *fleetService) bool { return !s.hasCopy }))
	}
	if refusals[ErrDiskFull] == 0 || refusals[ErrReplicaFull] == 0 || copies == 0 {
		t.Errorf("some kind of disk never filled: %v, or no copy was made: %d", refusals, copies)
	}
}

func TestLargeWritesThatBeginTogetherLeaveADiskItsFloor(t *testing.T) {
	if testkit.KnownBug(t, "the writes have left [0-9]+ MiB") {
		return
	}
	w := &fleet{refusals: map[error]int{}, free: [3]int64{100 << 30, FloorBytes + 64<<20, 100 << 30}}
	for i := range 20 {
		w.services = append(w.services, &fleetService{id: id.Service{Name: fmt.Sprint("s", i)}})
	}
	w.tell()
	for _, s := range w.services {
		_ = w.write(s, 4<<20) // A refusal would do.
	}
	if w.free[1] < FloorBytes {
		t.Errorf("the writes have left %d MiB", w.free[1]>>20)
	}
}

func TestADiskThatSomethingElseHasFilledCostsOnlyItsNodesPart(t *testing.T) {
	full := &Notice{Members: 1, Since: time.Unix(1, 0)}
	for witness, want := range map[*Notice]error{nil: nil, full: ErrReplicaFull} {
		var shares Shares
		holders := []Holder{
			{Node: "backup", HasCopy: true, Votes: true, Notice: full}, {Node: "witness", Votes: true, Notice: witness},
		}
		_, _ = shares.Judge(1, holders, Usage{})
		if _, err := shares.Judge(1, holders, Usage{StateBytes: 1 << 30}); !errors.Is(err, want) {
			t.Errorf("with the witness at %+v, a write gets %v", witness, err)
		}
	}
}

func TestCopiesThatAreAskedForTogetherGetOnlyTheRoomThatThereIs(t *testing.T) {
	const stateBytes, fitting = 16 << 20, 5
	var account Account
	offer, granted := Offer{RoomBytes: CopyReserveBytes + fitting*stateBytes*5/4}, 0
	for i := range 100 {
		if account.Grant(CopyRequest{Service: id.Service{Name: fmt.Sprint(i)}, StateBytes: stateBytes}, offer) {
			granted++
		}
	}
	first, last := id.Service{Name: "0"}, id.Service{Name: "99"}
	if granted != fitting || account.RoomForCopy(first, offer) < ForCopy(stateBytes) {
		t.Errorf("%d copies were granted, and the first is left %d bytes", granted, account.RoomForCopy(first, offer))
	}
	account.Release(first)
	if account.RoomForCopy(last, offer) < ForCopy(stateBytes) {
		t.Error("the room of a copy that has failed is still kept")
	}
}

func TestTheOverdraftsOfANodesMembersAreBoundedTogether(t *testing.T) {
	const entryBytes = 1 << 20
	freeBytes, account := int64(FloorBytes-1), new(Account)
	newMember := func() *Budget { return &Budget{FreeBytes: func() int64 { return freeBytes }, Account: account} }
	for range 100 {
		for member := newMember(); member.ForEntry(entryBytes) == nil; {
			freeBytes -= 2 * entryBytes // in the log, and then in the state
		}
	}
	if freeBytes < ResumeBytes || newMember().ForEntry(tinyEntryBytes) != nil {
		t.Errorf("%d MiB are left, or a quiet member can hold no election", freeBytes>>20)
	}
}

func TestPinsAreWantedBackBeforeWritesAreRefused(t *testing.T) {
	for _, stateBytes := range []int64{0, 800 << 20, 1 << 40} {
		freeBytes := int64(4 << 30)
		for !WantsPinsBack(freeBytes, stateBytes) {
			freeBytes -= 1 << 20
		}
		if !(Demand{Write, stateBytes, usualBodyBytes}).Fits(freeBytes) || freeBytes > 1<<30 {
			t.Errorf("beside a state of %d MiB, pins are kept until %d MiB are free", stateBytes>>20, freeBytes>>20)
		}
	}
}
