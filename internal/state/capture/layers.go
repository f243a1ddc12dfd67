package capture

// The mount holds containers' layers beside the state. An overlay stands between those and the app, with caches that no
// notification reaches. So a mount that moves beneath an overlay records what that has been shown, and gives up once
// any of it has changed. See journal/layers.md.

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxShown bounds the record. Past it, the overlay counts as having seen everything.
const maxShown = 1 << 16

// ErrLayerChanged means that the mount has moved, and an overlay on it may go on showing what is no longer so.
var ErrLayerChanged = errors.New("a file outside `state` has changed since it was looked at")

// sight is one thing that an overlay may remember: a name in a directory, a whole listing, or a file itself.
type sight struct {
	inode volume.Inode
	name  string
}

// No file has these names.
const wholeListing, fileItself = "/", ""

// shown has the path of each sight.
type shown struct {
	mu     sync.Mutex
	sights map[sight]string
}

func (s *shown) add(what sight, path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sights == nil {
		s.sights = map[sight]string{}
	}
	if len(s.sights) < maxShown {
		s.sights[what] = path
	}
}

// isLayerNode reports whether the kernel knows a file as [Options.LayersDir], or as something below it.
func (fs *fileSystem) isLayerNode(inode volume.Inode) bool {
	if fs.opts.LayersDir == "" || inode == volume.RootInode {
		return false
	}
	n, _ := fs.nodes.get(inode)
	return n.inLayers
}

func (fs *fileSystem) isLayersDir(dir volume.Inode, name string) bool {
	return dir == volume.RootInode && name == fs.opts.LayersDir
}

// leadsIntoLayers reports whether a name in a directory is no part of the state.
func (fs *fileSystem) leadsIntoLayers(dir volume.Inode, name string) bool {
	return fs.isLayersDir(dir, name) || fs.isLayerNode(dir)
}

// withoutLayers returns some of a directory's entries as the app may see them.
func (fs *fileSystem) withoutLayers(dir volume.Inode, entries []volume.Entry) []volume.Entry {
	return slices.DeleteFunc(entries, func(e volume.Entry) bool { return fs.isLayersDir(dir, e.Name) })
}

// movesUnderOverlay reports whether the mount is a live reader's or a standby.
func (fs *fileSystem) movesUnderOverlay() bool {
	return fs.opts.Follow && fs.opts.Locks || fs.standingBy.Load()
}

// show records a sight in a directory of the layers, before the view is asked. For a lookup, the caller holds the gate
// from now until it has called showFile.
func (fs *fileSystem) show(dir volume.Inode, name string) {
	if fs.movesUnderOverlay() {
		fs.shown.add(sight{dir, name}, path.Join(fs.nodes.path(dir), name))
	}
}

func (fs *fileSystem) showFile(inode volume.Inode) { fs.show(inode, fileItself) }

// checkShown returns an error if changes to the view have outdated what an overlay was shown.
func (fs *fileSystem) checkShown(changes []volume.Change) error {
	s := &fs.shown
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sights) >= maxShown && len(changes) > 0 {
		return fmt.Errorf("%w, perhaps: more names were sought than can be remembered", ErrLayerChanged)
	}
	for _, c := range changes {
		if name, outdated := fs.outdatedBy(c); outdated {
			if file, ok := layers.Locate(name); ok {
				name = file.String()
			}
			return fmt.Errorf("%w: %.200q", ErrLayerChanged, name)
		}
	}
	return nil
}

// outdatedBy returns the path of a sight that a change outdates. The caller holds the lock of shown.
func (fs *fileSystem) outdatedBy(c volume.Change) (name string, outdated bool) {
	sights := fs.shown.sights
	for _, e := range c.Entries {
		if name, seen := sights[sight{c.Inode, e.Name}]; seen {
			return name, true
		}
		if dir, listed := sights[sight{c.Inode, wholeListing}]; listed {
			return path.Join(dir, e.Name), true
		}
	}
	name, seen := sights[sight{c.Inode, fileItself}]
	switch {
	case !seen:
		return "", false
	case c.After.Mode != c.Before.Mode || c.After.UID != c.Before.UID || c.After.GID != c.Before.GID:
		return name, true
	}
	// No lock of a file in a layer is reported, and without that only a fresh start is known to make sense of new bytes.
	// Nor would a reader see them if it has opened the file for writing, which gives it a copy. So logs are no exception.
	return name, c.After.IsRegular() && (!fs.opts.Follow || !layers.IsRuntimes(name))
}

// excuses reports whether a change to a file is to count for nothing, because of its place or name in a layer.
// If it counts, passing says that it does so only for as long as the file is there.
func (fs *fileSystem) excuses(t Tampering) (excused, passing bool) {
	if !fs.isLayerNode(t.inode) {
		return false, false
	}
	file, isApps := layers.Locate(fs.nodes.path(t.inode))
	if !isApps {
		return true, false
	}
	attr, err := fs.view.GetAttr(t.inode)
	// A file without a name dies with its process, as memory does. Gunicorn's workers touch one every second.
	isNameless := err == nil && attr.Nlink == 0 && t.Verb != displacedVerb
	if !isNameless && !fs.opts.Litter.Includes(file.Path) {
		return false, false
	}
	fs.lastLitter.Store(&file)
	if !isNameless && !layers.IsRuntimes(file.Path) {
		fs.litterChanges.Add(1)
	}
	if isNameless || !fs.opts.Follow || !fs.tampering.hasStarted() || layers.IsRuntimes(file.Path) {
		return true, false
	}
	staysEmpty := err == nil && attr.Size == 0 && !t.addsBytes()
	return staysEmpty && layers.IsProcessFile(file.Path), t.inode.IsPrivate()
}

// noteArrival follows a rename in a layer, where a file's path decides what a change to it means.
func (fs *fileSystem) noteArrival(dir volume.Inode, name string) {
	if !fs.isLayerNode(dir) {
		return
	}
	attr, err := fs.view.Lookup(dir, name)
	if err != nil {
		return
	}
	fs.nodes.withNode(attr.Inode, func(n *node) { n.dir, n.name = dir, name })
	isCopiedUp := attr.IsDir() // A directory that the app has renamed was noted under its old name.
	if _, known := fs.nodes.get(attr.Inode); known && !isCopiedUp {
		fs.noteNameChange("replaced", attr)
	}
}

// lookUpInLayers is Lookup for a name that [fileSystem.leadsIntoLayers]. It counts in no [Stats].
func (fs *fileSystem) lookUpInLayers(in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	dir := volume.Inode(in.NodeId)
	if fs.standingBy.Load() || fs.visit.Load() != nil {
		if answered, status := fs.lookUpOnStandby(in, name, out); answered {
			return status
		}
	}
	if fs.opts.Follow || fs.standingBy.Load() {
		fs.gate.RLock()
		defer fs.gate.RUnlock()
	}
	fs.show(dir, name)
	attr, err := fs.view.Lookup(dir, name)
	if err != nil {
		return fs.answerAbsence(in, err, out)
	}
	if !fs.movesUnderOverlay() { // What is prefetched would be looked up unseen.
		fs.noteLookup(dir, attr.Inode)
	}
	status := fs.answerLookup(in, attr, name, out)
	if status.Ok() {
		fs.showFile(attr.Inode)
	}
	return status
}
