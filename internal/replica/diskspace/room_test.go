package diskspace

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func budgetOn(freeBytes *int64) *Budget {
	return &Budget{
		FreeBytes: func() int64 { return *freeBytes }, LimitBytes: func() int64 { return 1 << 30 },
		Log: testkit.Must(wal.Open(crashdisk.New(1), "log", wal.Options{})).Log("s"),
	}
}

// threeDisks holds a growing service, with its primary on the first disk, its replica on the second, its witness
// on the third, and its queue on all.
type threeDisks struct {
	t          *testing.T
	seed       uint64
	free       [3]int64
	stateBytes int64
	queue      []int64
	budget     *Budget
	refusals   map[error]int
}

func (w *threeDisks) take(disks int, bytes int64) {
	for i := range disks {
		w.free[i] -= bytes
	}
}

func (w *threeDisks) report() {
	w.budget.Heard(1, []Disk{
		{Node: "replica", Votes: true, HasCopy: true, FreeBytes: w.free[1], RoomBytes: w.free[1] + w.stateBytes},
		{Node: "witness", Votes: true, FreeBytes: w.free[2], RoomBytes: w.free[2]},
	})
}

// send reports whether a request ran. For a write that did not, the account must name the disk that is to be left.
func (w *threeDisks) send(class Class, bodyBytes, growthBytes int64) bool {
	demand, ask := Demand{class, w.stateBytes, bodyBytes}, false
	err := w.budget.ForWrite(demand)
	if err == nil {
		ask, err = w.budget.Growth.ForWrite(demand)
	}
	w.refusals[err]++
	outgrown := len(w.budget.Growth.Outgrown(w.stateBytes)) > 0
	switch {
	case err == nil:
		w.stateBytes += growthBytes
		w.take(2, growthBytes)
	case class == Delete:
		w.t.Fatalf("seed %d: with %v free, a DELETE gets: %v", w.seed, w.free, err)
	case errors.Is(err, ErrReplicaFull) && !outgrown:
		w.t.Fatalf("seed %d: with %v free, a write is refused for a replica that is not replaced", w.seed, w.free)
	case errors.Is(err, ErrDiskFull) && w.budget.Wanted(w.stateBytes).Fits(w.free[0]):
		w.t.Fatalf("seed %d: with %v free, a write is refused by a primary that stays", w.seed, w.free)
	case errors.Is(err, ErrDiskFull) && CanLead(w.free[0], w.stateBytes):
		w.t.Fatalf("seed %d: with %v free, a primary could be handed back to a disk that it left", w.seed, w.free)
	}
	if outgrown && w.free[2] >= ForCopy(w.stateBytes) {
		w.free[1], w.free[2], ask = w.free[2]-w.stateBytes, w.free[1]+w.stateBytes, true
	}
	if ask {
		w.report()
	}
	return err == nil
}

func (w *threeDisks) deliver() bool {
	if len(w.queue) == 0 || !w.send(Delivery, w.queue[0], w.queue[0]) {
		return false
	}
	w.take(3, -w.queue[0])
	w.queue = w.queue[1:]
	return true
}

func TestRandomConsumersOfUnequalDisksStopNothingForGood(t *testing.T) {
	refusals := map[error]int{}
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := &threeDisks{t: t, seed: seed, refusals: refusals}
		for i := range w.free {
			w.free[i] = 300<<20 + rng.Int64N(3<<30)
		}
		w.budget = budgetOn(&w.free[0])
		w.report()
		for range 1500 {
			switch bytes, choice := 1+rng.Int64N(16<<20), rng.IntN(10); {
			case choice < 5:
				w.send(Write, bytes, bytes)
			case choice < 7 && Room(Stock, slices.Min(w.free[:]), 0) >= bytes:
				w.queue = append(w.queue, bytes)
				w.take(3, bytes)
				w.report()
			case choice == 7:
				w.deliver()
			case choice == 8:
				w.send(Delete, 0, -min(bytes, w.stateBytes))
			}
			if Room(Entry, slices.Min(w.free[:]), 0) < 0 || Room(Write, w.free[0], 0) < 0 {
				t.Fatalf("seed %d: with %v free, a small neighbour has lost a member or its writes", seed, w.free)
			}
		}
		for len(w.queue) > 0 {
			w.send(Delete, 0, -w.stateBytes)
			w.report()
			if !w.deliver() {
				t.Fatalf("seed %d: with %v free, the queue of an empty service does not drain", seed, w.free)
			}
		}
	}
	if refusals[ErrDiskFull] == 0 || refusals[ErrReplicaFull] == 0 {
		t.Errorf("some kind of disk never filled: %v", refusals)
	}
}

func TestAPinnedLogStopsWritesOnlyForADiskThatTheQuorumNeeds(t *testing.T) {
	roomy := Disk{Votes: true, FreeBytes: 8 << 30}
	full := Disk{Votes: true, FreeBytes: 200 << 20, LogBytes: 40 << 20}
	backup, learner := Disk{Votes: true, FreeBytes: 8 << 30, HasCopy: true}, Disk{FreeBytes: 8 << 30}
	for name, group := range map[string]struct {
		f      int
		others []Disk
		want   error
	}{
		"the only other voter":       {1, []Disk{full, learner}, errLogFull},
		"one of three, with f = 2":   {2, []Disk{backup, roomy, full}, nil},
		"two of three, with f = 2":   {2, []Disk{backup, full, full}, errLogFull},
		"one of the two that remain": {2, []Disk{backup, full}, errLogFull},
	} {
		budget := budgetOn(new(int64(8 << 30)))
		budget.Heard(group.f, group.others)
		if err := budget.ForWrite(Demand{Class: Write}); !errors.Is(err, group.want) || !budget.Filling() {
			t.Errorf("%s is full: a write gets %v, and the repair is hastened: %v", name, err, budget.Filling())
		}
	}
}

func TestSpareFilesLeaveRoomForWrites(t *testing.T) {
	const stateBytes = 400 << 20
	for freeBytes := int64(400 << 20); freeBytes < 8<<30; freeBytes += 90 << 20 {
		keptBytes := ForSpareFiles(freeBytes, stateBytes)
		if keptBytes <= 0 || Room(Write, freeBytes-keptBytes, stateBytes) < keptBytes {
			t.Errorf("of %d free bytes, they may take %d", freeBytes, keptBytes)
		}
	}
}
