package diskspace

// This file is the one account of who may take how much of a disk. Whatever refuses a write, and whatever
// then looks for a better node, must both ask it. Otherwise there is a range in which a service stops for good.

// Class is a use of the disk. As the disk fills, a small service's uses stop in this order.
type Class int

const (
	// Stock is what stays on the disk beside the states: queued writes, images and partial copies.
	Stock Class = iota
	// Write is a request that may add to a state.
	Write
	// Delivery is a queued write. It must fit into what the queue leaves, since only that gives the queue's room back.
	Delivery
	// Delete is a request that is likely to free room.
	Delete
	// Entry is an entry of a log.
	Entry
)

// Room returns how much of a disk's free bytes a class may still take, for a service with such a state.
// It is negative once the class has stopped.
func Room(class Class, freeBytes, stateBytes int64) int64 {
	const deliveryHeadroomBytes = (QueueReserveBytes - WriteReserveBytes) / 4
	reserveBytes := [...]int64{
		Stock:    QueueReserveBytes,
		Write:    WriteReserveBytes + HeadroomBytes(stateBytes),
		Delivery: WriteReserveBytes + min(HeadroomBytes(stateBytes), deliveryHeadroomBytes),
		Delete:   FloorBytes + overdraftBytes,
		Entry:    FloorBytes,
	}
	return freeBytes - reserveBytes[class]
}

// HeadroomBytes is how much earlier than a small service one with such a state gives way.
func HeadroomBytes(stateBytes int64) int64 { return min(stateBytes/4, maxHeadroomBytes) }

// Demand is what one request asks of the disk of each copy.
type Demand struct {
	Class                 Class
	StateBytes, BodyBytes int64
}

// Fits reports whether a disk with so much free has room for the request.
func (d Demand) Fits(freeBytes int64) bool {
	const copies = 2 // in the state and in the log
	neededBytes := copies * d.BodyBytes
	if d.Class == Delete {
		neededBytes = 0
	}
	return Room(d.Class, freeBytes, d.StateBytes) >= neededBytes
}

// usualBodyBytes is the largest body whose refusal is a reason to move. Otherwise any client could move a primary
// by announcing a huge upload.
const usualBodyBytes = 32 << 20

// CanLead reports whether a primary on such a disk would be well clear of refusing writes, and so of handing back.
func CanLead(freeBytes, stateBytes int64) bool {
	return freeBytes >= 2*WriteReserveBytes && Demand{Write, stateBytes, 2 * usualBodyBytes}.Fits(freeBytes)
}

// WouldTake is the second choice after [CanLead]: a primary on such a disk would take the write, and some more.
func WouldTake(d Demand, freeBytes int64) bool {
	const marginBytes = 16 << 20
	return d.Fits(freeBytes - marginBytes)
}

// WantsPinsBack reports whether a backup or the archive must give up an old version that it keeps on the disk,
// because writes would soon be refused for it.
func WantsPinsBack(freeBytes, stateBytes int64) bool {
	return Room(Write, freeBytes, stateBytes) < ImageReserveBytes-WriteReserveBytes
}

// ForSpareFiles returns how much a member may take for files that it keeps only in case somebody needs them.
// Nothing gives that room back, so they leave as much again for the service's writes.
func ForSpareFiles(freeBytes, stateBytes int64) int64 { return Room(Write, freeBytes, stateBytes) / 2 }
