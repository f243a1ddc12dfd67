package volume

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
)

// Scan calls visit, in order, with every stored block of the version under the
// private layer. The block has been verified, and is valid only during the call.
func (w *View) Scan(ctx context.Context, visit func(ino Inode, n int64, block []byte) error) error {
	base, err := w.pinBase()
	if err != nil {
		return err
	}
	defer w.volume.unpin(base.snapshot)
	return frozen{w.volume, base.snapshot}.scan(ctx, visit)
}

func (f frozen) scan(ctx context.Context, visit func(ino Inode, n int64, block []byte) error) error {
	buffer := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(buffer)
	for e := range f.snapshot.extents(0, 0) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := f.read(e.Inode, e.First, buffer[:e.Count*BlockSize]); err != nil {
			return err
		}
		for i := range e.Count {
			if err := visit(e.Inode, e.First+i, blockAt(buffer[:], int(i))); err != nil {
				return err
			}
		}
	}
	return nil
}

// Digest reads and verifies every byte of the version under the private layer,
// and returns a SHA-256 of it all. Copies of one version have the same digest.
func (w *View) Digest(ctx context.Context) (digest [sha256.Size]byte, err error) {
	base, err := w.pinBase()
	if err != nil {
		return digest, err
	}
	defer w.volume.unpin(base.snapshot)
	hash := sha256.New()
	add := func(b []byte) error {
		_, err := hash.Write(b)
		return err
	}
	if err := encodeState(&state{}, base.state, 0, nil, withChecksums, add); err != nil {
		return digest, err
	}
	err = frozen{w.volume, base.snapshot}.scan(ctx, func(_ Inode, _ int64, block []byte) error { return add(block) })
	if err != nil {
		return digest, err
	}
	return [sha256.Size]byte(hash.Sum(nil)), nil
}

// Audit is [View.Digest], but first verifies what a restart would find: the index and the blocks, as the disk has them.
func (w *View) Audit(ctx context.Context) (digest [sha256.Size]byte, err error) {
	if err = w.verifyDisk(ctx); err == nil {
		return w.Digest(ctx)
	} else if errors.Is(err, ErrDamaged) {
		w.volume.store.file.Uncache(0, 0) // as in ScrubDisk
	}
	return digest, err
}

func (w *View) verifyDisk(ctx context.Context) error {
	base, err := w.pinBase()
	if err != nil {
		return err
	}
	defer w.volume.unpin(base.snapshot)
	buffer := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(buffer)
	f := frozen{w.volume, base.snapshot}
	for e := range f.snapshot.extents(0, 0) {
		if err := cmp.Or(f.verify(w.volume.store.file.ReadDiskAt, e, buffer[:]), ctx.Err()); err != nil {
			return err
		}
	}
	return w.volume.verifyIndex(true)
}

// Scrub verifies about maxBytes more of the committed state, from where the last
// call stopped. On reaching the end it verifies the index too, and reports that
// it has wrapped around. Damage fails the volume.
func (v *Volume) Scrub(maxBytes int64) (wrapped bool, err error) {
	return v.scrub(maxBytes, false)
}

// ScrubDisk is [Volume.Scrub], but also finds damage to blocks of which the kernel has a sound copy in its cache.
func (v *Volume) ScrubDisk(maxBytes int64) (wrapped bool, err error) {
	if wrapped, err = v.scrub(maxBytes, true); err != nil && !errors.Is(err, ErrClosed) {
		v.store.file.Uncache(0, 0) // Or the rebuild would take such blocks for sound, and keep them.
	}
	return wrapped, err
}

func (v *Volume) scrub(maxBytes int64, pastCache bool) (wrapped bool, err error) {
	read := v.store.file.ReadOnceAt // Or the scrub would in time bring all of the state into memory.
	if pastCache {
		read = v.store.file.ReadDiskAt
	}
	v.scrubbing.Lock()
	defer v.scrubbing.Unlock()
	view := v.View()
	defer view.Close()
	buffer := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(buffer)
	for e := range view.base.extents(v.scrubbed.Inode, v.scrubbed.First+v.scrubbed.Count) {
		if err := (frozen{v, view.base}).verify(read, e, buffer[:]); err != nil {
			return false, fmt.Errorf("scrub: %w", err)
		}
		v.scrubbed = e
		if maxBytes -= e.Count * BlockSize; maxBytes <= 0 {
			return false, nil
		}
	}
	v.scrubbed = Extent{}
	if err := v.verifyIndex(pastCache); err != nil {
		return false, fmt.Errorf("scrub: %w", err)
	}
	return true, nil
}

func (f frozen) verify(read readAt, e Extent, buffer []byte) error {
	var refs [batchBlocks]ref
	f.snapshot.locate(e.Inode, e.First, refs[:e.Count])
	return f.judge(e.Inode, e.First, f.volume.store.readWith(read, refs[:e.Count], buffer))
}

func (v *Volume) verifyIndex(pastCache bool) error {
	v.checkpointing.Lock()
	defer v.checkpointing.Unlock()
	if v.closed.Load() {
		return ErrClosed
	}
	err := v.index.verify(pastCache)
	if errors.Is(err, ErrDamaged) {
		return v.fail(err)
	}
	return err
}
