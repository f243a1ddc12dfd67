package diskspace

// Each primary sees only its own growth, and a hundred small ones fill a disk as well as one large one. So a node
// whose disk is low tells all the others, and divides its last room between its members.

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A disk is low below LowBytes, and each service's growth on it is counted from then on.
	LowBytes = 2 * WriteReserveBytes
	// Below sharedBytes a service may grow only by its share. The rest is for the writes that are running by then.
	sharedBytes = WriteReserveBytes - 32<<20
	// leastShareBytes lets a service that hardly writes go on, however many others there are.
	leastShareBytes = 16 << 10
)

// Notice is what a node says of its disk while that is low.
type Notice struct {
	// FreeBytes leaves out what its copies hold only in memory so far.
	FreeBytes int64
	Members   int
	// Since is when the hearer first knew of this shortage.
	Since time.Time `json:"-"`
}

// shareBytes is how much each member may have added. A byte is stored twice at first, in the log and in the state.
func (n Notice) shareBytes() int64 {
	return max(leastShareBytes, Room(Delete, n.FreeBytes, 0)/2/int64(max(n.Members, 1)))
}

// Holder is a member that is up, and so stores what its primary commits.
type Holder struct {
	Node                      id.Node
	IsPrimary, HasCopy, Votes bool
	// Notice is nil unless its disk is low.
	Notice *Notice
}

// Usage is the size of a primary's state and log, and of the request that it is about to run.
type Usage struct{ StateBytes, LogBytes, BodyBytes int64 }

// Shares knows how much one service has added to each low disk. The zero Shares is ready, and safe for concurrent use.
type Shares struct {
	mu     sync.Mutex
	byNode map[id.Node]share
}

type share struct {
	since                time.Time
	stateBytes, logBytes int64
	// isHeld is set once the service has been held back for that disk, until it has room again.
	isHeld bool
}

// Judge returns why a write must be refused, if it would take more than its share of a disk that the group needs.
// It also returns the other copies on which the service has done that, and which should move.
func (s *Shares) Judge(f int, holders []Holder, u Usage) (outgrown []id.Node, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var copies, voters, fullVoters int
	for _, h := range holders {
		if h.HasCopy && !h.IsPrimary {
			copies++
		}
	}
	isLogPinned := copies < f // (I7)
	for _, h := range holders {
		isSpent, canBeSpared := s.look(h, u, isLogPinned)
		switch {
		case h.IsPrimary && isSpent:
			err = ErrDiskFull
		case h.IsPrimary:
		case h.Votes && isSpent:
			fullVoters++
		case h.Votes:
			voters++
		}
		if isSpent && canBeSpared && h.HasCopy && !h.IsPrimary {
			outgrown = append(outgrown, h.Node)
		}
	}
	lacksCopies, lacksVoters := len(outgrown) > 0 && copies-len(outgrown) < f, fullVoters > 0 && voters < f
	if err == nil && (lacksCopies || lacksVoters) {
		err = ErrReplicaFull
	}
	return outgrown, err
}

// look reports whether the service has used up its share of a disk, and whether to hold it back would spare that
// disk. One that something else has taken below its floor is lost anyway, which is to cost only that node's part.
func (s *Shares) look(h Holder, u Usage, isLogPinned bool) (isSpent, canBeSpared bool) {
	if h.Notice == nil {
		delete(s.byNode, h.Node)
		return false, false
	}
	if s.byNode == nil {
		s.byNode = map[id.Node]share{}
	}
	base := s.byNode[h.Node]
	if !base.since.Equal(h.Notice.Since) {
		base = share{since: h.Notice.Since, stateBytes: u.StateBytes, logBytes: u.LogBytes}
	}
	base.logBytes = min(base.logBytes, u.LogBytes)
	if !isLogPinned {
		base.logBytes = u.LogBytes // Checkpoints give that room back.
	}
	addedBytes := max(u.StateBytes-base.stateBytes, u.LogBytes-base.logBytes) + u.BodyBytes
	isSpent = h.Notice.FreeBytes < sharedBytes && addedBytes > h.Notice.shareBytes()
	base.isHeld = isSpent && (base.isHeld || h.Notice.FreeBytes >= FloorBytes)
	s.byNode[h.Node] = base
	return isSpent, base.isHeld
}
