package diskspace

import (
	"errors"
	"sync"
)

// ErrReplicaFull refuses the writes of a service that is filling a replica's disk.
var ErrReplicaFull = errors.New("a replica's disk is full, and no other member has room for the state")

// Disk is what another member of a primary's group has said of its node's disk.
type Disk struct {
	// RoomBytes is what a copy could have of it, including what it has.
	RoomBytes           int64
	FreeBytes, LogBytes int64
	HasCopy             bool
}

// Growth stops a service before it fills the disks of copies that could not be replaced. Their nodes' other
// services would lose their members too, and the service itself the quorum that it needs for a DELETE.
//
// A service that does not grow is never refused, since another has then filled the disk, and that is to cost only
// the node's part. The zero Growth is ready, and safe for concurrent use.
type Growth struct {
	mu     sync.Mutex
	others []Disk
	// roomyBytes is the size of the state when the others last had room, and askedBytes at the last ask.
	roomyBytes, askedBytes int64
	begun                  bool
}

func (g *Growth) hear(others []Disk) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.others = others
}

// ForWrite returns why a write that needs so much room should be refused, given that the group needs f other copies.
// With ask, the state has grown so much that the members should be asked again.
func (g *Growth) ForWrite(f int, stateBytes, neededBytes int64) (ask bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.begun {
		g.roomyBytes, g.askedBytes, g.begun = stateBytes, stateBytes, true
	}
	if ask = stateBytes-g.askedBytes >= culpritBytes; ask || stateBytes < g.askedBytes {
		g.askedBytes = stateBytes
	}
	if !g.endangersCopies(f, stateBytes, neededBytes) {
		g.roomyBytes = stateBytes
	} else if stateBytes-g.roomyBytes >= culpritBytes {
		err = ErrReplicaFull
	}
	return ask, err
}

func (g *Growth) endangersCopies(f int, stateBytes, neededBytes int64) bool {
	short, roomy := 0, 0
	for _, d := range g.others {
		switch {
		case d.HasCopy && d.RoomBytes-stateBytes < WriteReserveBytes+neededBytes:
			short++
		case d.HasCopy || d.RoomBytes >= ForCopy(stateBytes):
			roomy++
		}
	}
	return short > 0 && roomy < f
}
