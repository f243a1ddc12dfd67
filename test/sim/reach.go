package sim

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// This file holds I7 as it is stated, and not by the rules that should bring it
// about: after any f members are lost, some surviving copy and the surviving logs
// reach every committed entry. Only what a loss of power would leave counts.

// durableLog is what a node's log held at its last sync.
type durableLog struct {
	// It has the committed entries after base up to through, and then entries of these terms.
	base, through id.Index
	tail          []id.Term
}

// remains is what one member could give to a rebuild.
type remains struct {
	node                      *node
	checkpoint, base, through id.Index // checkpoint is zero without a copy
}

// synced notes that all of a node's log is durable.
func (c *checker) synced(n *node) {
	if c.w.split {
		return
	}
	log, d := n.log(), &c.record(n).log
	term := func(i id.Index) id.Term {
		term, _ := log.Term(i) // zero, which matches nothing, if it is not there
		return term
	}
	d.base, d.through, d.tail = log.First()-1, min(log.Last(), c.commit()), d.tail[:0]
	for d.through > d.base && term(d.through) != c.terms[d.through] {
		d.through--
	}
	for i := d.through + 1; i <= log.Last(); i++ {
		d.tail = append(d.tail, term(i))
	}
	c.noteEverSynced(n, d.through)
	c.record(n).stored = storedLog{string(log.State()), log.First(), log.Last(), term(log.Last())}
}

// storedLog is all that a member's votes and acknowledgements rest on. Logs that end in the same entry are the same.
type storedLog struct {
	state       string
	first, last id.Index
	lastTerm    id.Term
}

// survivors lists the members whose disks have come to no harm, and says how many
// more may be lost.
func (c *checker) survivors(list []remains) (_ []remains, spare int) {
	spare = c.w.f
	for _, m := range c.configuration.Members {
		n := c.w.byName[m.Node]
		if n.harmed {
			spare--
			continue
		}
		d := &c.record(n).log
		for len(d.tail) > 0 && d.through < c.commit() && d.tail[0] == c.terms[d.through+1] {
			d.through, d.tail = d.through+1, d.tail[1:]
		}
		r := remains{node: n, base: d.base, through: d.through}
		if m.Kind == group.Full {
			r.checkpoint = markIndex(n.mark)
		}
		list = append(list, r)
	}
	return list, max(spare, 0)
}

// checkReach tries every choice of members to lose, each with its whole site.
func (c *checker) checkReach(n *node) {
	// Entries that are dropped may be gone before the next sync.
	log, d := n.log(), &c.record(n).log
	d.base = log.First() - 1
	if log.Last() < d.through {
		d.through, d.tail = log.Last(), nil
	}
	if !c.w.formed {
		return
	}
	var space [maxNodes]remains
	members, spare := c.survivors(space[:0])
	if c.reached == (reachInput{space, spare, c.commit()}) {
		return
	}
	c.reached = reachInput{space, spare, c.commit()}
	for chosen := range uint(1) << len(members) {
		if bits.OnesCount(chosen) != spare {
			continue
		}
		if lost := withNeighbours(members, chosen); reach(members, lost) < c.commit() {
			c.w.failf("I7: entry %d is committed, and only %d can be reached from:%s", c.commit(), reach(members, lost), describe(members, lost))
			return
		}
	}
}

// withNeighbours adds to a bit set of members all the others at their sites.
func withNeighbours(members []remains, chosen uint) (all uint) {
	for i, m := range members {
		for j, other := range members {
			if chosen&(1<<i) != 0 && other.node.site == m.node.site {
				all |= 1 << j
			}
		}
	}
	return all
}

// reachInput is all that the answer depends on, so that most steps need not ask.
type reachInput struct {
	members [maxNodes]remains
	spare   int
	commit  id.Index
}

// reach returns how far a state could get without the members in a bit set.
func reach(members []remains, lost uint) (reached id.Index) {
	for before := id.Index(1); reached != before; {
		before = reached
		for i, m := range members {
			if lost&(1<<i) != 0 {
				continue
			}
			if reached = max(reached, m.checkpoint); reached != 0 && m.base <= reached {
				reached = max(reached, m.through)
			}
		}
	}
	return reached
}

func describe(members []remains, lost uint) (text string) {
	for i, m := range members {
		if lost&(1<<i) == 0 {
			text += fmt.Sprintf(" %s (checkpoint %d, log %d to %d)", m.node.name, m.checkpoint, m.base+1, m.through)
		}
	}
	return text
}

// drill puts the arithmetic above to the test. It takes the disks that a random
// loss would leave, and rebuilds the committed state from their bytes.
func (c *checker) drill() {
	members, spare := c.survivors(nil)
	c.w.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	members = members[min(spare, len(members)):]
	digest, err := c.rebuild(members)
	if want, known := c.digests[c.commit()]; err != nil || known && digest != want {
		c.w.failf("I7: entry %d cannot be rebuilt from:%s: %v", c.commit(), describe(members, 0), err)
	}
	c.w.note("drill", "%s", describe(members, 0))
}

var errUncommitted = errors.New("the rest of this log is not committed")

func (c *checker) rebuild(members []remains) (digest uint64, err error) {
	var best remains
	for _, m := range members {
		if m.checkpoint > best.checkpoint {
			best = m
		}
	}
	if best.node == nil {
		return 0, errors.New("there is no copy")
	}
	v, err := volume.Open(best.node.disk.clone(), volumeDir, volume.Options{})
	if err != nil {
		return 0, err
	}
	follower, err := follow.New(v)
	if err != nil {
		return 0, err
	}
	reached := markIndex(follower.Mark())
	// One log may be of use only after another has been.
	for i := 0; err == nil && reached < c.commit(); i++ {
		if i == len(members)*len(members) {
			return 0, fmt.Errorf("the logs end at %d", reached)
		}
		var logs *wal.WAL
		if logs, err = wal.Open(members[i%len(members)].node.disk.clone(), walDir, walOptions(1)); err != nil {
			break
		}
		follower.Reset()
		err = driver.Replay(logs.Log(logName), follower.Mark(), logs.Log(logName).Last(), func(e group.Entry) (err error) {
			if e.Index > c.commit() || e.Term != c.terms[e.Index] {
				return errUncommitted
			}
			_, err = follower.Apply(e.Term, e.Data, e.Mark)
			reached = e.Index
			return err
		})
		if errors.Is(err, errUncommitted) || errors.Is(err, driver.ErrGap) {
			err = nil
		}
	}
	return digestOf(v, follower), err
}
