package diskspace

import "testing"

func TestAServiceStopsGrowingBeforeItFillsACopyThatItNeeds(t *testing.T) {
	const mib, lastMiB = 1 << 20, 2000
	copyWith := func(roomMiB int64) Disk { return Disk{RoomBytes: roomMiB * mib, HasCopy: true} }
	witnessWith := func(roomMiB int64) Disk { return Disk{RoomBytes: roomMiB * mib} }
	for name, group := range map[string]struct {
		f        int
		others   []Disk
		stopsMiB int64
	}{
		"no room elsewhere":        {1, []Disk{copyWith(400), witnessWith(200)}, 147},
		"some room at the witness": {1, []Disk{copyWith(400), witnessWith(800)}, 416},
		"another copy with room":   {1, []Disk{copyWith(400), copyWith(9000)}, lastMiB},
		"one of two that it needs": {2, []Disk{copyWith(400), copyWith(9000)}, 147},
		"no copy left to fill":     {1, []Disk{witnessWith(400)}, lastMiB},
	} {
		var g Growth
		g.hear(group.f, group.others)
		stateMiB := int64(0)
		for ; stateMiB < lastMiB; stateMiB++ {
			if _, err := g.ForWrite(Demand{Write, stateMiB * mib, 0}); err != nil {
				break
			}
		}
		_, afterDelete := g.ForWrite(Demand{Class: Write})
		if stateMiB != group.stopsMiB || afterDelete != nil {
			t.Errorf("%s: it stops at %d MiB, and once it is empty gets %v", name, stateMiB, afterDelete)
		}
	}
}

func TestAServiceThatDoesNotGrowOutlivesAReplicasFullDisk(t *testing.T) {
	const stateBytes = 1 << 30
	var g Growth
	g.hear(1, []Disk{{RoomBytes: stateBytes + FloorBytes, HasCopy: true}})
	for range 3 {
		if _, err := g.ForWrite(Demand{Write, stateBytes, 0}); err != nil {
			t.Error(err)
		}
	}
}

func TestAQueueThatHasFilledTheDiskCanStillDeliver(t *testing.T) {
	if !(Demand{Delivery, 1 << 40, 16 << 20}).Fits(QueueReserveBytes) {
		t.Error("a delivery needs more than the queue leaves")
	}
}

func TestAnUploadThatFitsNoReplicaIsRefused(t *testing.T) {
	for _, c := range []struct {
		bodyMiB, witnessMiB int64
		refused             bool
	}{{100, 700, false}, {900, 700, true}, {900, 9000, false}} {
		var g Growth
		g.hear(1, []Disk{{RoomBytes: 700 << 20, HasCopy: true}, {RoomBytes: c.witnessMiB << 20}})
		_, err := g.ForWrite(Demand{Write, 1, c.bodyMiB << 20})
		if _, next := g.ForWrite(Demand{Write, 1, 1}); (err != nil) != c.refused || next != nil {
			t.Errorf("%+v: it gets %v, and the next write %v", c, err, next)
		}
	}
}

func TestAJobIsStoppedBeforeItFillsTheReplicasDisk(t *testing.T) {
	const roomBytes = 700 << 20
	budget := budgetOn(new(int64(8 << 30)))
	budget.Heard(1, []Disk{{RoomBytes: roomBytes, HasCopy: true}, {RoomBytes: roomBytes}})
	stateBytes := int64(1)
	for stateBytes < roomBytes && !budget.Crowded(stateBytes) {
		stateBytes += 1 << 20
	}
	if freeBytes := roomBytes - stateBytes; Room(Delete, freeBytes, 0) < 0 || Room(Write, freeBytes, stateBytes) >= 0 {
		t.Errorf("it is stopped when the replica has %d MiB free", freeBytes>>20)
	}
	if budget.Crowded(stateBytes / 2) {
		t.Error("it is still stopped once it has shrunk")
	}
}

func TestAFileCanBeSavedAgainInPlaceThoughAReplicasDiskHasFilled(t *testing.T) {
	const fileBytes = 300 << 20
	budget, witness := budgetOn(new(int64(8<<30))), Disk{RoomBytes: 560 << 20}
	budget.Heard(1, []Disk{{RoomBytes: 8 << 30, HasCopy: true}, witness})
	budget.Crowded(fileBytes)
	budget.Heard(1, []Disk{{RoomBytes: fileBytes + 150<<20, HasCopy: true}, witness})
	for stateBytes := int64(0); stateBytes <= fileBytes; stateBytes += 1 << 20 {
		if budget.Crowded(stateBytes) {
			t.Fatalf("it is stopped at %d MiB", stateBytes>>20)
		}
	}
	if !budget.Crowded(2 * fileBytes) {
		t.Error("it is not stopped once it has doubled")
	}
}

func TestGrowthForWhichThereWasRoomIsNotBlamedLater(t *testing.T) {
	const stateBytes = 50 << 20
	var g Growth
	g.hear(1, []Disk{{RoomBytes: 8 << 30, HasCopy: true}})
	_, _ = g.ForWrite(Demand{Write, 0, stateBytes})
	g.NoteSize(stateBytes)
	g.hear(1, []Disk{{RoomBytes: stateBytes + 200<<20, HasCopy: true}})
	if _, err := g.ForWrite(Demand{Write, stateBytes, 1}); err != nil || len(g.Outgrown(stateBytes)) > 0 {
		t.Errorf("it gets %v, and has outgrown %d disks", err, len(g.Outgrown(stateBytes)))
	}
	g.NoteSize(2 * stateBytes)
	if _, err := g.ForWrite(Demand{Write, 2 * stateBytes, 1}); err == nil {
		t.Error("it may go on growing")
	}
}

func TestAPrimaryThatReturnsIsNotBlamedForWhatGrewElsewhere(t *testing.T) {
	const stateBytes, roomyBytes, shortBytes = 300 << 20, 8 << 30, 100 << 20
	for name, free := range map[string]struct{ own, replicas int64 }{
		"a replica's disk": {roomyBytes, shortBytes}, "its own disk": {shortBytes, roomyBytes},
	} {
		ownBytes := int64(roomyBytes)
		budget := budgetOn(&ownBytes)
		budget.Crowded(1)
		_, _ = budget.Growth.ForWrite(Demand{Write, 1, 1})
		budget.BeginTerm(stateBytes)
		ownBytes = free.own
		budget.Heard(1, []Disk{{RoomBytes: stateBytes + free.replicas, HasCopy: true}})
		if _, err := budget.Growth.ForWrite(Demand{Write, stateBytes, 1}); err != nil || budget.Crowded(stateBytes) {
			t.Errorf("it is stopped for %s, though it has not grown, and its writes get %v", name, err)
		}
		if !budget.Crowded(2 * stateBytes) {
			t.Errorf("it may go on filling %s", name)
		}
	}
}
