package primary

import (
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// flood grows the state, as no request of the rig's does.
func (r *rig) flood(bytes int64) {
	head := r.primary.cfg.Head
	file := testkit.Must(head.Create(volume.RootInode, "flood", volume.NewFile{Mode: syscall.S_IFREG}, 0))
	testkit.Check(r.t, head.Fallocate(file.Inode, 0, 0, bytes, 0))
}

func TestAWriteThatAFloodSlowsIsUndoneWithItAndNotLeftInDoubt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.volume.SetQuota(64 << 20)
		r.expect(r.post("first", "/"), "1")
		r.flood(floodStepBytes)
		slowed, flooding := r.post("a", "/call-out"), r.post("b", "/call-out")
		r.get() // which asks for a cut
		<-time.After(3 * patience)
		r.overQuota.Store(true)
		r.expect(slowed, "refused full")
		r.expect(flooding, "refused full")
		r.failOver()
		r.expect(r.post("a", "/"), "2")
	})
}

func TestAFloodThatEndsHoldsUpCutsOnlyBriefly(t *testing.T) {
	withRig(t, func(r *rig) {
		r.volume.SetQuota(64 << 20)
		r.expect(r.post("first", "/"), "1")
		r.flood(floodStepBytes)
		slow := r.post("a", "/slow")
		<-time.After(patience)
		r.expect(r.post("b", "/"), "4")
		close(r.finishSlow)
		r.expect(slow, "3")
	})
}

func TestCutsThatWereSealedCommitThoughTheNextCannotBeSaved(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holdCommits()
		sealed := r.post("a", "/")
		<-time.After(2 * patience)
		greedy := r.post("b", "/greedy")
		<-time.After(2 * patience)
		r.releaseCommits()
		r.expect(sealed, "1")
		r.expect(greedy, "refused full")
	})
}

func TestARunningFloodCommitsNoStateOnWhichTheAppCouldNotStart(t *testing.T) {
	withRig(t, func(r *rig) {
		r.volume.SetQuota(1 << 30)
		flooding := r.post("a", "/slow")
		r.expect(flooding, "held")
		r.flood(62 << 20)
		r.volume.SetQuota(1 << 20)
		r.get()
		r.expect(flooding, "refused full")
		r.failOver()
		if !r.primary.cfg.Head.Fits(1 << 20) {
			r.t.Error("the flood has been committed")
		}
	})
}
