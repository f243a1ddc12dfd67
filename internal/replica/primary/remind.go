package primary

// A reader that has been shown nothing for long stops answering, so that weak reads cannot fall behind for good. It
// does so only at a commit, since a site that is cut off must go on. So a primary that hides its cuts keeps reporting.

import (
	"time"

	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
)

// remindInterval is longer than readers wait for a cut that they may see.
const remindInterval = 12 * time.Second

// planReminder follows each seal. The caller holds p.owners.mu, as for owesReminder.
func (p *Primary) planReminder(reported bool) {
	hasReaders := p.cfg.Spec.ReaderKind() != spec.ReadersNone
	if isHiding := p.cfg.Unquiet && (p.owners.isMidWork || p.hasLingeringWork()); !hasReaders || !isHiding {
		p.remindAt = 0
	} else if reported || p.remindAt == 0 {
		p.remindAt = p.now() + remindInterval
		if !p.owners.isMidWork { // No lock keeps a read at the primary from half of the write, so that gets its time.
			p.remindAt = p.now() + app.LongestWrite
		}
	}
	if p.remindAt != 0 {
		p.wantCut(p.remindAt - p.now())
	}
}

func (p *Primary) owesReminder() bool { return p.remindAt != 0 && p.now() >= p.remindAt }
