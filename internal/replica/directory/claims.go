package directory

// The node that claims a key may never hear that it has succeeded. No node then knows of the row, which counts towards
// `instances.max`. So the directory itself sees each claim to its end.

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// claimPatience is longer than most foundings take, so that few founders are asked.
const claimPatience = 3 * time.Second

// claim is what the leader knows of a key whose row is being created.
type claim struct {
	since time.Time
	// awaited is set while its founder is being asked.
	awaited bool
}

// noteState follows each change of a row. The caller holds d.mu.
func (d *Directory) noteState(key string, state catalog.State) {
	if state != catalog.Creating {
		delete(d.claims, key)
	} else if d.claims[key] == nil {
		d.claims[key] = &claim{since: time.Now()}
		notify.Wake(d.claimed)
	}
}

// watchClaims keeps the member awake for as long as there are any.
func (d *Directory) watchClaims() {
	var asking sync.WaitGroup
	defer asking.Wait()
	for notify.Await(d.ctx, d.claimed) {
		done := d.cfg.Engage()
		for left := true; left && notify.Sleep(d.ctx, retryDelay); {
			left = d.awaitOldClaims(&asking) && !d.cfg.Store.Retired()
		}
		done()
	}
}

func (d *Directory) awaitOldClaims(asking *sync.WaitGroup) (left bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, c := range d.claims {
		if !c.awaited && time.Since(c.since) >= claimPatience {
			c.awaited = true
			asking.Go(func() { d.awaitClaim(key, c) })
		}
	}
	return len(d.claims) > 0
}

func (d *Directory) awaitClaim(key string, c *claim) {
	var record catalog.Service
	err := d.amend(d.ctx, func(t table) (err error) {
		if record, err = t.get(id.InstanceOf(d.parent.ID.Name, key)); err == nil {
			d.noteState(key, record.State) // The claim may never have committed.
		}
		return err
	})
	if err == nil && record.State == catalog.Creating {
		_, _ = d.cfg.Deploy(d.ctx, record, release.Request{}) // If the claim is still there, it gets another turn.
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	*c = claim{since: time.Now()}
}
