package capture

// It is not enough that the kernel forgets a file's attributes after a change. It would still accept older ones that
// are on their way to another thread. And when it accepts newer ones, it calls them valid before it has stored them,
// while stat takes no lock. So no change returns while the kernel has older attributes that have not expired.
//
// The first change has the flusher fetch the new ones, which expire at once, as all later answers do. Further changes
// then cost nothing, but each use of the file asks. After some uses with no change, answers last again.
// On a primary this is not for regular files, whose times the kernel keeps itself.
// See journal/bugs/a-stat-met-attributes-that-were-half-stored.md.

import (
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// usesBeforeLasting is how many requests cost about as much as the fetch that the next change would need.
	usesBeforeLasting = 8
	// maxCalmFiles is how many may wait for their answers to last again. Any other tries again after more uses.
	maxCalmFiles = 64
)

// expiry is what a node knows of how long the kernel keeps its attributes.
type expiry struct {
	// brief says that answers expire at once, and expired that the kernel has and will accept no other.
	brief, expired bool
	changes        int32 // that are under way
	uses           int32 // since the last change
}

// beginChange reports whether the change must fetch the attributes before it returns.
func (e *expiry) beginChange() (fetch bool) {
	e.brief, e.uses = true, 0
	e.changes++
	return !e.expired
}

func (e *expiry) endChange(fetched bool) {
	e.expired = e.expired || fetched
	e.changes--
}

// use reports whether it is time to see if answers may last again.
func (e *expiry) use() (isCalm bool) {
	if !e.brief {
		return false
	}
	e.uses = (e.uses + 1) % usesBeforeLasting
	return e.uses == 0
}

// noteStored is told that the kernel has stored the view's attributes, and so will accept no older ones.
func (e *expiry) noteStored() {
	if e.changes == 0 {
		*e = expiry{}
	}
}

// attrTime shortens how long the kernel may keep an answer about a file, if that has changed of late.
func (fs *fileSystem) attrTime(inode volume.Inode, longest time.Duration) time.Duration {
	if fs.isStill() {
		return 0
	}
	fs.nodes.withNode(inode, func(n *node) {
		if n.expiry.brief {
			longest = 0
		}
	})
	return longest
}

// noteUse counts a getattr.
func (fs *fileSystem) noteUse(inode volume.Inode) {
	fs.nodes.withNode(inode, func(n *node) {
		if n.expiry.use() {
			select {
			case fs.calm <- inode:
			default:
			}
		}
	})
}

// letAnswersLast does so if the kernel has stored a file's present attributes. Each change gives it a new ctime.
func (m *Mount) letAnswersLast(inode volume.Inode) {
	m.flushMu.Lock() // which excludes an advance
	defer m.flushMu.Unlock()
	stored, _ := m.link.Times(nodesOf(inode)) // The next pass meets whatever is wrong.
	m.fs.nodes.withNode(inode, func(n *node) {
		attr, err := m.fs.view.GetAttr(inode)
		present := flusher.Times{Node: uint64(inode), Mtime: attr.Mtime, Ctime: attr.Ctime}
		if err == nil && slices.Contains(stored, present) {
			n.expiry.noteStored()
		}
	})
}

// changing makes a change to the attributes of the request's file, and perhaps of others.
func (g guarded) changing(in *fuse.InHeader, change func() fuse.Status, others ...volume.Inode) fuse.Status {
	if status := g.awaitPromotion(in); !status.Ok() {
		return status
	}
	isPrimary := !g.opts.Follow && !g.standingBy.Load() // No client is shown what any other mount's app changes.
	var files, toFetch []volume.Inode
	for _, inode := range append(others, volume.Inode(in.NodeId)) {
		g.nodes.withNode(inode, func(n *node) {
			if n.isFile || slices.Contains(files, inode) {
				return
			}
			files = append(files, inode)
			if isPrimary && n.expiry.beginChange() {
				toFetch = append(toFetch, inode)
			}
		})
	}
	fetched := false
	if isPrimary {
		defer func() { g.endChanges(files, fetched) }()
	}
	if len(toFetch) > 0 && !g.server.IsApart(in.Unique) {
		return fusedev.Again
	}
	status := g.sparingMounter(in, change)
	g.expireWayTo(volume.Inode(in.NodeId))
	if status.Ok() {
		for _, inode := range files {
			g.outdateAttrs(inode)
		}
		fetched = len(toFetch) > 0 && g.fetchAttrs(toFetch)
	}
	return status
}

func (fs *fileSystem) endChanges(files []volume.Inode, fetched bool) {
	for _, inode := range files {
		fs.nodes.withNode(inode, func(n *node) { n.expiry.endChange(fetched) })
	}
}

// renamed returns the other directory of a rename, and the files that keep a name, apart from directories.
// A fetch makes the kernel doubt a file's name. If another thread then found a directory's name gone before the rename
// had returned, the kernel would detach whatever is mounted beneath it.
func (fs *fileSystem) renamed(in *fuse.RenameIn, from, to string) []volume.Inode {
	files := []volume.Inode{volume.Inode(in.Newdir)}
	add := func(dir uint64, name string) {
		attr, err := fs.view.Lookup(volume.Inode(dir), name) // The rename itself reports a failure.
		if err == nil && !attr.IsDir() {
			files = append(files, attr.Inode)
		}
	}
	add(in.NodeId, from)
	if in.Flags&unix.RENAME_EXCHANGE != 0 {
		add(in.Newdir, to)
	}
	return files
}

// outdateAttrs makes the kernel forget a file's attributes, and drop any that are on their way.
func (fs *fileSystem) outdateAttrs(inode volume.Inode) {
	fs.server.InodeNotify(uint64(inode), attributesOnly, 0) // it fails only if the kernel has forgotten the file
}

// fetchAttrs has the kernel store attributes that it has just been made to forget. It uses a link of the keeper's,
// since a pass may be waiting for the directory, which the change has locked.
func (fs *fileSystem) fetchAttrs(files []volume.Inode) (fetched bool) {
	k := fs.keeper
	k.linkMu.Lock()
	defer k.linkMu.Unlock()
	if k.links == nil {
		return false
	}
	err := k.links[0].Stat(nodesOf(files...))
	if errors.Is(err, unix.EMFILE) && k.ensureOwnFlusher() {
		err = k.links[1].Stat(nodesOf(files...))
	}
	if err != nil && !errors.Is(err, flusher.ErrRefused) { // To lack a descriptor is no reason to stop the app.
		fs.fail(err)
	}
	return err == nil
}

// shortenAnswers must come before the kernel is told of an advance. It returns what the advance must then fetch.
// The caller holds flushMu until it has, or else fails the mount.
func (fs *fileSystem) shortenAnswers(changes []volume.Change) (toFetch []volume.Inode) {
	for _, c := range changes {
		fs.nodes.withNode(c.Inode, func(n *node) {
			if n.expiry.beginChange() && c.After.Mode != 0 {
				toFetch = append(toFetch, c.Inode)
			}
			n.expiry.endChange(true)
		})
	}
	return toFetch
}
