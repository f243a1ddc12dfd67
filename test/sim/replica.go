package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

const volumeDir = "volume"

// replica is a member's copy: a real volume that follows the log, and a primary on it while the member leads.
type replica struct {
	n   *node
	w   *world
	rng *rand.Rand

	volume   *volume.Volume // nil if there is no state
	follower *follow.Follower
	encoder  *patch.Encoder
	copying  *copying

	// plan is the committed one, which is known even while the volume is closed.
	plan    []byte
	primary *primary
}

// open loads the volume if there is a sound one, and returns the log's mark for it.
func (r *replica) open() ([]byte, error) {
	if r.n.disk.distrusted {
		return nil, nil
	}
	v, err := volume.Open(r.n.disk, volumeDir, r.w.service.volumeOptions)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err == nil:
		err = r.adopt(v)
	}
	// Damage to the index can leave only the record from before the founding, which has no mark.
	if errors.Is(err, follow.ErrDiverged) {
		err = errors.Join(err, volume.ErrDamaged)
	}
	if r.n.distrusts(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return r.follower.Mark(), nil
}

func (r *replica) adopt(v *volume.Volume) error {
	follower, err := follow.New(v)
	if err != nil {
		return err
	}
	r.volume, r.follower, r.plan = v, follower, follower.Plan()
	r.encoder = patch.NewEncoder(v, r.w.service.patchOptions)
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
		r.copying.describer.Close()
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
	r.plan = r.follower.Plan()
	switch m := r.n.member; {
	case e.Kind == entry.Part, e.Kind == entry.Report:
		m.life.Use(1)
		if r.primary != nil {
			r.primary.commit(r.follower.Version())
		}
	case e.Kind == entry.Barrier && committed.Data != nil && m.leader != nil:
		m.leader.BarrierApplied()
	}
	return nil
}

func (r *replica) startPrimary() (err error) {
	r.follower.Lead()
	if r.rng.IntN(4) == 0 {
		err = r.encoder.BuildIndex(context.Background())
	}
	var p *primary
	if err == nil {
		p, err = newPrimary(r)
	}
	if r.n.check(err) {
		r.primary = p
	}
	return err
}

func (r *replica) stopPrimary() {
	r.primary = nil
	if r.n.member == nil {
		return // its process has ended
	}
	if r.follower.MidCut() {
		r.w.note("replayed parts", "%s", r.n.name)
	}
	r.n.check(r.follower.RollBack(r.n.log(), r.n.applied, func() bool { return r.n.member.summary.HasCopy }))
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
	describer *volume.Describer
	missing   []volume.Extent
}

func (r *replica) copyFrom(source machine) (mark []byte, err error) {
	sender := source.(*replica).n.member
	sender.life.Hold(lifecycle.Operation)
	sender.later(time.Second, func() { sender.life.Release(lifecycle.Operation) })
	from := sender.volume
	sender.step()
	if !sender.life.Settled() {
		return nil, nil // it is opening its copy
	} else if from == nil {
		return nil, errSourceFailed
	}
	if r.copying == nil || r.copying.source != from {
		if err := r.close(); err != nil {
			return nil, err
		}
		restorer, err := volume.NewRestorer(context.Background(), r.n.disk, volumeDir, r.w.service.volumeOptions)
		if err != nil {
			return nil, err
		}
		r.copying = &copying{source: from, restorer: restorer, describer: from.NewDescriber()}
	}
	c, view := r.copying, from.View()
	defer view.Close()
	// What the last round lacked comes from a version that has moved on since.
	if err := errors.Join(c.fill(view), c.plan()); err != nil || r.rng.IntN(2) == 0 {
		return nil, err
	}
	if err := c.fill(view); err != nil {
		return nil, err
	}
	c.describer.Close()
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

func (c *copying) plan() error {
	view, err := c.describer.Next(func(frame []byte) error {
		_, err := c.restorer.Apply(frame)
		return err
	})
	if err != nil {
		return err
	}
	view.Close()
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
