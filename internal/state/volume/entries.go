package volume

import "hash/maphash"

// entries is a directory: an immutable treap ordered by name. Nil is empty.
//
// A name's rank is its hash, so the shape depends on the set of names alone and
// two versions of a directory line up for comparison. The seed is secret so that
// no choice of names can unbalance it.
type entries struct {
	name        string
	ino         Inode
	rank        uint64
	left, right *entries
}

var rankSeed = maphash.MakeSeed()

func (e *entries) get(name string) Inode {
	for e != nil {
		switch {
		case name < e.name:
			e = e.left
		case name > e.name:
			e = e.right
		default:
			return e.ino
		}
	}
	return 0
}

// with returns a directory in which name leads to ino, or is absent if ino is 0.
func (e *entries) with(name string, ino Inode) *entries {
	left, _, right := e.split(name)
	if ino != 0 {
		left = join(left, &entries{name: name, ino: ino, rank: maphash.String(rankSeed, name)})
	}
	return join(left, right)
}

func (e *entries) withChildren(left, right *entries) *entries {
	if left == e.left && right == e.right {
		return e
	}
	return &entries{name: e.name, ino: e.ino, rank: e.rank, left: left, right: right}
}

// split returns the names before name, what name leads to, and the names after.
func (e *entries) split(name string) (left *entries, ino Inode, right *entries) {
	switch {
	case e == nil:
		return nil, 0, nil
	case name < e.name:
		left, ino, right = e.left.split(name)
		return left, ino, e.withChildren(right, e.right)
	case name > e.name:
		left, ino, right = e.right.split(name)
		return e.withChildren(e.left, left), ino, right
	}
	return e.left, e.ino, e.right
}

// join merges two directories, of which a has all the lesser names.
func join(a, b *entries) *entries {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	case a.rank > b.rank:
		return a.withChildren(a.left, join(a.right, b))
	}
	return b.withChildren(join(a, b.left), b.right)
}

// walk visits the names greater than after, in order, while visit returns true.
func (e *entries) walk(after string, visit func(name string, ino Inode) bool) bool {
	if e == nil {
		return true
	}
	if e.name > after && (!e.left.walk(after, visit) || !visit(e.name, e.ino)) {
		return false
	}
	return e.right.walk(after, visit)
}

// diffEntries calls visit for each name that differs, in order.
func diffEntries(a, b *entries, visit func(name string, before, after Inode)) {
	if a == b {
		return
	}
	top := a
	if a == nil || b != nil && b.rank > a.rank {
		top = b
	}
	aLeft, before, aRight := a.split(top.name)
	bLeft, after, bRight := b.split(top.name)
	diffEntries(aLeft, bLeft, visit)
	if before != after {
		visit(top.name, before, after)
	}
	diffEntries(aRight, bRight, visit)
}

// Names is a directory's names at one moment. It never changes, and two that are equal have the same names.
// The zero value has none.
type Names struct{ root *entries }

// Names returns those of a directory, in constant time.
func (w *View) Names(dir Inode) (Names, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.directory(dir)
	if err != nil {
		return Names{}, err
	}
	return Names{f.entries}, nil
}

// MoreThan reports whether there are more than so many. It counts no further.
func (n Names) MoreThan(count int) bool {
	return !n.root.walk("", func(string, Inode) bool {
		count--
		return count >= 0
	})
}

// Since returns the names that have come and gone, each in order. It costs in proportion to the changes.
func (n Names) Since(earlier Names) (added, removed []string) {
	diffEntries(earlier.root, n.root, func(name string, before, after Inode) {
		if before == 0 {
			added = append(added, name)
		} else if after == 0 {
			removed = append(removed, name)
		}
	})
	return added, removed
}
