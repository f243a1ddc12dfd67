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
		g.hear(group.others)
		stateMiB := int64(0)
		for ; stateMiB < lastMiB; stateMiB++ {
			if _, err := g.ForWrite(group.f, Demand{Write, stateMiB * mib, 0}); err != nil {
				break
			}
		}
		_, afterDelete := g.ForWrite(group.f, Demand{Class: Write})
		if stateMiB != group.stopsMiB || afterDelete != nil {
			t.Errorf("%s: it stops at %d MiB, and once it is empty gets %v", name, stateMiB, afterDelete)
		}
	}
}

func TestAServiceThatDoesNotGrowOutlivesAReplicasFullDisk(t *testing.T) {
	const stateBytes = 1 << 30
	var g Growth
	g.hear([]Disk{{RoomBytes: stateBytes + FloorBytes, HasCopy: true}})
	for range 3 {
		if _, err := g.ForWrite(1, Demand{Write, stateBytes, 0}); err != nil {
			t.Error(err)
		}
	}
}

func TestAQueueThatHasFilledTheDiskCanStillDeliver(t *testing.T) {
	if !(Demand{Delivery, 1 << 40, 16 << 20}).Fits(QueueReserveBytes) {
		t.Error("a delivery needs more than the queue leaves")
	}
}
