package volume

import (
	"cmp"
	"math"
	"sync/atomic"
	"syscall"
)

// A tree's files and names may take 1/quotaPerMemory of its quota in memory, or minMetaBytes if that is more.
// That allows a file for every 16 KiB, as ext4 does.
const quotaPerMemory, minMetaBytes = 64, 32 << 20

// room is how one view differs from its volume in what it lets the tree under RootInode take.
type room struct {
	// quotaBytes is nil for the volume's.
	quotaBytes                 atomic.Pointer[int64]
	overdraftBytes, levelBytes atomic.Int64
	allowsNames                atomic.Bool // see [View.AllowAnyNames]
	restoring                  atomic.Bool
}

// SetQuota gives this view a quota of its own.
func (w *View) SetQuota(bytes int64) { w.room.quotaBytes.Store(&bytes) }

func (w *View) quota() int64 {
	if own := w.room.quotaBytes.Load(); own != nil {
		return *own
	}
	return w.volume.quotaBytes.Load()
}

// Usage describes the tree under RootInode, for statfs. A quota of zero is none.
func (w *View) Usage() (usedBytes, quotaBytes, inodes int64) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.draft.usedBytes(RootInode), w.quota(), w.draft.fileCount[RootInode.tree()]
}

// FreeBytes returns how much more the disk could take, whatever the quota allows.
func (w *View) FreeBytes() int64 {
	if w.volume.freeBytes == nil {
		return math.MaxInt64
	}
	return w.volume.freeBytes()
}

// ReservedBytes returns how much of [View.Usage] is [Attr.Reserved], and so takes no disk.
func (w *View) ReservedBytes() int64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.draft.reservedCount[RootInode.tree()] * BlockSize
}

// Fits reports whether the tree under RootInode is within a quota, in its size and in its number of files.
func (w *View) Fits(quotaBytes int64) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return quotaBytes == 0 || w.draft.usedBytes(RootInode) <= quotaBytes && w.draft.metaBytes[RootInode.tree()] <= w.metaLimit(quotaBytes)
}

// UsualOverdraftBytes is what an app's mount is allowed: twice the dirty pages that the kernel may hold for it.
const UsualOverdraftBytes = 64 << 20

// AllowOverdraft lets [View.WriteAt] pass the quota by so much, for writes that
// have been accepted already.
func (w *View) AllowOverdraft(bytes int64) { w.room.overdraftBytes.Store(bytes) }

// AllowUpTo lets any change take the tree to that size, even if it is past the quota.
func (w *View) AllowUpTo(bytes int64) { w.room.levelBytes.Store(bytes) }

// Restoring lets the view be given, until done is called, any tree that a view with
// its quota and overdraft could have come to hold, and in any order.
//
// The quota alone would not do. The charge for scattered blocks rises when other files are
// removed, or have yet to arrive. So each thing that costs disk or memory is bounded by itself.
func (w *View) Restoring() (done func()) {
	w.room.restoring.Store(true)
	return func() { w.room.restoring.Store(false) }
}

// AllowAnyNames lets files and names be made beyond every bound, until done is called. The caller must bound them.
func (w *View) AllowAnyNames() (done func()) {
	w.room.allowsNames.Store(true)
	return func() { w.room.allowsNames.Store(false) }
}

// checkQuota returns whether the tree that holds ino may grow by so much.
func (w *View) checkQuota(ino Inode, bytes int64) error { return w.checkOverdraft(ino, bytes, 0) }

func (w *View) checkOverdraft(ino Inode, bytes, allowedBytes int64) error {
	quota, tree := w.quota(), ino.tree()
	if quota == 0 || bytes <= 0 || !ino.UnderRoot() {
		return nil
	}
	fits := w.draft.usedBytes(RootInode)+bytes-allowedBytes <= quota || w.draft.usedBytes(RootInode)+bytes <= w.room.levelBytes.Load()
	if overdraft := w.room.overdraftBytes.Load(); w.room.restoring.Load() {
		// The block lists may be as large as filling allows beside the most files that there can be. Made in another order, they can take twice that.
		maxTrieBytes := 2*w.filledTrieBytes() + w.metaLimit(quota)/fileBytes*usualPerFile
		fits = w.draft.chargedBlocks(tree)*BlockSize+bytes-overdraft <= quota && w.draft.trieBytes[tree] <= maxTrieBytes
	}
	if !fits {
		return syscall.ENOSPC
	}
	return nil
}

func (w *View) metaLimit(quotaBytes int64) int64 {
	if quotaBytes == 0 {
		return w.volume.maxMetaBytes
	}
	return min(w.volume.maxMetaBytes, max(quotaBytes/quotaPerMemory, minMetaBytes))
}

// checkMetaQuota is checkQuota for new files and names, which take memory too.
func (w *View) checkMetaQuota(dir Inode, bytes int64) error {
	if w.room.allowsNames.Load() {
		return nil
	}
	if w.room.restoring.Load() {
		return cmp.Or(w.volume.admitNames(&w.draft.state), w.checkLongerNames(dir, bytes))
	}
	if dir.UnderRoot() && w.draft.metaBytes[dir.tree()]+bytes > w.metaLimit(w.quota()) {
		return syscall.ENOSPC
	}
	if err := w.checkQuota(dir, bytes); err != nil {
		return err
	}
	asks := w.isWriter && dir.UnderRoot() && w.volume.mayGrowNames != nil
	if asks && !w.volume.mayGrowNames(w.draft.metaBytes[dir.tree()], bytes) {
		return syscall.ENOSPC
	}
	return nil
}

// checkLongerNames is lenient, because an app that is short of room must still be able to rename its files.
func (w *View) checkLongerNames(dir Inode, bytes int64) error {
	if dir.UnderRoot() && bytes > 0 && w.draft.metaBytes[dir.tree()]+bytes > 2*w.metaLimit(w.quota()) {
		return syscall.ENOSPC
	}
	return nil
}

// HoleBytes returns how much a write to a range of a file could add to the state.
func (w *View) HoleBytes(ino Inode, start, end int64) int64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.draft.file(ino).unchargedBlocks(start/BlockSize, blocksFor(end)) * BlockSize
}
