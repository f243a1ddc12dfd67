package volume

import (
	"bytes"
	"encoding/binary"
	"iter"
	"syscall"

	"github.com/zeebo/xxh3"
)

// checksum finds damage to a block; zero stands for a block of zeros, and for no other.
//
// Whoever chooses a block's bytes can give it any checksum, so equal checksums never
// show that two blocks are equal. They only say which are worth comparing.
type checksum [12]byte

// standIn is the checksum of a block whose hash is zero although its bytes are not.
var standIn = checksum{1}

var zeroBlock [BlockSize]byte

func checksumOf(block []byte) (c checksum) {
	if bytes.Equal(block, zeroBlock[:]) {
		return c
	}
	hash := xxh3.Hash128(block).Bytes()
	copy(c[:], hash[:])
	if c == (checksum{}) {
		return standIn
	}
	return c
}

// ref says what a block holds and where. The zero ref is a hole.
type ref struct {
	checksum checksum
	slot     slot
}

func (r ref) isHole() bool { return r.checksum == checksum{} }

// meta is all of a file but its blocks and entries.
type meta struct {
	mode, uid, gid, nlink     uint32
	size, atime, mtime, ctime int64
	parent                    Inode
	target                    string
	// btime is zero for a file that was made before births were recorded, or was imported.
	btime  int64
	xattrs xattrs
}

func (m *meta) is(kind uint32) bool { return m.mode&syscall.S_IFMT == kind }
func (m *meta) isDir() bool         { return m.is(syscall.S_IFDIR) }

// file is one version of an inode. Its mode is zero only in a draft that has
// been given the blocks of a new file and not yet the rest.
//
// No block lies wholly past the size, and the last one is zero from there on, so
// a file that grows needs no clearing.
type file struct {
	meta
	owner      owner
	blocks     trie[ref]
	blockCount int64
	entries    *entries

	reserved      trie[uint64] // see wordBlocks
	reservedCount int64
}

// absent stands in for a file that a state does not have.
var absent = new(file)

func orAbsent(f *file) *file {
	if f == nil {
		return absent
	}
	return f
}

func (f *file) attr(ino Inode) Attr {
	return Attr{
		Inode: ino, Mode: f.mode, UID: f.uid, GID: f.gid, Nlink: f.nlink,
		Size: f.size, Blocks: f.blockCount, Reserved: f.reservedCount,
		Atime: f.atime, Mtime: f.mtime, Ctime: f.ctime, Btime: f.btime, Parent: f.parent,
	}
}

// state is a whole tree of files. Outside a draft it never changes, and a copy
// of the struct is a copy of the tree.
type state struct {
	files      trie[*file]
	lastSerial uint64 // of the newest inode
	terms      Sum    // the terms of all files, entries and blocks, added up

	fileCount, blockCount, reservedCount, metaBytes [2]int64 // by Inode.tree
	// trieBytes is the memory that locates files' blocks. It may differ a little between copies.
	trieBytes [2]int64
	// writtenBytes grows with every change. It is local to this process, and
	// only the difference between two states means anything.
	writtenBytes int64
}

// About how much memory a file and a name take, apart from their text and blocks.
const fileBytes, nameBytes = 192, 64

func (m *meta) cost() int64 {
	if m.mode == 0 {
		return 0
	}
	return fileBytes + int64(len(m.target)+len(m.xattrs.encoded()))
}

func entryCost(name string, ino Inode) int64 {
	if ino == 0 {
		return 0
	}
	return nameBytes + int64(len(name))
}

func (s *state) sum() Sum             { return s.terms + term('s', "", s.lastSerial) }
func (s *state) file(ino Inode) *file { return orAbsent(s.files.get(uint64(ino))) }
func (s *state) totalBlocks() int64   { return s.blockCount[0] + s.blockCount[1] }

func (s *state) block(ino Inode, n int64) ref { return s.file(ino).blocks.get(uint64(n)) }

func (s *state) chargedBlocks(tree int) int64 { return s.blockCount[tree] + s.reservedCount[tree] }

// usedBytes returns how much of a quota the tree under root takes.
func (s *state) usedBytes(root Inode) int64 {
	return s.chargedBlocks(root.tree())*BlockSize + s.metaBytes[root.tree()] + s.scatterBytes(root.tree())
}

// How much memory may locate blocks free of charge.
const usualPerBlock, usualPerFile = 64, 128

// scatterBytes is the charge for blocks that lie far apart in their files. Each of
// those takes up to a hundred times the memory of one that has neighbours. It is
// zero for ordinary files, and otherwise keeps that memory to 1/quotaPerMemory of the quota.
func (s *state) scatterBytes(tree int) int64 {
	return quotaPerMemory * max(0, s.trieBytes[tree]-usualPerBlock*s.chargedBlocks(tree)-usualPerFile*s.fileCount[tree])
}

// locate fills refs with those of a file's blocks from first on.
func (s *state) locate(ino Inode, first int64, refs []ref) {
	blocks := s.file(ino).blocks
	for i := range refs {
		refs[i] = blocks.get(uint64(first) + uint64(i))
	}
}

// Extent is a run of one file's blocks.
type Extent struct {
	Inode Inode
	Range
}

// extents yields the stored blocks from a position on, in order, in runs of at
// most batchBlocks.
func (s *state) extents(ino Inode, first int64) iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		var run Extent
		for key, f := range s.files.from(uint64(ino)) {
			start := first
			if Inode(key) != ino {
				start = 0
			}
			for n := range f.blocks.from(uint64(start)) {
				if run.extend(Inode(key), int64(n)) {
					continue
				}
				if run.Count > 0 && !yield(run) {
					return
				}
				run = Extent{Inode(key), Range{int64(n), 1}}
			}
		}
		if run.Count > 0 {
			yield(run)
		}
	}
}

// extend adds a block to the extent if it comes next and there is room.
func (e *Extent) extend(ino Inode, n int64) bool {
	if e.Inode != ino || e.First+e.Count != n || e.Count == batchBlocks {
		return false
	}
	e.Count++
	return true
}

// appendBlock adds a block to the last extent, or else begins another.
func appendBlock(extents []Extent, ino Inode, n int64) []Extent {
	if len(extents) > 0 && extents[len(extents)-1].extend(ino, n) {
		return extents
	}
	return append(extents, Extent{ino, Range{n, 1}})
}

// diffFiles calls visit for each inode that may differ, in order.
func diffFiles(a, b *state, visit func(ino Inode, before, after *file)) {
	diffTries(a.files, b.files, func(key uint64, before, after *file) {
		visit(Inode(key), orAbsent(before), orAbsent(after))
	})
}

// diffBlocks calls visit for each block whose ref differs, in order.
func diffBlocks(a, b *state, visit func(ino Inode, n int64, before, after ref)) {
	diffFiles(a, b, func(ino Inode, x, y *file) {
		diffTries(x.blocks, y.blocks, func(n uint64, before, after ref) {
			visit(ino, int64(n), before, after)
		})
	})
}

// term hashes one fact about a state. Terms are added, so a change updates the
// Sum by taking out the old fact's and putting in the new one's.
func term(kind byte, text string, numbers ...uint64) Sum {
	var space [128]byte
	b := append(space[:0], kind)
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return Sum(xxh3.Hash(append(b, text...)))
}

func metaTerm(ino Inode, m *meta) Sum {
	if m.mode == 0 {
		return 0
	}
	var extras Sum // A file without them has the Sum that earlier releases gave it.
	if m.btime != 0 || m.xattrs != (xattrs{}) {
		extras = term('x', m.xattrs.encoded(), uint64(ino), uint64(m.btime))
	}
	return extras + term('m', m.target, uint64(ino), uint64(m.mode), uint64(m.uid), uint64(m.gid), uint64(m.nlink),
		uint64(m.size), uint64(m.atime), uint64(m.mtime), uint64(m.ctime), uint64(m.parent))
}

func entryTerm(dir Inode, name string, ino Inode) Sum {
	if ino == 0 {
		return 0
	}
	return term('e', name, uint64(dir), uint64(ino))
}

func blockTerm(ino Inode, n int64, r ref) Sum {
	if r.isHole() {
		return 0
	}
	return term('b', "", uint64(ino), uint64(n),
		binary.LittleEndian.Uint64(r.checksum[:8]), uint64(binary.LittleEndian.Uint32(r.checksum[8:])))
}
