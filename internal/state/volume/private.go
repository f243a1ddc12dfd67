package volume

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// PrivateChange is a file or a name that reads differently through a view's private layer, apart from its times.
type PrivateChange struct {
	// Name is in the directory Inode. If it is empty, the change is to the file Inode itself.
	Inode Inode
	Name  string
	// IsNew says that the version under the layer has no such name.
	IsNew bool
	// Sum stands for what it has become. It rests on checksums, which a client could craft.
	Sum uint64
}

// PrivateChanges returns the net effect of the private layer. It leaves out a file that was made and removed again,
// and one that was rewritten or replaced with the same bytes.
func (w *View) PrivateChanges() (changes []PrivateChange, _ error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if err := w.usable(); err != nil {
		return nil, err
	}
	base, own := w.draft.base, &w.draft.state
	diffFiles(base, own, func(ino Inode, before, after *file) {
		diffEntries(before.entries, after.entries, func(name string, was, is Inode) {
			sum := sumOfDifference(absent, own.file(is))
			if was == 0 || base.file(was).isDir() || sum != sumOfDifference(absent, base.file(was)) {
				changes = append(changes, PrivateChange{Inode: ino, Name: name, IsNew: was == 0, Sum: sum})
			}
		})
		if before == absent || after == absent || after.nlink == 0 {
			return
		}
		if sum := sumOfDifference(before, after); sum != sumOfDifference(before, before) {
			changes = append(changes, PrivateChange{Inode: ino, Sum: sum})
		}
	})
	return changes, nil
}

// sumOfDifference sums up the attributes of after, without its times, and the blocks in which it differs from before.
func sumOfDifference(before, after *file) uint64 {
	hash, size := xxh3.New(), after.size
	if after.isDir() {
		size = 0
	}
	text := []byte(after.target + "\x00" + after.xattrs.encoded())
	for _, number := range []uint64{uint64(after.mode), uint64(after.uid), uint64(after.gid), uint64(size)} {
		text = binary.LittleEndian.AppendUint64(text, number)
	}
	_, _ = hash.Write(text) // A hash never fails.
	diffTries(before.blocks, after.blocks, func(n uint64, was, is ref) {
		if was.checksum != is.checksum {
			text = append(binary.LittleEndian.AppendUint64(text[:0], n), is.checksum[:]...)
			_, _ = hash.Write(text)
		}
	})
	return hash.Sum64()
}

func (w *View) pinned() *state {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.base.state
}

// DiffersInSystem reports whether the system's tree differs between the versions that two open views pin.
func (w *View) DiffersInSystem(other *View) (differs bool) {
	diffFiles(w.pinned(), other.pinned(), func(ino Inode, _, _ *file) {
		differs = differs || ino.tree() == SystemInode.tree()
	})
	return differs
}

// Resemblance says how the app's tree differs between two versions.
type Resemblance int

// Files without a name, and the times of directories, count for nothing.
const (
	Same Resemblance = iota
	// HasMore says that the later version has new names, and no other change.
	HasMore
	Changed
)

// Resembles compares the version that w pins with a later one. Unlike a checksum, it cannot be fooled.
func (w *View) Resembles(later *View) (r Resemblance) {
	diffFiles(w.pinned(), later.pinned(), func(ino Inode, before, after *file) {
		if r == Changed || ino.tree() != RootInode.tree() || before == absent || before.nlink == 0 {
			return
		}
		was, is := before.meta, after.meta
		if was.isDir() {
			was.mtime, was.ctime, was.nlink, was.size = is.mtime, is.ctime, is.nlink, is.size
		}
		if was != is {
			r = Changed
		}
		diffTries(before.blocks, after.blocks, func(uint64, ref, ref) { r = Changed })
		diffEntries(before.entries, after.entries, func(_ string, was, _ Inode) {
			if r = max(r, HasMore); was != 0 {
				r = Changed
			}
		})
	})
	return r
}
