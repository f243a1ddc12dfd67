package volume

import "syscall"

// draft is a state being edited. Its five setters are the only code that changes
// a state, and they keep the Sum and the counts right. Each does nothing if
// nothing would change.
type draft struct {
	state
	owner owner
	// base is what the draft started from. The slots that base does not share
	// are the draft's own, and go back to store as soon as they are replaced.
	base  *state
	store *store // nil if the slots are not the draft's to free
	// listed, if set, is told of each block that a frame gives, whether or not that changes it.
	listed func(ino Inode, n int64)
	// withheld has the files of the head's that no version is to have the bytes of.
	withheld map[Inode]*withheld
}

func newDraft(base *state, store *store) draft {
	return draft{state: *base, owner: newOwner(), base: base, store: store}
}

// initialState returns version 0, which is the same on every node.
func initialState() *state {
	d := newDraft(&state{}, nil)
	for _, root := range []Inode{RootInode, SystemInode} {
		d.setMeta(root, meta{mode: syscall.S_IFDIR | 0o755, nlink: 2, parent: root})
	}
	return d.freeze()
}

func (d *draft) changed() bool { return d.writtenBytes != d.base.writtenBytes }

// discard frees the draft's own slots. The draft must not be used again.
func (d *draft) discard() { d.store.freeOnlyIn(&d.state, d.base, d.base) }

// edit returns a version of the file that may be changed in place.
func (d *draft) edit(ino Inode) *file {
	f := d.file(ino)
	if f.owner == d.owner {
		return f
	}
	if f == absent {
		d.fileCount[ino.tree()]++
	}
	own := *f
	own.owner = d.owner
	d.files.set(d.owner, uint64(ino), &own)
	return &own
}

// setMeta replaces a file's metadata, and drops the blocks past a smaller size.
func (d *draft) setMeta(ino Inode, m meta) {
	old := d.file(ino).meta
	if old == m {
		return
	}
	if m.size < old.size {
		d.punch(ino, blocksFor(m.size), maxFileBlocks)
		d.unreserve(ino, blocksFor(m.size), maxFileBlocks)
	}
	d.edit(ino).meta = m
	d.metaBytes[ino.tree()] += m.cost() - old.cost()
	d.account(ino, metaTerm(ino, &m)-metaTerm(ino, &old), 0, m.cost())
}

// setEntry makes name lead to ino, or removes it if ino is 0.
func (d *draft) setEntry(dir Inode, name string, ino Inode) {
	old := d.file(dir).entries.get(name)
	if old == ino {
		return
	}
	f := d.edit(dir)
	f.entries = f.entries.with(name, ino)
	d.terms += entryTerm(dir, name, ino) - entryTerm(dir, name, old)
	d.metaBytes[dir.tree()] += entryCost(name, ino) - entryCost(name, old)
	d.writtenBytes += nameBytes
}

// setBlock replaces one block, and takes over its slot.
func (d *draft) setBlock(ino Inode, n int64, r ref) {
	old := d.block(ino, n)
	if old == r {
		return
	}
	f := d.edit(ino)
	trieBytes := f.blocks.setAndMeasure(d.owner, uint64(n), r)

	grown, written := int64(0), int64(BlockSize)
	if old.isHole() {
		grown = 1
	} else if r.isHole() {
		grown, written = -1, 1
	}
	f.blockCount += grown
	d.blockCount[ino.tree()] += grown
	d.account(ino, blockTerm(ino, n, r)-blockTerm(ino, n, old), trieBytes, written)

	if d.store != nil && old.slot != 0 && old != d.base.block(ino, n) {
		d.store.free(old.slot)
	}
}

// remove drops a file and all that is in it.
func (d *draft) remove(ino Inode) {
	if d.file(ino) == absent {
		return
	}
	d.punch(ino, 0, maxFileBlocks)
	d.unreserve(ino, 0, maxFileBlocks)
	f := d.file(ino)
	f.entries.walk("", func(name string, child Inode) bool {
		d.terms -= entryTerm(ino, name, child)
		d.metaBytes[ino.tree()] -= entryCost(name, child)
		return true
	})
	d.terms -= metaTerm(ino, &f.meta)
	d.metaBytes[ino.tree()] -= f.cost()
	d.files.set(d.owner, uint64(ino), nil)
	delete(d.withheld, ino)
	d.fileCount[ino.tree()]--
	d.writtenBytes += fileBytes
}

// punch makes holes of the blocks from first up to end.
func (d *draft) punch(ino Inode, first, end int64) {
	for {
		n, ok := d.file(ino).blocks.seek(uint64(first))
		if !ok || int64(n) >= end {
			return
		}
		d.setBlock(ino, int64(n), ref{})
		first = int64(n) + 1
	}
}
