package sim

// An operator's recovery. Package operator chooses the copy and its route through the logs, as it does in production.

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

// salvage is what a recovery finds on copies of some nodes' disks.
type salvage struct {
	all    []operator.Remains
	logs   map[id.Node]*wal.Log
	copies map[id.Node]chain
}

func (w *world) surveyDisks(nodes []*node) salvage {
	s := salvage{logs: map[id.Node]*wal.Log{}, copies: map[id.Node]chain{}}
	for _, n := range nodes {
		files, r := n.disk.clone(), operator.Remains{Node: n.name}
		files.SetFault(nil)
		state, mark, err := openChain(files, nil)
		logs, logErr := wal.Open(files, walDir, walOptions(1))
		if err := errors.Join(err, logErr); err != nil {
			w.failf("survey %s: %w", n.name, err)
			continue
		}
		r.Copy, _ = group.ParseMark(mark) // zero if it has none
		log := logs.Log(logName)
		r.Configuration, r.Forked = group.Saved(log.State())
		if stretch := stretchOf(log); len(stretch.Ends) > 0 {
			r.Log, r.LogEnd = []operator.Stretch{stretch}, stretch.End()
		}
		s.all, s.logs[n.name], s.copies[n.name] = append(s.all, r), log, *state.(*chain)
	}
	return s
}

func stretchOf(log *wal.Log) (s operator.Stretch) {
	for i := log.First() - 1; i <= log.Last() && log.Damaged() == nil; i++ {
		term, _ := log.Term(i) // zero before the first entry of all
		switch at, last := (group.Position{Index: i, Term: term}), len(s.Ends)-1; {
		case i < log.First():
			s.After = at
		case last >= 0 && s.Ends[last].Term == term:
			s.Ends[last] = at
		default:
			s.Ends = append(s.Ends, at)
		}
	}
	return s
}

// recover returns the copy that a recovery would choose, and its digest at each entry of its route.
func (s salvage) recover(from id.Node) (founder id.Node, digests map[id.Index]uint64, reach group.Position, err error) {
	best, err := operator.Choose("service", s.all, from, false)
	if err != nil {
		return "", nil, reach, err
	}
	state := s.copies[best.Node]
	digests = map[id.Index]uint64{best.Copy.Index: state.sum}
	legs, reach := best.Route(s.all)
	for _, leg := range legs {
		err = errors.Join(err, driver.Replay(s.logs[leg.Node], leg.After.Mark(), leg.Through.Index, func(e group.Entry) error {
			err := state.apply(e)
			digests[e.Index] = state.sum
			return err
		}))
	}
	return best.Node, digests, reach, err
}

// rehearseRecovery demands that a recovery would lose nothing now, if f members were lost and all other disks, however old, were found.
func (w *world) rehearseRecovery() {
	if w.err != nil {
		return
	}
	c, rng := &w.checker, rand.New(rand.NewPCG(w.Seed, 2))
	members, spare := c.survivors(nil)
	rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	lost := members[:min(spare, len(members))]
	found := w.surveyDisks(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return slices.ContainsFunc(lost, func(m remains) bool { return m.node == n })
	}))
	founder, digests, reach, err := found.recover("")
	got, passed := digests[c.commit()]
	if want, known := c.digests[c.commit()]; err != nil || !passed || known && got != want {
		w.failf("a recovery without%s would take %q to %v, and miss the committed entry %d: %v", describe(lost, 0), founder, reach, c.commit(), err)
	}
	w.note("rehearsed recovery", "from %s", founder)
}

// chooseHistory demands that a recovery after a fork needs a node to be named, and that it then keeps all of that node's history.
func (w *world) chooseHistory(h history) {
	found := w.surveyDisks(w.nodes)
	if founder, _, _, err := found.recover(""); err == nil {
		w.failf("a recovery has chosen %s by itself, though there are two histories", founder)
	}
	keeper := pick(w, h.keepers...)
	_, digests, reach, err := found.recover(keeper.name)
	if err != nil || reach.Index < h.last.Index || digests[reach.Index] != h.digest {
		w.failf("a recovery takes %s to %v, and misses its group's entry %d: %v", keeper.name, reach, h.last.Index, err)
	}
	if w.err == nil {
		w.refound(keeper, digests[reach.Index])
	}
}

// refound begins a new incarnation, with a log of its own, from a recovered state.
func (w *world) refound(founder *node, sum uint64) {
	for _, n := range w.nodes {
		n.powerOff()
		n.disk, n.old, n.shunned = medium{Disk: crashdisk.New(w.rng.Uint64())}, nil, false
	}
	w.runFor(20 * time.Second) // for the old incarnation's messages, which the new one would never see
	w.split, w.formed, w.clients, w.hints, w.checker, w.catalog = false, false, true, nil, newChecker(w), catalog{}
	for _, n := range w.nodes {
		n.boot()
	}
	founder.machine.(*chain).sum = sum
	founder.found()
	if w.runUntil("form again", w.staffed) {
		w.formed = true
		w.note("operator's recovery", "from %s", founder.name)
		w.settle()
	}
}
