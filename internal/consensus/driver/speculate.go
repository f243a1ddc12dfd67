package driver

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// toSpeculate returns the next entries for [Config.Speculate], if any. d.mu is held.
func (d *Driver) toSpeculate() (from, through id.Index, ok bool) {
	from, through = d.group.Uncommitted(d.speculated)
	return from, through, from <= through && d.config.Speculate != nil && d.ctx.Err() == nil
}

// runSpeculation has a worker of its own, so that decoding a large entry does not hold up the commit of an earlier one.
func (d *Driver) runSpeculation() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for from, through, ok := d.toSpeculate(); ok; from, through, ok = d.toSpeculate() {
		d.mu.Unlock()
		reached, err := d.speculate(from, through)
		d.mu.Lock()
		if err != nil {
			d.halt(err)
		} else if reached < from {
			break // until the group's next step
		}
		d.speculated = reached
	}
}

func (d *Driver) speculate(from, through id.Index) (reached id.Index, err error) {
	entries, err := group.ReadEntries(d.log, from, through)
	for _, e := range entries {
		previous := group.Position{Index: e.Index - 1, Term: e.Term}
		if ok, err := d.config.Speculate(previous.Mark(), e); err != nil {
			return reached, fmt.Errorf("speculatively apply entry %d: %w", e.Index, err)
		} else if !ok {
			break
		}
		reached = e.Index
	}
	return reached, err
}
