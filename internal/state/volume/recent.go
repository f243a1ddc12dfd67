package volume

// Age begins a new period for [Volume.Recent].
func (v *Volume) Age() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.periods = [2]*state{v.periods[1], v.committed.state}
}

// Recent returns up to maxBlocks of the app's blocks that have changed in this
// period or the last, in order. They are the best guess at what it will use next.
// The first period began when the volume was opened, or when its copy did. The one
// before that is what the index still tells of, if it has ever been rewritten.
func (v *Volume) Recent(maxBlocks int) []Extent {
	v.mu.Lock()
	then, now := v.periods[0], v.committed.state
	v.mu.Unlock()
	return changedBlocks(then, now, maxBlocks)
}

// Blocks returns the first maxBlocks of all the app's blocks.
func (v *Volume) Blocks(maxBlocks int) []Extent {
	v.mu.Lock()
	now := v.committed.state
	v.mu.Unlock()
	return changedBlocks(&state{}, now, maxBlocks)
}

func changedBlocks(then, now *state, maxBlocks int) (recent []Extent) {
	diffBlocks(then, now, func(ino Inode, n int64, before, after ref) {
		if maxBlocks == 0 || ino.tree() != RootInode.tree() || after.isHole() || before.checksum == after.checksum {
			return
		}
		recent, maxBlocks = appendBlock(recent, ino, n), maxBlocks-1
	})
	return recent
}
