package diskspace

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// grantLife is how long room is kept for a copy of which nothing more is heard.
	grantLife = 15 * time.Second
	// Copies leave neighbourBytes for the log of each of the node's other members, up to mostNeighboursBytes.
	neighbourBytes, mostNeighboursBytes = 1 << 20, 64 << 20
	// nodeOverdraftBytes bounds the overdrafts of all of a node's members together. Checkpoints may take as much again.
	nodeOverdraftBytes = 16 << 20
	// tinyEntryBytes is enough for an election or a change of members, which others' overdrafts must not prevent.
	tinyEntryBytes = 1 << 10
)

// Account is what one node has promised of its disk. The zero Account is ready, and safe for concurrent use.
type Account struct {
	overdrawnBytes atomic.Int64

	mu     sync.Mutex
	grants map[id.Service]grant
}

type grant struct {
	stateBytes, arrivedBytes int64
	until                    time.Time
}

// leftBytes keeps the room to grow that [ForCopy] asks for, so that no later grant makes this copy seem not to fit.
func (g grant) leftBytes() int64 { return max(0, g.stateBytes*5/4-g.arrivedBytes) }

// CopyRequest asks a node for the room for a copy, before its member is made a full one.
type CopyRequest struct {
	Service    id.Service
	StateBytes int64
	// IsLastResort makes do with a disk on which the copy [BarelyFits].
	IsLastResort bool
}

// Offer is what a node could give a service, but for its promises to others.
type Offer struct {
	RoomBytes, LogBytes int64
	Neighbours          int
}

// RoomForCopy returns how much of an offer a new copy of a service can count on.
func (a *Account) RoomForCopy(service id.Service, o Offer) int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.roomForCopy(service, o)
}

func (a *Account) roomForCopy(service id.Service, o Offer) int64 {
	now := time.Now()
	maps.DeleteFunc(a.grants, func(_ id.Service, g grant) bool { return now.After(g.until) })
	roomBytes := o.RoomBytes - min(int64(o.Neighbours)*neighbourBytes, mostNeighboursBytes)
	for other, g := range a.grants {
		if other != service {
			roomBytes -= g.leftBytes()
		}
	}
	return max(0, roomBytes)
}

// Grant reports whether a copy fits beside those that were granted before, and then keeps its room.
func (a *Account) Grant(r CopyRequest, o Offer) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	roomBytes := a.roomForCopy(r.Service, o)
	fits := roomBytes >= ForCopy(r.StateBytes) || r.IsLastResort && BarelyFits(r.StateBytes, roomBytes, o.LogBytes)
	if fits {
		a.put(r.Service, grant{stateBytes: r.StateBytes})
	}
	return fits
}

func (a *Account) put(service id.Service, g grant) {
	if a.grants == nil {
		a.grants = map[id.Service]grant{}
	}
	g.until = time.Now().Add(grantLife)
	a.grants[service] = g
}

// NoteProgress keeps the room that a copy still needs, even one that nobody asked for, as after a long absence.
func (a *Account) NoteProgress(service id.Service, stateBytes, arrivedBytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.put(service, grant{stateBytes: max(stateBytes, a.grants[service].stateBytes), arrivedBytes: arrivedBytes})
}

// Renew keeps the room of a copy that is waiting for its turn.
func (a *Account) Renew(service id.Service) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if g, granted := a.grants[service]; granted {
		a.put(service, g)
	}
}

// Release is for a copy that has arrived, or has run out of room.
func (a *Account) Release(service id.Service) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.grants, service)
}

// overdraw reports whether the node lets an entry pass its floor. A nil Account does.
func (a *Account) overdraw(bytes int) bool {
	return a == nil || bytes <= tinyEntryBytes || a.overdrawnBytes.Add(int64(bytes)) <= nodeOverdraftBytes
}

// repay is for when the disk is above its floor.
func (a *Account) repay() {
	if a != nil && a.overdrawnBytes.Load() != 0 {
		a.overdrawnBytes.Store(0)
	}
}
