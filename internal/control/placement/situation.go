package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
)

// Holding is what a node has of a service.
type Holding int

// The holdings. All from Arriving on count against the spec's limit on copies.
const (
	Nothing Holding = iota
	// Log is a witness's.
	Log
	// Arriving is a full copy that is being made, catching up, or briefly away.
	Arriving
	Ready
	// Lost is a full copy that is no longer waited for.
	Lost
)

// Resources is what a node has free, or what a copy needs.
type Resources struct {
	DiskBytes   int64   `json:"disk_bytes"`
	MemoryBytes int64   `json:"memory_bytes"`
	CPUs        float64 `json:"cpus"`
}

// Node is a member, or a node at a site that the service may use.
type Node struct {
	Name  id.Node
	Site  id.Site
	Holds Holding
	// Usable is set if it is up, is not being drained, and has disk enough and reaches sites enough to lead.
	Usable bool
	// Votes is set if it is a voter now.
	Votes bool
	// Away is set if it is a member that cannot be reached.
	Away   bool
	Free   Resources
	Health limp.Health
	// Toll is the delay that other services' load there is worth, against the primary's node. See package capacity.
	Toll time.Duration
}

// Situation is all that a planner is told.
type Situation struct {
	Now     time.Time
	Network *Network
	History *History

	F, MaxCopies int
	StateBytes   int64
	Needs        Resources
	Restart
	// WeakReads says that the reads which go to the primary mostly need no quorum.
	WeakReads bool
	// Busy is [mover.Group.Busy].
	Busy bool
	// Suffered is [mover.Group.Toll].
	Suffered limp.Toll
	// Instance says that the group is one key's, and so has few users.
	Instance bool

	Primary id.Node
	Nodes   []Node
	// Obstacle says why the group can take no step now, such as a repair (I11).
	Obstacle string
}

// survey is a situation by site.
type survey struct {
	Situation
	// pin is the only site allowed the primary, or -1.
	primary, pin int
	// ready sites have a copy that answers, arriving ones a copy on its way to a node that
	// is up, and expected ones any copy that is not lost.
	ready, arriving, expected []int
	// holder is the node with a site's copy, second one with a further copy, and vacancy its best for a new one.
	holder, second, vacancy []*Node
	lost                    *Node
	copies                  int
	// commit is each site's round trip to its quorum once the copies in transit have arrived, and commitNow before.
	commit, commitNow []float64
	// hardshipLasts says that a few clients have waited for long enough to earn a slow app's restart.
	// primaryStays says that there are too few to earn any move, wherever they are.
	hardshipLasts, primaryStays bool
	// window is the one over which the present demand is averaged.
	window int
	// visitorsStreams counts the open streams of the clients who would gain by a move.
	visitorsStreams int
}

// newSurvey reports false if the primary's site is not in the network yet.
func newSurvey(situation Situation, pin id.Site) (*survey, bool) {
	sites := len(situation.Network.sites)
	s := &survey{Situation: situation, holder: make([]*Node, sites), vacancy: make([]*Node, sites)}
	s.second = make([]*Node, sites)
	self := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Name == s.Primary })
	if self < 0 {
		return nil, false
	}
	var known bool
	s.primary, known = s.Network.index[s.Nodes[self].Site]
	if !known {
		return nil, false
	}
	s.pin, known = s.Network.index[pin]
	if !known {
		s.pin = -1
	}
	// These have the least drag of a node that may vote, by site.
	drag, dragNow := slices.Repeat([]float64{noVoter}, sites), slices.Repeat([]float64{noVoter}, sites)
	for i := range s.Nodes {
		n := &s.Nodes[i]
		if n.Holds >= Arriving {
			s.copies++
		}
		site, known := s.Network.index[n.Site]
		switch {
		case n.Holds == Lost:
			s.lost = n
		case !known:
		case n.Holds >= Arriving:
			s.second[site] = n
			if s.holder[site] == nil || s.standing(n) > s.standing(s.holder[site]) {
				s.holder[site], s.second[site] = n, s.holder[site]
			}
		case n.Usable && s.hasRoom(n, s.Nodes[self]) && s.isBetterVacancy(n, site):
			s.vacancy[site] = n
		}
		if known && n.Usable {
			drag[site] = min(drag[site], n.Health.Drag().Seconds())
			// A node is given no vote while its copy is in transit.
			if n.Holds != Arriving || n.Votes {
				dragNow[site] = min(dragNow[site], n.Health.Drag().Seconds())
			}
		}
	}
	for site, n := range s.holder {
		if n == nil {
			continue
		}
		s.expected = append(s.expected, site)
		switch {
		case n.Holds == Ready && n.Usable || site == s.primary:
			s.ready = append(s.ready, site)
		case n.Usable:
			s.arriving = append(s.arriving, site)
		}
	}
	s.commit = commitTrips(s.Network, drag, s.F)
	s.commitNow = s.commit
	if !slices.Equal(drag, dragNow) {
		s.commitNow = commitTrips(s.Network, dragNow, s.F)
	}
	return s, s.holder[s.primary] != nil
}

// standing orders the copies at one site. The site is served by the highest.
func (s *survey) standing(n *Node) (rank int) {
	for _, merit := range []bool{n.Name == s.Primary, n.Holds == Ready, !n.Away, !n.Health.Limps(), n.Votes} {
		if rank *= 2; merit {
			rank++
		}
	}
	return rank
}

// hasRoom lets a busy node do if it is no busier than the primary's.
func (s *survey) hasRoom(n *Node, primary Node) bool {
	return n.Free.DiskBytes >= s.Needs.DiskBytes && n.Free.MemoryBytes >= s.Needs.MemoryBytes &&
		n.Free.CPUs >= min(s.Needs.CPUs, primary.Free.CPUs)
}

// isBetterVacancy keeps a copy off a voter that a busy primary's commits wait for, if its neighbour will do.
// To build one takes much of a disk and of the processors.
func (s *survey) isBetterVacancy(n *Node, site int) bool {
	best := s.vacancy[site]
	if best == nil {
		return true
	}
	delaysCommits := s.Busy && s.Network.rtt[s.primary][site] <= regionRTT
	if delaysCommits && n.Votes != best.Votes && !n.Health.Strained() && !best.Health.Strained() {
		return best.Votes
	}
	return roomier(n, best)
}

// roomier prefers a node that is clearly calmer or less crowded, then a witness, which has the log already,
// and then whole idle CPUs.
func roomier(a, b *Node) bool {
	const clearly = 0.04
	if calmerBy := b.Health.Risk() - a.Health.Risk(); math.Abs(calmerBy) >= clearly {
		return calmerBy > 0
	}
	if cheaperBy := b.Toll - a.Toll; cheaperBy.Abs() >= time.Millisecond {
		return cheaperBy > 0
	}
	return cmp.Or(cmp.Compare(a.Holds, b.Holds), cmp.Compare(int(a.Free.CPUs), int(b.Free.CPUs)), cmp.Compare(a.Free.DiskBytes, b.Free.DiskBytes)) > 0
}

func (s *survey) copyTime() time.Duration { return CopyTime(s.StateBytes) }

// CopyTime estimates how long a copy takes.
func CopyTime(stateBytes int64) time.Duration {
	const setUp, bytesPerSecond = 10 * time.Second, 64 << 20
	return setUp + seconds(float64(stateBytes)/bytesPerSecond)
}

// CopiesQuickly reports whether most of a copy's time would go on setting it up.
func CopiesQuickly(stateBytes int64) bool { return CopyTime(stateBytes) < 2*CopyTime(0) }

// LostAfter is for how long a copy whose node is down is waited for, before it is [Lost]. It is no longer than a new one takes.
func LostAfter(stateBytes int64) time.Duration {
	return min(CopyTime(stateBytes), mover.ReplaceCopyAfter)
}
