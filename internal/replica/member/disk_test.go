package member

import (
	"errors"
	"io/fs"
	"log/slog"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/partial"
	"github.com/driftwell/driftwell/internal/testkit"
)

type diskWith struct {
	disk.FS
	freeBytes int64
}

func (d *diskWith) Free(string) (int64, error) { return d.freeBytes, nil }

func (*diskWith) List(string) ([]string, error) { return nil, fs.ErrNotExist }

func TestATenantThatFillsADiskWithSmallServicesGivesWayFirst(t *testing.T) {
	const gib = 1 << 30
	space := &diskWith{freeBytes: 24 * gib}
	node := &Node{Config: Config{Logger: slog.Default(), Disk: space}}
	var members []*Member
	copyOf := func(tenant id.Tenant, bytes int64) *Member {
		m := New(node, catalog.Service{Tenant: tenant})
		m.volumeBytes, m.volumeMeasured = bytes, true
		members, space.freeBytes = append(members, m), space.freeBytes-bytes
		node.ShareDisk(members)
		return m
	}
	neighbour, own := copyOf("alice", 3*gib), copyOf("", 8*gib)
	greedy := copyOf("mallory", 0)
	for greedy.FreeBytes() >= diskspace.FloorBytes { // as far as backups go
		greedy = copyOf("mallory", gib/8)
	}
	if _, err := greedy.newRun(); !errors.Is(err, diskspace.ErrDiskFull) {
		t.Errorf("the greedy tenant's start gave %v", err)
	}
	for _, m := range []*Member{neighbour, own} {
		if free := m.FreeBytes(); free < diskspace.WriteReserveBytes+diskspace.HeadroomBytes(m.volumeBytes) {
			t.Errorf("the writes of tenant %q are refused, with %d MiB free", m.Sandbox.Tenant, free>>20)
		}
	}
}

func TestATenantsImagesAndSmallServicesLeaveALargeNeighbourItsRoom(t *testing.T) {
	const gib, stepBytes = 1 << 30, 16 << 20
	space, imageBytes := &diskWith{freeBytes: 12 * gib}, int64(0)
	node := &Node{Config: Config{Logger: slog.Default(), Disk: space}}
	node.ImageBytes = func() map[id.Tenant]int64 { return map[id.Tenant]int64{"mallory": imageBytes} }
	own, greedy := New(node, catalog.Service{}), New(node, catalog.Service{Tenant: "mallory"})
	own.volumeBytes, own.volumeMeasured, greedy.volumeMeasured = 4*gib, true, true
	take := func(bytes *int64) {
		*bytes, space.freeBytes = *bytes+stepBytes, space.freeBytes-stepBytes
		node.ShareDisk([]*Member{own, greedy})
	}
	for space.freeBytes >= diskspace.ImageReserveBytes+greedy.Sandbox.ImageHeadroom() {
		take(&imageBytes)
	}
	if node.FileRoomOf("mallory") >= 0 {
		t.Error("its scratch may grow where its images may not")
	}
	for greedy.FreeBytes() >= diskspace.FloorBytes { // as far as backups go
		take(&greedy.volumeBytes)
	}
	if free := own.FreeBytes(); free < diskspace.WriteReserveBytes+diskspace.HeadroomBytes(own.volumeBytes) {
		t.Errorf("the neighbour's writes are refused, with %d MiB free", free>>20)
	}
	if node.FileRoomOf("alice") <= 0 || own.Sandbox.ImageHeadroom() != 0 {
		t.Error("others' images and scratch files pay for it")
	}
}

func TestACopyThatIsPromisedRoomIsNotStoppedForItsTenantsShare(t *testing.T) {
	const mib = 1 << 20
	for _, stateBytes := range []int64{16 * mib, 100 * mib, 1000 * mib, 4000 * mib} {
		promised := 0
		for freeBytes := diskspace.ForCopy(stateBytes); freeBytes < stateBytes*5/4+1200*mib; freeBytes += 100 * mib {
			space := &diskWith{freeBytes: freeBytes}
			node := &Node{Config: Config{Logger: slog.Default(), Disk: space}}
			m := New(node, catalog.Service{Tenant: "alice"})
			m.volumeMeasured = true
			node.ShareDisk(nil)
			if node.RoomOfTenant("alice", freeBytes, false) < diskspace.ForCopy(stateBytes) {
				continue
			}
			for promised++; m.volumeBytes < stateBytes; m.volumeBytes, space.freeBytes = m.volumeBytes+4*mib, space.freeBytes-4*mib {
				node.ShareDisk([]*Member{m})
				if m.FreeBytes() < diskspace.CopyReserveBytes {
					t.Fatalf("with %d MiB free, a copy of %d MiB stops after %d", freeBytes/mib, stateBytes/mib, m.volumeBytes/mib)
				}
			}
		}
		if promised == 0 {
			t.Errorf("no disk has room for %d MiB", stateBytes/mib)
		}
	}
}

func TestATenantWritesOnASmallDiskUntilOthersNeedTheRoom(t *testing.T) {
	const mib = 1 << 20
	for _, neighbourBytes := range []int64{0, 400 * mib} {
		space := &diskWith{freeBytes: 900 * mib}
		node := &Node{Config: Config{Logger: slog.Default(), Disk: space}}
		m, neighbour := New(node, catalog.Service{Tenant: "alice"}), New(node, catalog.Service{})
		m.volumeMeasured, neighbour.volumeBytes, neighbour.volumeMeasured = true, neighbourBytes, true
		for m.FreeBytes() >= diskspace.WriteReserveBytes {
			m.volumeBytes, space.freeBytes = m.volumeBytes+mib, space.freeBytes-mib
			node.ShareDisk([]*Member{m, neighbour})
			if m.volumeBytes > 2*graceBytes && node.FileRoomOf("alice") >= 0 {
				t.Fatal("its images and scratch files may go on taking the room for others' deploys")
			}
		}
		spareBytes := space.freeBytes - diskspace.WriteReserveBytes - diskspace.HeadroomBytes(max(neighbourBytes, m.volumeBytes))
		if spareBytes > 256*mib || spareBytes < 200*mib {
			t.Errorf("beside %d MiB, it is refused after %d MiB, with %d MiB to spare", neighbourBytes/mib, m.volumeBytes/mib, spareBytes/mib)
		}
	}
}

// sharedDisk has one service of alice's, which adds nothing, and some of mallory's.
type sharedDisk struct {
	diskWith
	node      *Node
	neighbour *Member
	greedy    []*Member
}

// fillUntilRefused has each of mallory's services add a MiB between two looks, for as long as they take new writes.
func fillUntilRefused(freeBytes, neighbourBytes int64, services int) *sharedDisk {
	d := &sharedDisk{diskWith: diskWith{freeBytes: freeBytes}}
	d.node = &Node{Config: Config{Logger: slog.Default(), Disk: d}}
	d.neighbour = New(d.node, catalog.Service{Tenant: "alice"})
	d.neighbour.volumeBytes, d.neighbour.volumeMeasured = neighbourBytes, true
	for range services {
		m := New(d.node, catalog.Service{Tenant: "mallory"})
		m.volumeMeasured, d.greedy = true, append(d.greedy, m)
	}
	for takesWrites(d.greedy[0]) {
		d.grow()
	}
	return d
}

func (d *sharedDisk) grow() {
	for _, m := range d.greedy {
		m.volumeBytes, d.freeBytes = m.volumeBytes+1<<20, d.freeBytes-1<<20
	}
	d.node.ShareDisk(append([]*Member{d.neighbour}, d.greedy...))
}

func takesWrites(m *Member) bool {
	return m.FreeBytes() >= diskspace.WriteReserveBytes+diskspace.HeadroomBytes(m.volumeBytes)
}

func TestATenantsWritesLeaveRoomForANeighboursImage(t *testing.T) {
	const mib = 1 << 20
	d := fillUntilRefused(900*mib, 0, 1)
	othersBytes, end := d.node.BeginUpload("alice")
	defer end()
	if roomBytes := d.node.FileRoomOf("alice") - othersBytes; roomBytes < 128*mib {
		t.Errorf("the neighbour's image may take only %d MiB, with %d MiB free", roomBytes/mib, d.freeBytes/mib)
	}
}

// The last request that each service has taken writes 70 MiB. Being under way, it is stopped only at the floor.
func TestATenantsRunningWritesLeaveANeighbourItsRoom(t *testing.T) {
	const mib = 1 << 20
	d := fillUntilRefused(1200*mib, 400*mib, 6)
	for written := 0; written < 70 && d.greedy[0].FreeBytes() >= diskspace.FloorBytes; written++ {
		d.grow()
	}
	if !takesWrites(d.neighbour) {
		t.Errorf("the neighbour's writes are refused, with %d MiB free", d.freeBytes/mib)
	}
}

// The node looks again only when it is told to, and not once a second.
func TestABurstIsStoppedBetweenTwoTicksAndItsTenantCanThenDelete(t *testing.T) {
	const mib = 1 << 20
	d := fillUntilRefused(200*mib, 400*mib, 1)
	d.freeBytes, d.node.diskHasShrunk = 3000*mib, make(chan struct{}, 1)
	greedy, all := d.greedy[0], append(d.greedy, d.neighbour)
	for d.node.ShareDisk(all); greedy.FreeBytes() >= diskspace.FloorBytes; {
		greedy.volumeBytes, d.freeBytes = greedy.volumeBytes+mib, d.freeBytes-mib
		if len(d.node.DiskHasShrunk()) > 0 {
			<-d.node.DiskHasShrunk()
			d.node.ShareDisk(all)
		}
	}
	for range 10 * reliefLooks {
		d.node.ShareDisk(all)
	}
	if !takesWrites(d.neighbour) {
		t.Errorf("the neighbour's writes are refused, with %d MiB free", d.freeBytes/mib)
	}
	if free := greedy.FreeBytes(); free < diskspace.FloorBytes+4*mib || takesWrites(greedy) {
		t.Errorf("the greedy tenant should have room only to delete, and has %d MiB", free/mib)
	}
}

func TestATenantThatHasStoppedWritingIsNotPutBelowTheFloorByOthers(t *testing.T) {
	const mib = 1 << 20
	d := fillUntilRefused(900*mib, 0, 1)
	d.freeBytes = 200 * mib
	d.grow()
	if d.greedy[0].FreeBytes() < 190*mib {
		t.Errorf("it sees %d MiB", d.greedy[0].FreeBytes()/mib)
	}
}

func TestARestartGivesATenantNoMoreOfAShortDisk(t *testing.T) {
	d := fillUntilRefused(500<<20, 0, 1)
	d.FS, d.node.Dir = disk.OS{}, t.TempDir()
	restart := func() (greedy, neighbour *Member) {
		testkit.Check(t, d.node.SaveRations())
		d.node = &Node{Config: d.node.Config}
		d.node.loadRations()
		greedy, neighbour = New(d.node, catalog.Service{Tenant: "mallory"}), New(d.node, catalog.Service{Tenant: "alice"})
		greedy.volumeBytes, greedy.volumeMeasured, neighbour.volumeMeasured = d.greedy[0].volumeBytes, true, true
		d.node.ShareDisk([]*Member{greedy, neighbour})
		return greedy, neighbour
	}
	for range 2 {
		if greedy, neighbour := restart(); takesWrites(greedy) || d.node.FileRoomOf("mallory") >= 0 {
			t.Error("a tenant had used up its ration, and after a restart it may write again")
		} else if !takesWrites(neighbour) {
			t.Error("after a restart its neighbour may not write")
		}
	}
	shortBytes := d.freeBytes
	d.freeBytes = 8 << 30
	restart()
	d.freeBytes = shortBytes
	if greedy, _ := restart(); !takesWrites(greedy) {
		t.Error("a ration has outlasted a time at which the disk had room")
	}
}

func TestATenantLeavesRoomOnASmallDiskForANeighboursLargeImage(t *testing.T) {
	if testkit.KnownBug(t, "a neighbour's image") {
		return
	}
	if room := fillUntilRefused(4<<30, 0, 1).node.FileRoomOf("alice"); room < 1<<30 {
		t.Errorf("of a disk of 4 GiB, it leaves %d MiB for a neighbour's image", room>>20)
	}
}

func TestAFullCacheStopsNoNeighbourAndIsRoomForACopy(t *testing.T) {
	const gib = 1 << 30
	for _, tenant := range []id.Tenant{"", "alice"} {
		for freeBytes := int64(gib); freeBytes < 5*gib; freeBytes += gib / 4 {
			space := &diskWith{freeBytes: freeBytes + gib/4}
			node := &Node{Config: Config{Logger: slog.Default(), Disk: space}}
			witness, neighbour := New(node, catalog.Service{}), New(node, catalog.Service{Tenant: tenant})
			witness.volumeMeasured, neighbour.volumeMeasured, neighbour.volumeBytes = true, true, 2*gib
			members := []*Member{witness, neighbour}
			node.ShareDisk(members)
			hadSpare := node.SpareBytes() >= 0

			cachedBytes := partial.CacheBytes(0, witness.cacheRoomBytes())
			space.freeBytes -= cachedBytes
			node.ShareDisk(members)
			isRefused := !diskspace.Demand{Class: diskspace.Write, StateBytes: 2 * gib}.Fits(neighbour.FreeBytes())
			if isRefused || tenant != "" && hadSpare && node.SpareBytes() < 0 {
				t.Errorf("a cache of %d MiB leaves tenant %q only %d", cachedBytes>>20, tenant, space.freeBytes>>20)
			}
			node.cachedBytes.Store(cachedBytes)
			if roomBytes := node.RoomFor(neighbour.ID); roomBytes != space.freeBytes+cachedBytes {
				t.Errorf("a cache of %d MiB leaves a copy only %d", cachedBytes>>20, roomBytes>>20)
			}
		}
	}
}
