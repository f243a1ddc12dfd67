package capture

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// maxPinnedFiles bounds the descriptors that a standby takes in the flusher.
	maxPinnedFiles = 1024
	// maxCatchUpBytes is how much one catch-up stores. The rest is dropped, and filled later.
	maxCatchUpBytes = 32 << 20
	// pinTime is how long a promoted mount keeps the files that its app has not opened.
	pinTime = time.Minute
)

// Standby is a primary's mount that has no app yet. It follows the committed version of a
// volume, and keeps chosen blocks in the kernel's page cache, so that the app finds them
// there after [Standby.Promote]. It is not safe for concurrent use.
//
// Nobody may look up a name of the state before that (for layers, see layers_standby.go).
// So the kernel has no names to keep up to date. It
// knows only the files that the flusher has pinned, by their inode numbers, and it forgets
// one, pages and all, when that is unpinned. Small files are left out: prefetching makes
// them no slower cold than warm.
//
// Under the writeback cache the kernel ignores what the server says of a file's size and
// times. So a file is made longer by storing its last page, is forgotten if it shrinks, and
// has its mtime set by the flusher. That also sets its ctime, to the present, which nothing
// can prevent. Promote therefore records that ctime in the volume.
type Standby struct {
	mount     *Mount
	maxBlocks int
	// pinned has the ctime that the kernel gives each pinned file.
	pinned map[volume.Inode]int64
	// The kernel has at most the cached blocks. The wanted ones are still to be stored.
	cached, wanted blockset.Set
}

// NewStandby mounts the committed version of v at dir. [Options.Hot] is not used.
func NewStandby(dir string, v *volume.Volume, opts Options) (*Standby, error) {
	s := &Standby{pinned: map[volume.Inode]int64{}}
	opts.Hot = s.wanted.Extents // what is left to fill when the app opens its first file
	view := v.View()
	m, err := mount(dir, view, opts, true)
	if err != nil {
		view.Close()
		return nil, err
	}
	s.mount = m
	return s, nil
}

// Dir returns where the standby is mounted. It can be bound into a container, but not yet used.
func (s *Standby) Dir() string { return s.mount.dir }

// HeldFor is [Mount.HeldFor] of the mount that the standby may become.
func (s *Standby) HeldFor() time.Duration { return s.mount.HeldFor() }

// Refusals counts the attempts to use the standby before it was promoted. It may be called at any time.
func (s *Standby) Refusals() uint64 { return s.mount.fs.refusals.Load() }

// CachedBytes returns how much it has put in the page cache.
func (s *Standby) CachedBytes() int64 { return int64(s.cached.Len()) * volume.BlockSize }

// Close unmounts a standby that has not been promoted.
func (s *Standby) Close() error {
	defer s.mount.fs.view.Close()
	return s.mount.Close()
}

// Want chooses the blocks to cache, most important first, and the most that may be cached.
// An eighth of that is left for the blocks that change from now on, which are cached too.
// Blocks that are no longer wanted stay for as long as there is room.
func (s *Standby) Want(extents []volume.Extent, maxBytes int64) error {
	s.maxBlocks = int(maxBytes / volume.BlockSize)
	room := s.maxBlocks - s.maxBlocks/8
	s.wanted = blockset.Set{}
	for _, e := range extents {
		s.wanted.AddUpTo(room, s.worthCaching(e))
	}
	var unwanted []volume.Extent
	for inode, block := range blockset.Blocks(s.cached.Extents()...) {
		if !s.wanted.Has(inode, block) {
			unwanted = blockset.Append(unwanted, inode, block)
		}
		s.wanted.Remove(inode, block)
	}
	if s.cached.Len()+s.wanted.Len() <= room && len(s.pinned) < maxPinnedFiles {
		return nil
	}
	if err := s.mount.refreshSpans(s.uncache(unwanted)); err != nil {
		return err
	}
	return s.unpin(slices.DeleteFunc(slices.Collect(maps.Keys(s.pinned)), s.cached.HasFile))
}

// worthCaching returns the part of an extent that lies within a large file of the app's.
func (s *Standby) worthCaching(e volume.Extent) volume.Extent {
	attr, err := s.mount.fs.view.GetAttr(e.Inode)
	if err != nil || !e.Inode.UnderRoot() || !attr.IsRegular() || attr.Nlink == 0 || attr.Size <= maxSmallFileBytes {
		return volume.Extent{}
	}
	e.Count = max(0, min(e.Count, lastBlock(attr)+1-e.First))
	return e
}

func lastBlock(attr volume.Attr) int64 { return (attr.Size - 1) / volume.BlockSize }

// want adds to the wanted blocks, as far as there is room.
func (s *Standby) want(extents ...volume.Extent) {
	for _, e := range extents {
		s.wanted.AddUpTo(s.maxBlocks-s.cached.Len(), s.worthCaching(e))
	}
}

// Fill stores wanted blocks for about so long, and reports whether none is left.
func (s *Standby) Fill(limit time.Duration) (done bool, err error) {
	for began := time.Now(); s.wanted.Len() > 0 && time.Since(began) < limit; {
		var extents []volume.Extent
		for _, e := range s.wanted.Take() {
			if e = s.worthCaching(e); e.Count == 0 {
				continue
			}
			if pinned, err := s.pin(e.Inode); err != nil {
				return false, err
			} else if pinned {
				extents = append(extents, e)
			}
		}
		if err := s.mount.refreshSpans(s.cache(extents)); err != nil {
			return false, err
		}
	}
	return s.wanted.Len() == 0, nil
}

// cache counts blocks as cached, and returns the spans that make them so.
func (s *Standby) cache(extents []volume.Extent) []span {
	for inode, block := range blockset.Blocks(extents...) {
		s.cached.Add(inode, block)
		s.wanted.Remove(inode, block)
	}
	return s.mount.withinFiles(spansOf(extents, false))
}

// uncache is the opposite of cache.
func (s *Standby) uncache(extents []volume.Extent) []span {
	for inode, block := range blockset.Blocks(extents...) {
		s.cached.Remove(inode, block)
	}
	return spansOf(extents, true)
}

func spansOf(extents []volume.Extent, drop bool) (spans []span) {
	for _, e := range extents {
		spans = append(spans, span{e.Inode, e.First * volume.BlockSize, e.Count * volume.BlockSize, drop})
	}
	return spans
}

// CatchUp moves the standby to the committed version. After an error it can only be closed.
func (s *Standby) CatchUp() error {
	changes, err := s.mount.advanceView(nil)
	if err != nil {
		return err
	}
	return s.follow(changes, s.mount.refreshSpans)
}

// follow brings the kernel into line with changes to the view, and has refresh see to the pages.
func (s *Standby) follow(changes []volume.Change, refresh func([]span) error) error {
	if err := s.mount.fs.followLayers(changes); err != nil {
		return err
	}
	var shrunk, touched []volume.Inode
	var changed, ends []volume.Extent
	for _, c := range changes {
		blocks := changedBlocks(c)
		if _, pinned := s.pinned[c.Inode]; !pinned {
			s.want(blocks...)
			continue
		}
		if c.After.Nlink == 0 || c.After.Size < c.Before.Size {
			shrunk = append(shrunk, c.Inode)
			s.want(append(s.cached.RemoveFile(c.Inode), blocks...)...)
			continue
		}
		changed = append(changed, blocks...)
		if c.After.Size > c.Before.Size {
			ends = blockset.Append(ends, c.Inode, lastBlock(c.After))
		}
		if c.After.Mtime != c.Before.Mtime || c.After.Ctime != c.Before.Ctime {
			touched = append(touched, c.Inode)
		}
	}
	if err := s.unpin(shrunk); err != nil {
		return err
	}
	stored, dropped := s.divide(changed)
	if err := refresh(append(s.uncache(dropped), s.cache(stored)...)); err != nil {
		return err
	}
	s.want(dropped...)
	if err := s.extend(ends); err != nil {
		return err
	}
	return errors.Join(s.setTimes(touched), s.mount.Err())
}

// changedBlocks returns the blocks that a change gave new contents, those of a new file included.
func changedBlocks(c volume.Change) (extents []volume.Extent) {
	if c.Before.Mode == 0 && c.After.IsRegular() {
		return []volume.Extent{{Inode: c.Inode, Range: volume.Range{Count: min(lastBlock(c.After)+1, c.After.Blocks)}}}
	}
	for _, r := range c.Blocks {
		extents = append(extents, volume.Extent{Inode: c.Inode, Range: r})
	}
	return extents
}

// divide decides which changed blocks to store now. The kernel must drop the others.
func (s *Standby) divide(changed []volume.Extent) (stored, dropped []volume.Extent) {
	budget, room := maxCatchUpBytes/volume.BlockSize, s.maxBlocks-s.cached.Len()-s.wanted.Len()
	for inode, block := range blockset.Blocks(changed...) {
		counted := s.cached.Has(inode, block) || s.wanted.Has(inode, block)
		if budget == 0 || !counted && room <= 0 {
			dropped = blockset.Append(dropped, inode, block)
			continue
		}
		budget--
		if !counted {
			room--
		}
		stored = blockset.Append(stored, inode, block)
	}
	return stored, dropped
}

// extend tells the kernel that files have grown, by storing their last blocks. Those stay
// only if they count as cached.
func (s *Standby) extend(ends []volume.Extent) error {
	for _, e := range ends {
		spans := s.mount.withinFiles(spansOf([]volume.Extent{e}, false))
		if !s.cached.Has(e.Inode, e.First) {
			spans = append(spans, spansOf([]volume.Extent{e}, true)...)
		}
		if err := s.mount.refreshSpans(spans); err != nil {
			return err
		}
	}
	return nil
}

// pin makes the kernel know a file, unless too many are pinned.
func (s *Standby) pin(inode volume.Inode) (pinned bool, err error) {
	if _, pinned := s.pinned[inode]; pinned || len(s.pinned) >= maxPinnedFiles {
		return pinned, nil
	}
	attr, err := s.mount.fs.view.GetAttr(inode)
	if err != nil {
		return false, err
	}
	s.pinned[inode] = attr.Ctime
	return true, s.mount.link.Pin(nodesOf(inode))
}

// unpin makes the kernel forget files that have no cached blocks any longer.
func (s *Standby) unpin(inodes []volume.Inode) error {
	if len(inodes) == 0 {
		return nil
	}
	if err := s.mount.link.Unpin(nodesOf(inodes...)); err != nil {
		return err
	}
	for _, inode := range inodes {
		delete(s.pinned, inode)
		if status := s.mount.server.InodeNotify(uint64(inode), attributesOnly, 0); status != fuse.ENOENT {
			return fmt.Errorf("the kernel has not forgotten inode %d (%v)", inode, status)
		}
	}
	return nil
}

func nodesOf(inodes ...volume.Inode) (files []flusher.File) {
	for _, inode := range inodes {
		files = append(files, flusher.File{Node: uint64(inode)})
	}
	return files
}

// setTimes gives the kernel the mtimes of pinned files, and notes the ctimes that result.
func (s *Standby) setTimes(inodes []volume.Inode) error {
	for _, inode := range inodes {
		attr, err := s.mount.fs.view.GetAttr(inode)
		if err != nil {
			return err
		}
		s.pinned[inode], err = s.mount.link.SetMtime(uint64(inode), attr.Mtime)
		if err != nil {
			return err
		}
	}
	return nil
}

// Promote makes the standby the mount of its volume's head, which it opens as
// [volume.Volume.Head] does. The mount is then as one from [New] would be, but for its
// cache. The Standby is used up, and after an error it has been closed.
func (s *Standby) Promote() (m *Mount, head *volume.View, err error) {
	m, head = s.mount, s.mount.fs.view
	if err := s.lead(head); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("promote the standby mount: %w", err), s.Close())
	}
	for inode := range s.pinned {
		m.fs.nodes.withNode(inode, func(n *node) { n.pinned = true })
	}
	m.fs.standingBy.Store(false)
	m.start()
	m.background.Go(func() { m.releasePins(slices.Collect(maps.Keys(s.pinned))) })
	return m, head, nil
}

func (s *Standby) lead(view *volume.View) error {
	s.mount.fs.gate.Lock() // A lookup in a layer is then wholly of one version.
	changes, err := view.BecomeHead()
	s.mount.fs.gate.Unlock()
	if err != nil {
		return err
	}
	if err := s.follow(changes, s.mount.refreshPages); err != nil {
		return err
	}
	if err := s.mount.fs.emptyWorkshops(); err != nil {
		return err
	}
	for inode, ctime := range s.pinned {
		attr, err := view.GetAttr(inode)
		if err == nil && attr.Ctime != ctime {
			_, err = view.SetAttr(inode, volume.Update{Fields: volume.SetCtime, Ctime: ctime})
		}
		if err != nil {
			return err
		}
	}
	if !s.mount.server.Connected() {
		return errAborted
	}
	return notified(s.mount.server.InodeNotify(uint64(volume.RootInode), attributesOnly, 0))
}

// releasePins unpins the files of a promoted mount once the app has had time to open
// them. One that the app removes goes at once, or its space would not be freed.
func (m *Mount) releasePins(pinned []volume.Inode) {
	for timeUp, all := time.After(pinTime), false; len(pinned) > 0; {
		select {
		case <-m.closing:
			return
		case <-m.fs.nodes.pinOrphaned:
		case <-timeUp:
			all = true
		}
		var released []volume.Inode
		pinned = slices.DeleteFunc(pinned, func(inode volume.Inode) bool {
			n, _ := m.fs.nodes.get(inode)
			if all || n.orphan {
				released = append(released, inode)
			}
			return all || n.orphan
		})
		m.flushMu.Lock()
		_ = m.link.Unpin(nodesOf(released...)) // the next pass meets whatever is wrong
		m.flushMu.Unlock()
	}
}

// refusesAccess reports whether a request must be refused because the mount is a standby.
// The kernel remembers no such refusal.
func (fs *fileSystem) refusesAccess(in *fuse.InHeader) bool {
	if !fs.admitsVisitor(in) {
		return true
	}
	refused := fs.standingBy.Load() && !fs.fromFlusher(in) && !fs.isProbe(in)
	if refused {
		fs.refusals.Add(1)
	}
	return refused
}
