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
