package volume

import (
	"cmp"
	"errors"
	"slices"
)

const (
	// A Preview has about so many blocks, and a cut's previews at most maxPreviewedBlocks.
	minPreviewBlocks, maxPreviewBlocks = 48, 64
	maxPreviewedBlocks                 = 2048
)

// ErrOverwritten reports a block of a [Preview] that the head no longer has.
var ErrOverwritten = errors.New("the block has been written again")

// unsealed lists the app's blocks that the head has written since it was last sealed.
type unsealed struct {
	ripe      chan struct{}
	written   []position
	previewed int
}

func (u *unsealed) add(p position) {
	if u.ripe != nil && p.ino.tree() == RootInode.tree() && len(u.written) < maxPreviewedBlocks {
		u.written = append(u.written, p)
		u.announce()
	}
}

func (u *unsealed) isRipe() bool { return len(u.written)-u.previewed >= minPreviewBlocks }

func (u *unsealed) announce() {
	if u.isRipe() {
		select {
		case u.ripe <- struct{}{}:
		default:
		}
	}
}

func (u *unsealed) reset() { u.written, u.previewed = u.written[:0], 0 }

// Ripe receives when the head may have enough new blocks for a [View.Preview].
func (w *View) Ripe() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unsealed.ripe == nil {
		w.unsealed.ripe = make(chan struct{}, 1)
	}
	return w.unsealed.ripe
}

// Preview is some blocks that will probably be in the head's next cut, so that
// work on a large cut can begin while it is still being written. It pins that
// cut's parent until it is released. [Cut.Confirm] says what became of them.
type Preview struct {
	parent frozen
	blocks []position
	refs   []ref
}

// Preview returns blocks that no earlier call did, or nil if there are too few.
func (w *View) Preview() *Preview {
	w.mu.Lock()
	defer w.mu.Unlock()
	u := &w.unsealed
	if w.usable() != nil || !u.isRipe() {
		return nil
	}
	blocks := slices.Clone(u.written[u.previewed:min(len(u.written), u.previewed+maxPreviewBlocks)])
	u.previewed += len(blocks)
	u.announce()

	slices.SortFunc(blocks, position.compare)
	p := &Preview{parent: frozen{w.volume, w.volume.pin(w.base)}}
	for _, at := range slices.Compact(blocks) {
		if r := w.draft.block(at.ino, at.n); !r.isHole() {
			p.blocks, p.refs = append(p.blocks, at), append(p.refs, r)
		}
	}
	return p
}

func (a position) compare(b position) int {
	return cmp.Or(cmp.Compare(a.ino, b.ino), cmp.Compare(a.n, b.n))
}

// Len returns how many blocks there are.
func (p *Preview) Len() int { return len(p.blocks) }

// At is as [Cut.At].
func (p *Preview) At(i int) (ino Inode, n int64) { return p.blocks[i].ino, p.blocks[i].n }

// Block is as [Cut.Block], but fails with [ErrOverwritten]. That hides real damage
// only until the cut itself is read.
func (p *Preview) Block(i int, block []byte) error {
	if p.parent.volume.store.read(p.refs[i:i+1], block[:BlockSize]) != nil {
		return ErrOverwritten
	}
	return nil
}

// Base is as [Cut.Base].
func (p *Preview) Base() Loan { return p.parent.lend() }

// Release drops the pin. It must be called once, and only [Cut.Confirm] may follow.
func (p *Preview) Release() { p.parent.volume.unpin(p.parent.snapshot) }

// Confirm reports whether the cut has the preview's parent, and wrote every one of
// its blocks. If so it returns where they are among the cut's, and which of those
// places were written again after the preview.
func (c *Cut) Confirm(p *Preview) (places, outdated []int, ok bool) {
	if p.parent != c.parent {
		return nil, nil, false
	}
	for i, at := range p.blocks {
		place, found := slices.BinarySearchFunc(c.positions(), at, position.compare)
		if !found {
			return nil, nil, false
		}
		if places = append(places, place); c.own.snapshot.block(at.ino, at.n) != p.refs[i] {
			outdated = append(outdated, place)
		}
	}
	return places, outdated, true
}
