package driver

import (
	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
)

// Endorsement is [group.Group.Endorsement]. It takes no lock, so a member whose disk hangs delays nobody.
func (d *Driver) Endorsement() endorse.Endorsement {
	if e := d.endorsement.Load(); e != nil {
		return *e
	}
	return endorse.Endorsement{}
}

// publishEndorsement precedes the sending of any vote. d.mu is held.
func (d *Driver) publishEndorsement(e endorse.Endorsement) {
	if e != d.Endorsement() {
		d.endorsement.Store(new(e))
	}
}

// Promise is [group.Group.Promise].
func (d *Driver) Promise(lead endorse.Lead) endorse.Endorsement {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ctx.Err() != nil { // The next run may have begun, and keeps only the promises from before that.
		return endorse.Endorsement{}
	}
	return d.group.Promise(d.config.Clock(), lead)
}

// Claim is [group.Group.Claim], or nil unless this member leads in the given term.
func (d *Driver) Claim(term id.Term) *endorse.Claim {
	d.mu.Lock()
	defer d.mu.Unlock()
	if claim := d.group.Claim(); d.ctx.Err() == nil && claim != nil && claim.Term == term {
		return claim
	}
	return nil
}
