package member

import (
	"maps"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

const (
	// graceBytes is what a tenant may add to a disk that is short.
	graceBytes = 32 << 20
	// stoppedBytes is how much of the disk looks free to a tenant that has used up its grace. Its new writes are refused.
	stoppedBytes = diskspace.WriteReserveBytes - graceBytes
	// A disk is short for tenants' writes once the node's largest service is within marginBytes of being refused.
	// That allows for their grace, and for the writes that are running by then.
	marginBytes = 256 << 20
	// Those are stopped cushionBytes before that service would be refused, since what is in a log has yet to be applied.
	cushionBytes = 64 << 20
	// imageBytes is the most room that a tenant's writes must leave for other tenants' images.
	imageBytes = 256 << 20
	// A tenant that has been held at its floor for reliefLooks gets reliefBytes, to start its apps and delete something.
	reliefLooks, reliefBytes = 20, 8 << 20
)

// growth knows what each tenant held when the disk last had room for it.
type growth struct {
	heldWithRoom map[id.Tenant]int64
	// rationed has the same for the tenants for which it is short. It is replaced, and never changed.
	rationed map[id.Tenant]int64
}

// excess returns how far each tenant has passed its grace, since the disk last had as much free as it must leave.
func (g *growth) excess(held map[id.Tenant]int64, freeBytes int64, wanted func(id.Tenant) int64) map[id.Tenant]int64 {
	kept, excess := g.heldWithRoom, map[id.Tenant]int64{}
	if kept == nil { // The node has just started.
		kept = map[id.Tenant]int64{}
		maps.Copy(kept, held)
		maps.Copy(kept, g.rationed)
	}
	g.heldWithRoom, g.rationed = maps.Clone(held), map[id.Tenant]int64{}
	for tenant, bytes := range held {
		if freeBytes >= wanted(tenant) {
			continue
		}
		g.heldWithRoom[tenant] = min(bytes, kept[tenant])
		g.rationed[tenant] = g.heldWithRoom[tenant]
		if added := bytes - kept[tenant]; added > graceBytes {
			excess[tenant] = added - graceBytes
		}
	}
	return excess
}

// writeLimits stops the writes of tenants that add to a short disk: first new ones, and then those that are running.
type writeLimits struct {
	growth
	floors map[id.Tenant]floor
}

// floor is what is remembered of a tenant that has used up its grace.
type floor struct {
	// looks counts how long it has been below the floor, and lentBytes is all the relief that it has had.
	looks     int
	lentBytes int64
}

// raise adds to tenants' headroom. othersBytes is the free disk below which some service's writes are refused.
func (w *writeLimits) raise(headroom, held map[id.Tenant]int64, freeBytes, othersBytes int64) {
	wanted := func(tenant id.Tenant) int64 {
		if len(held) == 1 {
			return othersBytes + marginBytes
		}
		// Beside other tenants it leaves as much for their images as it has itself, so a small one is not stopped for them.
		const earlierBytes = diskspace.ImageReserveBytes - diskspace.WriteReserveBytes
		return othersBytes + max(marginBytes, earlierBytes+min(held[tenant], imageBytes))
	}
	before := w.floors
	w.floors = map[id.Tenant]floor{}
	for tenant, excessBytes := range w.excess(held, freeBytes, wanted) {
		// It reaches the floor only by its own doing, and only when others are about to need the room.
		f := before[tenant]
		spareBytes := freeBytes - othersBytes - cushionBytes
		seenBytes := min(stoppedBytes, max(stoppedBytes-excessBytes, diskspace.FloorBytes+spareBytes)+f.lentBytes)
		if seenBytes >= diskspace.FloorBytes+reliefBytes/2 {
			f.looks = 0
		} else {
			f.looks++
			if f.looks >= reliefLooks {
				moreBytes := diskspace.FloorBytes + reliefBytes - seenBytes
				f, seenBytes = floor{lentBytes: f.lentBytes + moreBytes}, seenBytes+moreBytes
			}
		}
		w.floors[tenant], headroom[tenant] = f, max(headroom[tenant], freeBytes-seenBytes)
	}
}
