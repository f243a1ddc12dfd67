package volume

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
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
