package capture

import (
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/dirtied"
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// An app's open files cost the node: each takes memory, and each that is tracked
// takes the flusher's time in every pass.
const (
	maxHandles = 1 << 18
	maxTracked = 1 << 14

	errTooManyOpen = fuse.Status(syscall.ENFILE)
)

// node is an inode that the kernel knows of. It is held in the view meanwhile,
// so that it outlives its last name for as long as anything can refer to it.
type node struct {
	lookups uint64
	isFile  bool
	handles int // the app's, not the flusher's
	writers int
	orphan  bool
	scan    scan

	inLayers    bool // see [fileSystem.isLayerNode]
	bornUnnamed bool // made with O_TMPFILE
	syncsWrites bool // see [fileSystem.expectSyncedWrites]

	dir       volume.Inode // in which it was last found,
	name      string       // and under which name
	displaced bool         // an advance has taken a name from it since

	touched    bool      // opened, truncated or prefetched, so its pages must not be prefetched
	staleAttrs bool      // it has been closed since the kernel was last told them
	pinned     bool      // by the flusher, when the mount was a standby
	cursor     dirCursor // of a directory
	expiry     expiry
	listings   listings
	calls      lastCalls
	direct     directCall
	rest       rest
}

// handle is an open file or directory.
type handle struct {
	inode    volume.Inode
	writable bool
}

// nodeTable is what the kernel holds of a mount. It is safe for concurrent use.
type nodeTable struct {
	trackAll    bool // files that are open only for reading matter too, for their locks
	layersDir   string
	notesRoutes bool                          // it is a live reader's
	opened      signal                        // raised when a file is first tracked
	pinOrphaned signal                        // raised when a pinned file loses its last name
	watch       atomic.Pointer[dirtied.Watch] // see resting.go

	mu         sync.Mutex
	nodes      map[volume.Inode]*node
	handles    map[uint64]*handle
	lastHandle uint64
	tracked    map[volume.Inode]bool // the files for the flusher; true if they can have dirty pages
	// followed has the names of what has led a reader to files that may now be known by other paths,
	// even if the kernel has forgotten it.
	followed map[volume.Inode]string
	changed  bool // tracked has, since takeTracked
	doubts   doubts
	// untimed has the files whose names have changed, each with the thread that has yet to send its times.
	untimed     map[volume.Inode]uint32
	closed      map[volume.Inode]bool // those that have lost a writable handle since their times were compared
	resting     map[volume.Inode]bool // those that are open for writing, and that passes do not flush
	mostTracked int                   // since tracked was last shrunk
	// See strays.go for these.
	writtenThrough map[volume.Inode]bool
	suspect        map[volume.Inode]byteRange
}

func newNodeTable(opts Options) *nodeTable {
	return &nodeTable{
		trackAll:    opts.Locks,
		layersDir:   opts.LayersDir,
		notesRoutes: opts.Locks && opts.Follow,
		opened:      newSignal(),
		pinOrphaned: newSignal(),
		nodes:       map[volume.Inode]*node{volume.RootInode: {name: "."}},
		handles:     make(map[uint64]*handle),
		tracked:     make(map[volume.Inode]bool),
		followed:    make(map[volume.Inode]string),
		doubts:      doubts{},
		untimed:     make(map[volume.Inode]uint32),
		closed:      make(map[volume.Inode]bool),
		resting:     make(map[volume.Inode]bool),

		writtenThrough: make(map[volume.Inode]bool),
		suspect:        make(map[volume.Inode]byteRange),
	}
}

// remember counts one lookup, and reports whether it is the first. A lookup by handle has no name.
func (t *nodeTable) remember(attr volume.Attr, dir volume.Inode, name string) (first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.count(attr, dir, name)
}

// rememberAlone counts a lookup only if the kernel can reach the file in no other way: it has been
// told nothing of it, and there is no other name. The attributes that it returns are of that moment.
func (t *nodeTable) rememberAlone(inode, dir volume.Inode, name string, get func(volume.Inode) (volume.Attr, error)) (attr volume.Attr, alone bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.nodes[inode] != nil {
		return attr, false
	}
	attr, err := get(inode)
	return attr, err == nil && (attr.IsDir() || attr.Nlink == 1) && t.count(attr, dir, name)
}

// count is remember for a caller that holds mu.
func (t *nodeTable) count(attr volume.Attr, dir volume.Inode, name string) (first bool) {
	n, known := t.nodes[attr.Inode]
	if !known {
		n = &node{isFile: attr.IsRegular(), name: fmt.Sprint("inode ", attr.Inode)}
		t.nodes[attr.Inode] = n
	}
	if name != "" {
		if t.notesRoutes && known && n.isFile && attr.Nlink > 1 && n.dir != dir {
			t.noteRoute(n.dir) // It can still be opened there, with no further lookup.
		}
		n.dir, n.name, n.displaced = dir, name, false
		parent := t.nodes[dir]
		n.inLayers = parent != nil && parent.inLayers || dir == volume.RootInode && name == t.layersDir
		n.orphan = n.orphan && !t.notesRoutes // A move gives back what a live reader has removed.
	}
	n.lookups++
	return !known
}

// forget takes back lookups, and returns the node if they were its last.
func (t *nodeTable) forget(inode volume.Inode, lookups uint64) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.nodes[inode]
	if n == nil || inode == volume.RootInode {
		return nil
	}
	n.lookups -= min(lookups, n.lookups)
	if n.lookups > 0 {
		return nil
	}
	t.endRest(inode, n)
	delete(t.nodes, inode)
	delete(t.closed, inode)
	delete(t.writtenThrough, inode)
	delete(t.suspect, inode)
	return n
}

// forgetAll returns the inodes that were still held.
func (t *nodeTable) forgetAll() (held []volume.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for inode := range t.nodes {
		if inode != volume.RootInode {
			held = append(held, inode)
			delete(t.nodes, inode)
		}
	}
	clear(t.resting)
	return held
}

// get returns a copy of a node, if the kernel knows it.
func (t *nodeTable) get(inode volume.Inode) (node, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.nodes[inode]; n != nil {
		return *n, true
	}
	return node{}, false
}

// path returns where a file was last found.
func (t *nodeTable) path(inode volume.Inode) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := ""
	// Renames can make a loop of the places where directories were last found.
	for n := t.nodes[inode]; n != nil && len(found) < syscall.PathMax; n = t.nodes[n.dir] {
		found = path.Join(n.name, found)
	}
	return found
}

func (t *nodeTable) follow(link volume.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteRoute(link)
}

// noteRoute adds a link or a directory to followed, with the directories above it. The caller holds mu.
func (t *nodeTable) noteRoute(inode volume.Inode) {
	// Renames can make a loop of the places where directories were last found.
	for depth := 0; t.nodes[inode] != nil && depth < syscall.PathMax; depth++ {
		t.followed[inode], inode = t.nodes[inode].name, t.nodes[inode].dir
	}
}

// knowsAny reports whether the app can have used one of the inodes to reach something that it still has.
func (t *nodeTable) knowsAny(inodes map[volume.Inode]bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for inode := range inodes {
		if _, followed := t.followed[inode]; followed || t.nodes[inode] != nil {
			return true
		}
	}
	return false
}

// leadsToOpenFile returns the name of one of the inodes, if that is open, or is a directory above what is. Where a
// symbolic link has led is not known, so one that the app has followed counts while anything is open. So does a directory
// that holds such a link, or another name of a file. What is held counts as open, though it has no handle.
func (t *nodeTable) leadsToOpenFile(inodes map[volume.Inode]bool, held []volume.Inode) (name string, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	onlyFiles := true
	anyOpen := len(held) > 0 || len(t.handles) > t.nodes[volume.RootInode].handles // The flusher has the root open.
	for inode := range inodes {
		if name, followed := t.followed[inode]; followed && anyOpen {
			return name, true
		}
		delete(t.followed, inode)
		if n := t.nodes[inode]; n != nil {
			if n.handles > 0 || slices.Contains(held, inode) {
				return n.name, true
			}
			onlyFiles = onlyFiles && n.isFile
		}
	}
	if onlyFiles {
		return "", false
	}
	passed := map[volume.Inode]bool{}
	for _, h := range t.handles {
		held = append(held, h.inode)
	}
	for _, inode := range held {
		for at := inode; t.nodes[at] != nil && !passed[at]; at = t.nodes[at].dir {
			passed[at] = true
			if inodes[at] {
				return t.nodes[at].name, true
			}
		}
	}
	return "", false
}

func (t *nodeTable) touch(inode volume.Inode) { t.withNode(inode, func(n *node) { n.touched = true }) }

// untouched reports whether the kernel knows a file, and can have none of its pages from the app.
func (t *nodeTable) untouched(inode volume.Inode) bool {
	n, known := t.get(inode)
	return known && !n.touched
}

// refresh notes that the kernel is being told a file's attributes. It reports whether
// they were stale, and where the file was last found.
func (t *nodeTable) refresh(inode volume.Inode) (dir volume.Inode, wasStale bool) {
	t.withNode(inode, func(n *node) { dir, wasStale, n.staleAttrs = n.dir, n.staleAttrs, false })
	return dir, wasStale
}

// withNode calls use on a node that the kernel knows.
func (t *nodeTable) withNode(inode volume.Inode, use func(*node)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.nodes[inode]; n != nil {
		use(n)
	}
}

// update changes a node that the kernel knows. The caller holds mu.
func (t *nodeTable) update(inode volume.Inode, change func(*node)) {
	n := t.nodes[inode]
	if n == nil {
		n = new(node) // a release that its forget overtook
	}
	change(n)
	wasWritable, was := t.tracked[inode]
	if n.writers <= 0 || n.orphan {
		t.endRest(inode, n)
	}
	writable := n.writers > 0 && !n.rest.resting
	n.syncsWrites = n.syncsWrites && n.writers > 0
	switch is := n.isFile && !n.orphan && (writable || t.trackAll && n.handles > 0); {
	case is && (!was || writable != wasWritable):
		t.tracked[inode], t.changed = writable, true
		t.mostTracked = max(t.mostTracked, len(t.tracked))
		t.opened.raise()
	case was && !is:
		delete(t.tracked, inode)
		t.changed = true
	}
}

// orphan notes that a file has lost its last name, so that no cut flushes it.
func (t *nodeTable) orphan(inode volume.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.update(inode, func(n *node) {
		n.orphan = true
		if n.pinned {
			t.pinOrphaned.raise()
		}
	})
}

// crowded reports whether the app may open no more.
func (t *nodeTable) crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.handles) >= maxHandles || t.countOpen() >= maxTracked
}

// countOpen counts the files that passes visit, or would if none rested. The caller holds mu.
func (t *nodeTable) countOpen() int {
	if t.trackAll {
		return len(t.tracked)
	}
	return len(t.tracked) + len(t.resting)
}

func (t *nodeTable) open(inode volume.Inode, writable bool) (id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastHandle++
	t.handles[t.lastHandle] = &handle{inode: inode, writable: writable}
	t.update(inode, func(n *node) {
		n.handles++
		if writable {
			n.writers++
			t.endRest(inode, n)
		}
	})
	return t.lastHandle
}

func (t *nodeTable) release(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.handles[id]
	if h == nil {
		return
	}
	delete(t.handles, id)
	t.update(h.inode, func(n *node) {
		n.handles--
		if h.writable {
			n.writers--
			t.closed[h.inode] = true
		}
	})
}

// withHandle calls use on a handle that is still open.
func (t *nodeTable) withHandle(id uint64, use func(*handle)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.handles[id]; h != nil {
		use(h)
	}
}

// takeTracked lists the files for the flusher, if they have changed since the last call.
func (t *nodeTable) takeTracked() (files []flusher.File, changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.changed {
		return nil, false
	}
	t.changed = false
	if 2*len(t.tracked) <= t.mostTracked {
		t.tracked, t.mostTracked = shrunk(t.tracked, t.mostTracked), len(t.tracked)
	}
	files = make([]flusher.File, 0, len(t.tracked))
	for inode, writable := range t.tracked {
		files = append(files, flusher.File{Node: uint64(inode), Writable: writable})
	}
	return files, true
}

// relist makes the next takeTracked list the files.
func (t *nodeTable) relist() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changed = true
}

// hasChanged reports whether takeTracked would list the files.
func (t *nodeTable) hasChanged() bool {
	t.wakeDirtied()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.changed
}

// isWritable reports whether a file has a name, is open for writing, and does not rest.
func (t *nodeTable) isWritable(inode volume.Inode) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tracked[inode]
}

func (t *nodeTable) countTracked() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.countOpen()
}
