package volume

import "syscall"

// A file with no name dies with the primary, so no other copy needs its bytes. The head therefore withholds such a
// file: versions have it as an empty one, and a write to it is no change. Once it is linked, the next has it all.
//
// A file that has blocks in a version already is not withheld. Their slots would be freed beneath the head.

// maxWithheld bounds the work of a seal. Further files are replicated like any other.
const maxWithheld = 1024

// withheld is a file that versions have in place of the draft's, with what the draft's adds to the state beyond that.
type withheld struct {
	standIn                 *file
	terms                   Sum
	trieBytes, writtenBytes int64
}

// account records what a change to a file's metadata or blocks adds to the state.
func (d *draft) account(ino Inode, terms Sum, trieBytes, writtenBytes int64) {
	d.terms += terms
	d.trieBytes[ino.tree()] += trieBytes
	if h := d.withheld[ino]; h != nil {
		h.terms, h.trieBytes, h.writtenBytes = h.terms+terms, h.trieBytes+trieBytes, h.writtenBytes+writtenBytes
	} else {
		d.writtenBytes += writtenBytes
	}
}

// changeCount grows with each change to a file, whether or not that is withheld.
func (d *draft) changeCount(ino Inode) int64 {
	if h := d.withheld[ino]; h != nil {
		return h.writtenBytes
	}
	return d.writtenBytes
}

// withholdIfNameless follows a change that may have left a file with no name. The caller holds both locks.
func (w *View) withholdIfNameless(ino Inode) {
	d := &w.draft
	f, sealed := d.file(ino), d.base.file(ino)
	isTemporary := f.is(syscall.S_IFREG) && f.nlink == 0 && sealed.blockCount+sealed.reservedCount == 0
	if !w.isWriter || !isTemporary || len(d.withheld) >= maxWithheld {
		return
	}
	h := &withheld{standIn: &file{meta: f.meta}, trieBytes: f.blocks.root.allBytes() + f.reserved.root.allBytes()}
	h.standIn.size = 0
	h.terms = metaTerm(ino, &f.meta) - metaTerm(ino, &h.standIn.meta)
	for n, r := range f.blocks.from(0) {
		h.terms += blockTerm(ino, int64(n), r)
	}
	for word, set := range f.reserved.from(0) {
		h.terms += reservedTerm(ino, word, set)
	}
	if d.withheld == nil {
		d.withheld = map[Inode]*withheld{}
	}
	d.withheld[ino] = h
}

// publish has the next version take a file as the draft has it.
func (d *draft) publish(ino Inode) {
	if d.withheld[ino] != nil {
		delete(d.withheld, ino)
		d.writtenBytes += fileBytes + d.file(ino).blockCount*BlockSize
	}
}

// freeze returns the state so far, apart from what is withheld, and goes on with that as the base.
func (d *draft) freeze() *state {
	whole, all := d.state, d.withheld
	own := make(map[Inode]*file, len(all))
	for ino, h := range all {
		f, tree := d.file(ino), ino.tree()
		own[ino] = f
		d.files.set(d.owner, uint64(ino), h.standIn)
		d.terms -= h.terms
		d.trieBytes[tree] -= h.trieBytes
		d.blockCount[tree] -= f.blockCount
		d.reservedCount[tree] -= f.reservedCount
		d.metaBytes[tree] -= f.cost() - h.standIn.cost()
	}
	frozen := d.state
	*d = newDraft(&frozen, d.store)
	whole.files = frozen.files
	d.state, d.withheld = whole, all
	for ino, f := range own {
		d.files.set(d.owner, uint64(ino), f)
	}
	return d.base
}

func (n *trieNode[V]) allBytes() int64 {
	total := n.bytes()
	if n != nil {
		for _, kid := range n.kids {
			total += kid.allBytes()
		}
	}
	return total
}
