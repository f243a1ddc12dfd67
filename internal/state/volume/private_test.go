package volume

import "testing"

// netChanges are made to a tree with one file, "old", of two blocks.
var netChanges = map[string]struct {
	make func(w *View, old Inode)
	// shows says that it is a private change, and resemblance is that of a version which has it.
	shows       bool
	resemblance Resemblance
}{
	"a file that comes and goes": {func(w *View, _ Inode) {
		writeFile(w, RootInode, "journal", filled('j', 1))
		check(w.Unlink(RootInode, "journal", 9))
	}, false, Same},
	"a system file": {func(w *View, _ Inode) {
		if w.isWriter {
			writeFile(w, SystemInode, "record", filled('r', 1))
		}
	}, false, Same},
	"an empty file":  {func(w *View, _ Inode) { writeFile(w, RootInode, "marker", nil) }, true, HasMore},
	"the same bytes": {func(w *View, old Inode) { must(w.WriteAt(old, filled('a', 1), 0, 9)) }, false, Same},
	"other bytes":    {func(w *View, old Inode) { must(w.WriteAt(old, []byte{'b'}, 5, 0)) }, true, Changed},
	"a removal":      {func(w *View, _ Inode) { check(w.Unlink(RootInode, "old", 9)) }, true, Changed},
	"an attribute": {func(w *View, old Inode) {
		check(w.EditXattrs(old, 9, func(all map[string]string) error {
			all["user.seen"] = "yes"
			return nil
		}))
	}, true, Changed},
	"a twin in its place": {func(w *View, _ Inode) {
		writeFile(w, RootInode, "new", filled('a', 2))
		check(w.Rename(RootInode, "new", RootInode, "old", 0, 9))
	}, false, Changed},
	"another in its place": {func(w *View, _ Inode) {
		writeFile(w, RootInode, "new", filled('b', 2))
		check(w.Rename(RootInode, "new", RootInode, "old", 0, 9))
	}, true, Changed},
}

func TestOnlyNetChangesCount(t *testing.T) {
	for name, change := range netChanges {
		v, head := newMemoryHead(t)
		old := writeFile(head, RootInode, "old", filled('a', 2))
		commit(v, head)
		private := v.View()
		change.make(private, old)
		if got := must(private.PrivateChanges()); len(got) > 0 != change.shows {
			t.Errorf("%s shows as %+v", name, got)
		}
		change.make(head, old)
		commit(v, head)
		later := v.View()
		if got := private.Resembles(later); got != change.resemblance {
			t.Errorf("%s has the resemblance %d, want %d", name, got, change.resemblance)
		}
		private.Close()
		later.Close()
	}
}
