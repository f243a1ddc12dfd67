package group

// A recovery or an operator's word takes the members' disks on trust, so the restart after it may have undone commits.
// A memo shows that a disk is as its last run left it, and so does a proof whose holder has run on. A restart that
// rests only on those has undone none.
// The configuration records which it was, for those who must guard against lost commits in other ways.

import (
	"github.com/driftwell/driftwell/internal/wire"
)

// Lossless says that no restart has undone a commit, after the one whose nonce is Since, and up to the one whose number
// is Through. The zero value says nothing.
type Lossless struct{ Since, Through uint64 }

func (l *Lossless) code(c wire.Codec) {
	wire.Number(c, &l.Since)
	wire.Number(c, &l.Through)
}

// LastDoubtfulRestart returns the nonce of the last one that may have undone commits, or zero if none may have.
func (r *Configuration) LastDoubtfulRestart() uint64 {
	if r.Lossless.Through == r.Restarts.Count {
		return r.Lossless.Since
	}
	return r.Restarts.Latest().Nonce
}

// oweDoubtfulRestart is [Group.oweRestart] for disks that may be old.
func (g *Group) oweDoubtfulRestart() {
	g.oweRestart()
	g.doubtfulAfter = g.restartAfter
}

// mayCallLossless reports whether the next restart may be recorded as one that has undone nothing.
func (g *Group) mayCallLossless() bool {
	isDoubtful := g.doubtfulAfter != 0 && !g.hasRestartedSince(g.doubtfulAfter)
	return !isDoubtful
}

// losslessAfterRestart returns what the configuration that adds the next restart is to say.
func (g *Group) losslessAfterRestart() Lossless {
	if !g.mayCallLossless() {
		return Lossless{}
	}
	return Lossless{Since: g.configuration.LastDoubtfulRestart(), Through: g.configuration.Restarts.Count + 1}
}
