package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

const volumeDir = "volume"

// replica is the machine that production runs: a real volume that follows the
// log, and a primary on it while the node leads.
type replica struct {
	n   *node
	w   *world
	rng *rand.Rand

	volume   *volume.Volume // nil if there is no state
	follower *follow.Follower
	encoder  *patch.Encoder
	copying  *copying

	term    id.Term // in which it leads, or zero
	primary *primary
	// fenced is set from the failure of a primary until its barrier is applied.
	fenced bool
}

func openReplica(n *node, rng *rand.Rand) (machine, []byte, error) {
	r := &replica{n: n, w: n.w, rng: rng}
	if n.disk.distrusted {
		return r, nil, nil
	}
	v, err := volume.Open(n.disk, volumeDir, r.w.service.volumeOptions)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return r, nil, nil
	case err == nil:
		err = r.adopt(v)
	}
	// Damage to the index can leave only the record from before the founding, which has no mark.
	if errors.Is(err, follow.ErrDiverged) {
		err = errors.Join(err, volume.ErrDamaged)
	}
	if n.distrusts(err) {
		return &replica{n: n, w: n.w, rng: rng}, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	return r, r.follower.Mark(), nil
}

func (r *replica) adopt(v *volume.Volume) (err error) {
	if r.follower, err = follow.New(v); err != nil {
		return err
	}
	r.volume, r.encoder = v, patch.NewEncoder(v, r.w.service.patchOptions)
	r.follower.Warm(r.encoder)
	return nil
}

func (r *replica) create(mark []byte) error {
	v, err := volume.Create(r.n.disk, volumeDir, r.w.service.volumeOptions)
	if err != nil {
		return err
	}
	if err := follow.Found(v, mark); err != nil {
		return err
	}
	return r.adopt(v)
}

func (r *replica) close() (err error) {
	if r.volume != nil {
		r.follower.Reset()
		err = r.volume.Close()
	}
	if r.copying != nil {
		err = errors.Join(err, r.copying.restorer.Close())
	}
	r.volume, r.follower, r.encoder, r.copying = nil, nil, nil, nil
	return err
}

func (r *replica) erase() error {
	d := &r.n.disk
	d.rotten = true // half a volume is a damaged one
	if err := errors.Join(r.close(), d.RemoveAll(volumeDir), d.SyncDir(".")); err != nil {
		return err
	}
	d.rotten = false
	return nil
}

func (r *replica) apply(committed group.Entry) error {
	midCut := r.follower.MidCut()
	e, err := r.follower.Apply(committed.Term, committed.Data, committed.Mark)
	if err != nil {
		return err
	}
	if midCut && !r.follower.MidCut() {
		r.w.Counts[map[bool]string{true: "cut of many parts", false: "unfinished cut"}[e.Kind == entry.Part]]++
	}
	if err := r.w.service.witness(r.volume); err != nil {
		return err
	}
	switch {
	case e.Kind == entry.Part && r.primary != nil:
		r.primary.commit(r.follower.Version())
	case e.Kind == entry.Barrier && committed.Data != nil && r.fenced:
		r.fenced = false
		return r.startPrimary()
	}
	return nil
}

func (r *replica) lead(term id.Term) error {
	r.term = term
	return r.startPrimary()
}

func (r *replica) follow() error {
	r.term, r.fenced = 0, false
	return r.stopPrimary()
}

func (r *replica) startPrimary() (err error) {
	r.follower.Lead()
	if r.rng.IntN(4) == 0 {
		if err := r.encoder.BuildIndex(context.Background()); err != nil {
			return err
		}
	}
	r.primary, err = newPrimary(r)
	return err
}

// stopPrimary goes back to the committed version. The parts of a cut that are
// committed were never decoded here, so they are applied again.
func (r *replica) stopPrimary() error {
	if r.primary == nil {
		return nil
	}
	r.primary = nil
	if interrupted := r.follower.Reset(); !interrupted {
		return nil
	}
	r.w.note("replayed parts", "%s", r.n.name)
	err := driver.Replay(r.n.log(), r.follower.Mark(), r.n.applied, func(e group.Entry) error {
		_, err := r.follower.Apply(e.Term, e.Data, e.Mark)
		return err
	})
	if errors.Is(err, driver.ErrGap) && !r.n.group.Summary().HasCopy {
		return nil
	}
	return err
}

// restartPrimary replaces a primary that has failed, within its term.
func (r *replica) restartPrimary() {
	r.w.note("primary failed", "%s", r.n.name)
	if !r.n.check(r.stopPrimary()) {
		return
	}
	if r.w.Bug == SkipsBarrier {
		r.n.check(r.startPrimary())
		return
	}
	r.proposeBarrier(r.term)
}

func (r *replica) proposeBarrier(term id.Term) {
	r.n.later(r.w.upTo(primaryRestartDelay), func() {
		if r.term != term {
			return
		}
		r.fenced = true
		if r.n.propose(term, entry.Entry{Kind: entry.Barrier}.Encode()) != nil {
			r.proposeBarrier(term)
		}
	})
}

func (r *replica) checkpoint() ([]byte, error) {
	switch r.w.Bug {
	case SkipsCheckpoints:
		return r.follower.Mark(), nil
	case CommitsEarly:
		_, _, mark := r.volume.Committed()
		if err := r.volume.Commit(r.volume.Stats().Newest, mark); err != nil {
			return nil, err
		}
	}
	mark, err := r.follower.Checkpoint()
	if errors.Is(err, syscall.ENOSPC) && r.volume.Err() == nil {
		return nil, errNoRoomYet
	}
	// The timer that cuts background writes, such as those of an app that has only started.
	if r.primary != nil && !r.w.clients && r.volume.Stats().UnsealedBytes > 0 {
		r.primary.wantCut()
	}
	// Just after a checkpoint, and with nothing uncommitted, a scrub reads all that
	// the disk will be asked for again.
	if s := r.volume.Stats(); err == nil && r.n.disk.rotten && s.TentativeBytes+s.UnsealedBytes == 0 && r.rng.IntN(2) == 0 {
		err = r.scrub()
	}
	return mark, err
}

// scrub clears the disk of suspicion, or finds the damage.
func (r *replica) scrub() error {
	// A checkpoint overwrites the index's header, and any rot in it, but leaves that
	// for the kernel to write back.
	index, err := r.n.disk.Open(volumeDir + "/index")
	if err != nil {
		return err
	}
	if err := errors.Join(index.Sync(), index.Close()); err != nil {
		return err
	}
	_, err = r.volume.Scrub(math.MaxInt64)
	r.n.disk.rotten = err != nil
	return err
}

func (r *replica) digest() uint64 { return digestOf(r.volume, r.follower) }

func digestOf(v *volume.Volume, f *follow.Follower) uint64 {
	version, sum, _ := v.Committed()
	var w wire.Writer
	w.Uint(uint64(version))
	w.Fixed64(uint64(sum))
	w.Bool(f.Moment().Quiet)
	w.Bytes(f.Plan())
	return xxh3.Hash(w)
}

// copying is a full copy under way, in the rounds that package transfer makes.
type copying struct {
	source    *volume.Volume
	restorer  *volume.Restorer
	described volume.Outline
	missing   []volume.Extent
}

func (r *replica) copyFrom(source machine) (mark []byte, err error) {
	from := source.(*replica).volume
	if r.copying == nil || r.copying.source != from {
		if err := r.close(); err != nil {
			return nil, err
		}
		restorer, err := volume.NewRestorer(context.Background(), r.n.disk, volumeDir, r.w.service.volumeOptions)
		if err != nil {
			return nil, err
		}
		r.copying = &copying{source: from, restorer: restorer}
	}
	c, view := r.copying, from.View()
	defer view.Close()
	// What the last round lacked comes from a version that has moved on since.
	if err := errors.Join(c.fill(view), c.plan(view)); err != nil || r.rng.IntN(2) == 0 {
		return nil, err
	}
	if err := c.fill(view); err != nil {
		return nil, err
	}
	v, err := c.restorer.Finish()
	if err != nil {
		return nil, err
	}
	r.copying, r.n.disk.distrusted, r.n.disk.rotten = nil, false, false
	if err := r.adopt(v); err != nil {
		return nil, err
	}
	r.w.note("copied", "%s", r.n.name)
	return r.follower.Mark(), nil
}

func (c *copying) plan(view *volume.View) (err error) {
	c.described, err = view.Describe(c.described, func(frame []byte) error {
		_, err := c.restorer.Apply(frame)
		return err
	})
	if err != nil {
		return err
	}
	plan, err := c.restorer.Plan()
	c.missing = plan.Missing
	return err
}

func (c *copying) fill(view *volume.View) error {
	for _, e := range c.missing {
		data := make([]byte, e.Count*volume.BlockSize)
		if err := view.ReadExtent(e, data); err != nil {
			return fmt.Errorf("%w: %s", errSourceFailed, err.Error())
		}
		if err := c.restorer.Put(e, data); err != nil {
			return err
		}
	}
	return nil
}
