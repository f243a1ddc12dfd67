package crashdisk

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/disk"
)

// node is a directory if it has names, and otherwise a file.
type node struct {
	names, durableNames map[string]*node

	cached, durable content
	pending         []change
	removed         bool
}

func newDir() *node { return &node{names: map[string]*node{}, durableNames: map[string]*node{}} }

func (n *node) isDir() bool { return n.names != nil }

func (n *node) sortedNames() []string { return slices.Sorted(maps.Keys(n.names)) }

// pages is the space that n is charged for. A removed file is free at once.
func (n *node) pages() int64 {
	if n.removed {
		return 0
	}
	return int64(len(n.cached.pages))
}

func (n *node) flush(survives func() bool) {
	for _, c := range n.pending {
		c(&n.durable, survives)
	}
	n.pending = nil
}

// restart drops the cache of a tree and returns the pages that it occupies.
func (n *node) restart(survives func() bool) int64 {
	n.flush(survives)
	n.cached, n.names, n.removed = n.durable.clone(), maps.Clone(n.durableNames), false
	pages := n.pages()
	for _, name := range n.sortedNames() {
		pages += n.names[name].restart(survives)
	}
	return pages
}

// clone returns a tree whose durable half is n's cached half.
func (n *node) clone() *node {
	c := &node{durable: n.cached.clone(), durableNames: maps.Clone(n.names)}
	for name, child := range n.names {
		c.durableNames[name] = child.clone()
	}
	return c
}

func (n *node) files(at string) (paths []string) {
	if n.cached.size > 0 {
		return []string{at}
	}
	for _, name := range n.sortedNames() {
		paths = append(paths, n.names[name].files(path.Join(at, name))...)
	}
	return paths
}

// place is a name in a directory. The zero place is nowhere.
type place struct {
	dir  *node
	name string
}

func (p place) node() *node { return p.dir.names[p.name] }

// link moves a node atomically: from nowhere to create it, to nowhere to remove it.
type link struct {
	node     *node
	from, to place
}

// persist makes l durable, unless it builds on an earlier link that was lost.
func (l link) persist() {
	if l.from.dir != nil {
		if l.from.dir.durableNames[l.from.name] != l.node {
			return
		}
		delete(l.from.dir.durableNames, l.from.name)
	}
	if l.to.dir != nil {
		l.to.dir.durableNames[l.to.name] = l.node
	}
}

func (d *Disk) move(l link, target string) error {
	if err := d.inject(Name, target); err != nil {
		return err
	}
	if l.from.dir != nil {
		delete(l.from.dir.names, l.from.name)
	}
	if l.to.dir == nil {
		d.release(l.node)
	} else {
		d.release(l.to.node())
		l.to.dir.names[l.to.name] = l.node
	}
	d.links = append(d.links, l)
	return nil
}

func (d *Disk) release(n *node) {
	if n != nil {
		d.usedPages -= n.pages()
		n.removed = true
	}
}

func components(p string) []string {
	return strings.FieldsFunc(path.Clean("/"+p), func(r rune) bool { return r == '/' })
}

func (d *Disk) find(p string) (*node, error) {
	n := d.root
	for _, name := range components(p) {
		if !n.isDir() {
			return nil, syscall.ENOTDIR
		}
		if n = n.names[name]; n == nil {
			return nil, syscall.ENOENT
		}
	}
	return n, nil
}

func (d *Disk) findDir(p string) (*node, error) {
	n, err := d.find(p)
	if err == nil && !n.isDir() {
		return nil, syscall.ENOTDIR
	}
	return n, err
}

func (d *Disk) findPlace(p string) (place, error) {
	parent, name := path.Split(path.Clean("/" + p))
	if name == "" {
		return place{}, syscall.EBUSY
	}
	dir, err := d.findDir(parent)
	return place{dir, name}, err
}

// do runs one operation under the disk's lock.
func (d *Disk) do(op, p string, run func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return pathError(op, p, run())
}

// Open implements [disk.FS].
func (d *Disk) Open(p string) (disk.File, error) { return d.open(p, false) }

// Create implements [disk.FS].
func (d *Disk) Create(p string) (disk.File, error) { return d.open(p, true) }

func (d *Disk) open(p string, create bool) (f disk.File, err error) {
	err = d.do("open", p, func() error {
		at, err := d.findPlace(p)
		if err == nil && create && at.node() == nil {
			err = d.move(link{node: &node{}, to: at}, p)
		}
		switch {
		case err != nil:
			return err
		case at.node() == nil:
			return syscall.ENOENT
		case at.node().isDir():
			return syscall.EISDIR
		}
		f = &file{disk: d, node: at.node(), path: p, boot: d.boot}
		return nil
	})
	return f, err
}

// Rename implements [disk.FS]. Like os.Rename, it never replaces a directory.
func (d *Disk) Rename(from, to string) error {
	return d.do("rename", from, func() error {
		source, errFrom := d.findPlace(from)
		target, errTo := d.findPlace(to)
		switch err := errors.Join(errFrom, errTo); {
		case err != nil:
			return err
		case source.node() == nil:
			return syscall.ENOENT
		case target.node() != nil && target.node().isDir():
			return syscall.EEXIST
		case target.node() != nil && source.node().isDir():
			return syscall.ENOTDIR
		case source == target:
			return nil
		}
		return d.move(link{source.node(), source, target}, to)
	})
}

// Remove implements [disk.FS].
func (d *Disk) Remove(p string) error {
	return d.do("remove", p, func() error { return d.remove(p) })
}

func (d *Disk) remove(p string) error {
	switch at, err := d.findPlace(p); {
	case err != nil:
		return err
	case at.node() == nil:
		return syscall.ENOENT
	case len(at.node().names) > 0:
		return syscall.ENOTEMPTY
	default:
		return d.move(link{node: at.node(), from: at}, p)
	}
}

// RemoveAll implements [disk.FS]. It is not atomic.
func (d *Disk) RemoveAll(p string) error {
	return d.do("remove", p, func() error { return d.removeAll(p) })
}

func (d *Disk) removeAll(p string) error {
	n, err := d.find(p)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range n.sortedNames() {
		if err := d.removeAll(path.Join(p, name)); err != nil {
			return err
		}
	}
	return d.remove(p)
}

// MkdirAll implements [disk.FS].
func (d *Disk) MkdirAll(p string) error {
	return d.do("mkdir", p, func() error {
		dir := d.root
		for _, name := range components(p) {
			if dir.names[name] == nil {
				if err := d.move(link{node: newDir(), to: place{dir, name}}, p); err != nil {
					return err
				}
			}
			if dir = dir.names[name]; !dir.isDir() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements [disk.FS].
func (d *Disk) List(p string) (names []string, err error) {
	err = d.do("list", p, func() error {
		if p != "" && p == d.unlisted {
			d.unlisted = ""
			return syscall.EMFILE
		}
		dir, err := d.findDir(p)
		if err == nil {
			names = dir.sortedNames()
		}
		return err
	})
	return names, err
}

// FailListing makes the next List of a directory fail. A [Fault] is not asked about those.
func (d *Disk) FailListing(p string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unlisted = p
}

// SyncDir implements [disk.FS]. It does not make the directory's own name durable.
func (d *Disk) SyncDir(p string) error {
	return d.do("sync", p, func() error {
		dir, err := d.findDir(p)
		if err == nil {
			err = d.inject(Sync, p)
		}
		if err == nil {
			d.persistLinks(dir)
		}
		return err
	})
}

// persistLinks makes dir's links durable. A rename is atomic, so one between
// directories takes with it the earlier links of the other directory.
func (d *Disk) persistLinks(dir *node) {
	involved := map[*node]bool{dir: true}
	var due, later []link
	for _, l := range slices.Backward(d.links) {
		if involved[l.from.dir] || involved[l.to.dir] {
			involved[l.from.dir], involved[l.to.dir] = true, true
			delete(involved, nil)
			due = append(due, l)
		} else {
			later = append(later, l)
		}
	}
	for _, l := range slices.Backward(due) {
		l.persist()
	}
	slices.Reverse(later)
	d.links = later
}
