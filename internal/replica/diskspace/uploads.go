package diskspace

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// maxLeftBytes is the most that an upload must leave, so only one that would make the disk short, or nearly, is refused.
	maxLeftBytes = 512 << 20
	// uploadGap is enough for a node to have counted an upload that has ended towards its tenant's share of the disk.
	uploadGap = 3 * time.Second
)

// Uploads keeps a part of a disk's last room from each tenant's images and imports, for others'. It is safe for concurrent use.
type Uploads struct {
	mu       sync.Mutex
	byTenant map[id.Tenant]*uploads
}

type uploads struct {
	running   int
	endedAt   time.Time
	leftBytes int64
}

// Begin returns how much of roomBytes an upload must leave, and what to call once it has ended. That is no
// less than for those that it overlaps or closely follows, or a tenant could take all of the room in parts.
func (u *Uploads) Begin(tenant id.Tenant, roomBytes int64) (leftBytes int64, end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := u.byTenant[tenant]
	if own == nil || own.running == 0 && time.Since(own.endedAt) > uploadGap {
		if own = new(uploads); u.byTenant == nil {
			u.byTenant = map[id.Tenant]*uploads{}
		}
		u.byTenant[tenant] = own
	}
	own.running++
	own.leftBytes = max(own.leftBytes, min(roomBytes/4, maxLeftBytes))
	return own.leftBytes, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		own.running, own.endedAt = own.running-1, time.Now()
	}
}
