package sim

// A former voter that lacks an entry which it once stored may have been restored with its memory, and may have
// acknowledged other writes since. Where memory is not trusted it is quarantined. The checker keeps its own account
// of who lacks such an entry, from the syncs that it has seen, and fails the quarantine of anybody else.

import "github.com/driftwell/driftwell/internal/id"

// departure is how a node last left the group. The zero value says that it never has.
type departure struct {
	// at is the configuration that left it out.
	at id.Index
	// stored is the last committed entry that it had synced by then.
	stored id.Index
}

// trustsMemory is the same at all nodes, and holds for every other seed.
func (w *world) trustsMemory() bool { return w.Seed%2 == 1 }

// noteEverSynced takes note of a durable log, from an index on.
func (c *checker) noteEverSynced(n *node, from id.Index) {
	log, everSynced := n.log(), c.record(n).everSynced
	for index := from; index <= log.Last(); index++ {
		if term, err := log.Term(index); err == nil {
			everSynced[term] = max(everSynced[term], index)
		}
	}
}

func (c *checker) noteDeparture(n *node, at id.Index) {
	r, stored := c.record(n), min(at-1, c.commit())
	for stored > 0 && r.everSynced[c.terms[stored]] < stored {
		stored--
	}
	r.departure = departure{at, stored}
}

// hasGoneBackSinceLeaving reports whether the node was put on an old disk, by which it still votes, and which lacks a
// committed entry that the node had stored before it left.
func (n *node) hasGoneBackSinceLeaving() bool {
	left, own := n.w.checker.record(n).departure, n.group.Summary().Configuration
	wasRestored := n.harmed || n.disk.former
	if n.w.trustsMemory() || !wasRestored || own == nil || own.At.Index >= left.at {
		return false
	}
	self := own.On(n.name)
	term, _ := n.log().Term(left.stored) // zero, which matches nothing, if it is not there
	lacksEntry := left.stored >= n.log().First() && term != n.w.checker.terms[left.stored]
	return self != nil && self.Voter && lacksEntry
}
