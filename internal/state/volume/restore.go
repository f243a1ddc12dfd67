package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// Restorer turns a directory into a copy of another volume. It works in rounds:
// Apply a manifest, Plan, and Put the blocks that the plan lacks. Those may come
// from any version, for only their checksums decide whether they are kept. Once a
// plan lacks nothing, Finish makes the volume.
//
// Checksums can be steered, so a block with the right one may still be the wrong block.
// The caller must compare all that is [Restorer.Unsure] with the last manifest's version.
//
// The directory may hold an old volume, a damaged one or half a copy. Its blocks
// are matched by checksum, so nothing else in it has to be trusted and no progress
// has to be recorded. From the first Plan until Finish, [Open] finds no volume.
type Restorer struct {
	index   *index
	file    disk.File
	options Options

	mu      sync.Mutex
	salvage *salvage // until the first plan
	store   *store   // from the first plan on
	want    draft    // the manifests so far; its refs have no slots
	stamp   *stamp   // nil while a manifest is incomplete
	first   *state   // the first manifest
	have    draft    // blocks alone
	sure    slotSet  // of the blocks that were put fresh, and that no manifest has listed since
	err     error    // ends the restorer
}

// NewRestorer reads the blocks that dir holds, on which no volume may be open.
// The restorer must be closed.
func NewRestorer(ctx context.Context, fsys disk.FS, dir string, o Options) (*Restorer, error) {
	file, err := createBlockFile(fsys, dir)
	if err != nil {
		return nil, fmt.Errorf("restore volume %s: %w", dir, err)
	}
	found, err := findSalvage(ctx, file, checkpointedSlots(&index{fs: fsys, dir: dir}, file))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("restore volume %s: %w", dir, err), file.Close())
	}
	return &Restorer{
		index: &index{fs: fsys, dir: dir}, file: file, options: o, salvage: found,
		want: newDraft(&state{}, nil), have: newDraft(&state{}, nil),
	}, nil
}

// Apply takes the next frame of a manifest, and reports whether it was the last.
// Each manifest after the first must describe the changes since the one before.
func (r *Restorer) Apply(frame []byte) (last bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err != nil {
		return false, r.err
	}
	r.want.listed = func(ino Inode, n int64) { r.sure.set(r.have.block(ino, n).slot, false) }
	r.stamp, err = r.want.apply(frame, withChecksums)
	if err != nil {
		r.err = fmt.Errorf("manifest: %w", err)
	}
	return r.stamp != nil, r.err
}

// Plan is what a restorer still needs for the version of its last manifest.
type Plan struct {
	Version      id.Version
	TotalBytes   int64 // of all the version's blocks
	MissingBytes int64
	Missing      []Extent // in order, each of at most MaxExtentBlocks
}

// MaxExtentBlocks bounds the extents that a [Restorer] plans and takes.
const MaxExtentBlocks = batchBlocks

// Plan compares the blocks at hand with the manifest. The first call fails with
// [ErrNoSpace], having changed nothing, if the copy cannot fit. Otherwise it
// gives up the volume that was in the directory.
func (r *Restorer) Plan() (Plan, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.plan()
}

func (r *Restorer) plan() (Plan, error) {
	if r.err == nil && r.stamp == nil {
		return Plan{}, errors.New("the manifest is incomplete")
	}
	if r.err == nil && r.store == nil {
		r.err = r.start()
	}
	if r.err != nil {
		return Plan{}, r.err
	}
	p := Plan{Version: r.stamp.version, TotalBytes: r.want.totalBlocks() * BlockSize}
	var stale []position
	diffBlocks(&r.have.state, &r.want.state, func(ino Inode, n int64, have, want ref) {
		if have.checksum == want.checksum {
			return
		}
		if !have.isHole() {
			stale = append(stale, position{ino, n})
		}
		if want.isHole() {
			return
		}
		p.MissingBytes += BlockSize
		p.Missing = appendBlock(p.Missing, ino, n)
	})
	for _, block := range stale {
		r.have.setBlock(block.ino, block.n, ref{})
	}
	return p, nil
}

// start removes the old index, and claims the old blocks that the manifest wants.
func (r *Restorer) start() error {
	x, old := r.index, r.salvage
	free, err := x.fs.Free(x.dir)
	if err != nil {
		return err
	}
	need := (r.want.totalBlocks()-int64(len(old.blocks)))*BlockSize + freshIndexBytes(&r.want.state)
	if need > free {
		return fmt.Errorf("%w: %s needs %d more bytes and has %d", ErrNoSpace, x.dir, need, free)
	}
	if err := x.fs.RemoveAll(x.path(indexName)); err != nil {
		return err
	}
	if err := x.fs.SyncDir(x.dir); err != nil {
		return err
	}

	var used slotSet
	for ino, f := range r.want.files.from(0) {
		for n, want := range f.blocks.from(0) {
			if found, ok := old.claim(want.checksum); ok {
				r.have.setBlock(Inode(ino), int64(n), found)
				used.add(found.slot)
			}
		}
	}
	r.store = newStore(r.file, old.last, &used, 0)
	for old.empty.count > 0 {
		x := old.empty.take()
		r.store.spare.remove(x)
		r.store.hollow.add(x)
	}
	r.have.store, r.salvage, r.first = r.store, nil, r.want.freeze()
	return nil
}

// Unsure returns the blocks at hand for which only their checksums speak, in order, in extents of at most
// MaxExtentBlocks.
func (r *Restorer) Unsure() (unsure []Extent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ino, f := range r.have.files.from(0) {
		for n, held := range f.blocks.from(0) {
			if !r.sure.has(held.slot) {
				unsure = appendBlock(unsure, Inode(ino), int64(n))
			}
		}
	}
	return unsure
}

// Read fills p with an extent from Unsure. Calls may run in parallel, but not with a Put of the same blocks.
func (r *Restorer) Read(e Extent, p []byte) error {
	var refs [batchBlocks]ref
	r.mu.Lock()
	store := r.store
	r.have.locate(e.Inode, e.First, refs[:e.Count])
	r.mu.Unlock()
	return store.read(refs[:e.Count], p)
}

// Put stores the bytes of an extent from a plan. Calls may run in parallel.
func (r *Restorer) Put(e Extent, data []byte) error { return r.put(e, data, false) }

// PutFresh is Put for bytes of the last manifest's version, or of one that its volume has committed since.
// The manifests must be those of one [Describer].
func (r *Restorer) PutFresh(e Extent, data []byte) error { return r.put(e, data, true) }

func (r *Restorer) put(e Extent, data []byte, fresh bool) error {
	if e.Count > MaxExtentBlocks || int64(len(data)) != e.Count*BlockSize {
		return fmt.Errorf("put %d bytes as %d blocks: out of range", len(data), e.Count)
	}
	r.mu.Lock()
	store, err := r.store, r.err
	r.mu.Unlock()
	if err != nil || store == nil {
		return cmp.Or(err, errors.New("put blocks before the first plan"))
	}
	b := batch{data: data[:e.Count*BlockSize]} // with no copies, because a restorer's store has no cache
	refs := b.refs()
	for i := range refs {
		refs[i].checksum = checksumOf(blockAt(data, i))
	}
	if err := store.put(&b); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, stored := range refs {
		r.have.setBlock(e.Inode, e.First+int64(i), stored)
		r.sure.set(stored.slot, fresh)
	}
	return nil
}

// Sync makes the blocks so far durable, so that a crash does not lose them and
// Finish has less to wait for. It must not overlap another Sync, or Finish.
func (r *Restorer) Sync() error {
	r.mu.Lock()
	err := r.err
	r.mu.Unlock()
	if err != nil {
		return err
	}
	if err = unsure("sync blocks", r.file.Sync()); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.err = err
	}
	return err
}

// Finish makes the manifest's version and mark the checkpoint, and opens the
// volume. It fails with [ErrDiverged] if any block is not the manifest's.
func (r *Restorer) Finish() (*Volume, error) {
	p, err := r.Plan()
	if err == nil && p.MissingBytes > 0 {
		err = fmt.Errorf("%d bytes are missing or wrong: %w", p.MissingBytes, ErrDiverged)
	}
	if err == nil {
		err = r.Sync()
	}
	if err != nil {
		return nil, err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	for ino, f := range r.have.files.from(0) {
		for n, stored := range f.blocks.from(0) {
			r.want.setBlock(Inode(ino), int64(n), stored)
		}
	}
	c := checkpoint{&snapshot{state: r.want.freeze(), version: r.stamp.version}, r.stamp.mark}
	r.err = r.index.rewrite(c)
	if r.err != nil {
		return nil, r.err
	}
	r.store.trim()
	r.store.cacheSlots = int(r.options.memoryBytes() / BlockSize)
	r.err = ErrClosed
	v := newVolume(r.index, r.store, c, r.options)
	v.periods = [2]*state{r.first, r.first}
	return v, nil
}

// Close leaves the blocks for a later restorer. After Finish it does nothing.
func (r *Restorer) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(r.err, ErrClosed) {
		return nil
	}
	r.err = ErrClosed
	return r.file.Close()
}
