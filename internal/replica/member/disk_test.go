package member

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

type diskWith struct {
	disk.FS
	freeBytes int64
}

func (d *diskWith) Free(string) (int64, error) { return d.freeBytes, nil }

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
			if node.ShareDisk(nil); node.RoomOfTenant("alice", freeBytes, false) < diskspace.ForCopy(stateBytes) {
				continue
			}
			for promised++; m.volumeBytes < stateBytes; m.volumeBytes, space.freeBytes = m.volumeBytes+4*mib, space.freeBytes-4*mib {
				if node.ShareDisk([]*Member{m}); m.FreeBytes() < diskspace.CopyReserveBytes {
					t.Fatalf("with %d MiB free, a copy of %d MiB stops after %d", freeBytes/mib, stateBytes/mib, m.volumeBytes/mib)
				}
			}
		}
		if promised == 0 {
			t.Errorf("no disk has room for %d MiB", stateBytes/mib)
		}
	}
}
