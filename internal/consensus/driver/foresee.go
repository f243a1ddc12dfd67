package driver

import (
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// foresight is how far [Config.Foresee] has got. The Driver's mu guards it.
type foresight struct {
	running   bool
	through   id.Index
	goroutine sync.WaitGroup
}

// toForesee returns the next entries for [Config.Foresee], if any. d.mu is held.
func (d *Driver) toForesee() (from, through id.Index, ok bool) {
	from, through = d.group.Uncommitted(d.foresight.through)
	return from, through, from <= through && d.config.Foresee != nil && d.ctx.Err() == nil
}

// foreseeIfDue starts a goroutine that lasts while there is work for it, so that decoding
// a large entry does not hold up the commit of an earlier one. d.mu is held.
func (d *Driver) foreseeIfDue() {
	if _, _, ok := d.toForesee(); ok && !d.foresight.running {
		d.foresight.running = true
		d.foresight.goroutine.Go(d.runForesight)
	}
}

func (d *Driver) runForesight() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for from, through, ok := d.toForesee(); ok; from, through, ok = d.toForesee() {
		d.mu.Unlock()
		reached, err := d.foresee(from, through)
		d.mu.Lock()
		if err != nil {
			d.halt(err)
		} else if reached < from {
			break // until the group's next step
		}
		d.foresight.through = reached
	}
	d.foresight.running = false
}

func (d *Driver) foresee(from, through id.Index) (reached id.Index, err error) {
	entries, err := group.ReadEntries(d.log, from, through)
	for _, e := range entries {
		previous := group.Position{Index: e.Index - 1, Term: e.Term}
		if ok, err := d.config.Foresee(previous.Mark(), e); err != nil {
			return reached, fmt.Errorf("foresee entry %d: %w", e.Index, err)
		} else if !ok {
			break
		}
		reached = e.Index
	}
	return reached, err
}
