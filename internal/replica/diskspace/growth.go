package diskspace

import (
	"errors"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
)

// ErrReplicaFull refuses the writes of a service that is filling a replica's disk.
var ErrReplicaFull = errors.New("a replica's disk is full, and no other member has room for the state")

// Disk is what another member of a primary's group has said of its node's disk.
type Disk struct {
	Node id.Node
	// RoomBytes is what a copy could have of it, including what it has.
	RoomBytes           int64
	FreeBytes, LogBytes int64
	HasCopy, Votes      bool
}

// Growth stops a service before it fills the disks of copies that could not be replaced. Their nodes' other
// services would lose their members too, and the service itself the quorum that it needs for a DELETE.
//
// A service that does not grow is never refused, since another has then filled the disk, and that is to cost only
// the node's part. The zero Growth is ready, and safe for concurrent use.
type Growth struct {
	mu     sync.Mutex
	others []Disk
	last   Demand
	// These are sizes of the state: when every copy last had room, when enough members last had, and at the last ask.
	fittedBytes, roomyBytes, askedBytes int64
	begun                               bool
	// f is how many other copies the group needs, and uncrowdedBytes the most for which enough have had room.
	f              int
	uncrowdedBytes int64
}

func (g *Growth) hear(f int, others []Disk) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.f, g.others = f, others
}

func (g *Growth) beginTerm(stateBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.uncrowdedBytes, g.begun = stateBytes, false
}

// NoteSize must precede new reports. Growth for which the last ones showed room is not to blame for what those show.
func (g *Growth) NoteSize(stateBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.usualWrite(stateBytes)
	if short, _ := g.judge(d); len(short) == 0 {
		g.fittedBytes = max(g.fittedBytes, stateBytes)
	}
	if !g.lacksRoom(d) {
		g.roomyBytes = max(g.roomyBytes, stateBytes)
	}
}

// UsualBodyBytes returns the size of the last request, as far as its refusal is a reason to move a copy.
func (g *Growth) UsualBodyBytes() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.usualWrite(0).BodyBytes
}

func (g *Growth) usualWrite(stateBytes int64) Demand {
	return Demand{Write, stateBytes, min(g.last.BodyBytes, usualBodyBytes)}
}

// ForWrite returns why a request should be refused.
// With ask, the state has grown so much that the members should be asked again.
func (g *Growth) ForWrite(d Demand) (ask bool, err error) {
	if d.Class == Delete {
		return false, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.last = d
	if !g.begun {
		g.fittedBytes, g.roomyBytes, g.askedBytes, g.begun = d.StateBytes, d.StateBytes, d.StateBytes, true
	}
	if ask = d.StateBytes-g.askedBytes >= culpritBytes; ask || d.StateBytes < g.askedBytes {
		g.askedBytes = d.StateBytes
	}
	short, roomy := g.judge(d)
	if len(short) == 0 {
		g.fittedBytes = d.StateBytes
	}
	if len(short) == 0 || roomy >= g.f {
		g.roomyBytes, g.fittedBytes = d.StateBytes, min(g.fittedBytes, d.StateBytes)
	} else if d.StateBytes-g.roomyBytes >= culpritBytes {
		err = ErrReplicaFull
	}
	if d.BodyBytes > culpritBytes && g.lacksRoom(d) { // It would be too late to refuse the next.
		err = ErrReplicaFull
	}
	return ask, err
}

// crowded is [Budget.Crowded] for the replicas' disks. It stops the growth that no request announces, as a job's.
func (g *Growth) crowded(stateBytes int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.uncrowdedBytes == 0 || !g.lacksRoom(Demand{Class: Write, StateBytes: stateBytes}) {
		g.uncrowdedBytes = max(g.uncrowdedBytes, stateBytes) // To save a file again in place is no growth.
	}
	return stateBytes-g.uncrowdedBytes >= 3*culpritBytes // Requests are refused at the first, and may take a second.
}

func (g *Growth) lacksRoom(d Demand) bool {
	short, roomy := g.judge(d)
	return len(short) > 0 && roomy < g.f
}

// Outgrown returns the copies whose disks the state is filling. They include all for which writes are being refused.
func (g *Growth) Outgrown(stateBytes int64) []id.Node {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.begun || stateBytes-g.fittedBytes < culpritBytes {
		return nil
	}
	short, _ := g.judge(g.usualWrite(stateBytes))
	return short
}

// judge returns the copies that have no room for a request, and how many members have room, or could take a copy.
func (g *Growth) judge(d Demand) (short []id.Node, roomy int) {
	for _, disk := range g.others {
		switch {
		case disk.HasCopy && !d.Fits(disk.RoomBytes-d.StateBytes):
			short = append(short, disk.Node)
		case disk.HasCopy || disk.RoomBytes >= ForCopy(d.StateBytes+max(0, d.BodyBytes-usualBodyBytes)):
			roomy++
		}
	}
	return short, roomy
}
