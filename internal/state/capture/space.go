package capture

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Under the writeback cache a write succeeds before the server hears of it, so
// it cannot be refused when it arrives. But the kernel begins each write by
// refreshing the file's attributes if they have expired, and gives the app any
// error in that. So once there is no room, the attributes of a file that grows
// are expired, and the refresh is answered with ENOSPC. What was in the cache by
// then is let in as an overdraft. Only past that does the mount fail.
//
// So a full state is usually past its quota, where freeing a little would make no
// room. But an app must still start, and take a DELETE. Such a mount therefore has a
// level, which stands for the size of a full disk: the most that the state has had
// since it passed the quota. What is freed below the level can be used again, and
// each write is then counted before it is let into the cache.
const (
	// UsualOverdraftBytes covers all that the kernel may have cached.
	UsualOverdraftBytes = volume.UsualOverdraftBytes
	// roomCheckBytes is how much is written between two looks at the room that is left.
	roomCheckBytes = 256 << 10
	// spareBytes is what [Mount.MakeRoom] gives, for a pid file or a journal. It comes out of the overdraft.
	spareBytes = 4 << 20
	// marginBytes of the overdraft are never promised, since a write can take a block more than it was counted for.
	marginBytes = 1 << 20
)

// room is what a mount knows of a state that is past its quota.
type room struct {
	mu sync.Mutex
	// levelBytes is zero while the state is not full.
	levelBytes int64
	// startBytes is how large the state may get for the sake of a start, and zero at other times.
	startBytes int64
	// grantedBytes counts the writes that have been let in, and flushedBytes those of them that the view is sure to have had.
	grantedBytes, flushedBytes atomic.Int64
	// allocatingBytes is what running calls of fallocate have been promised.
	allocatingBytes atomic.Int64
}

// MakeRoom gives the app a little room if its state is full, for the sake of a start, a stop, or a request that may free some.
// A new mount does so before its app runs. If it did not know that it is full, it would let in a new overdraft.
func (m *Mount) MakeRoom() {
	fs := m.fs
	if used, quota, _ := fs.view.Usage(); quota > 0 && used >= nearly(quota) && !fs.opts.Follow {
		fs.room.mu.Lock()
		fs.room.levelBytes = max(fs.room.levelBytes, quota, min(used+spareBytes, fs.ceiling(quota)))
		fs.room.mu.Unlock()
		fs.checkRoom()
	}
}

// Starting lets the state grow by half of the overdraft, or of a smaller quota, until done is called, which calls [Mount.MakeRoom].
// Many apps make again at each start what they deleted as they stopped, or a moment ago, and no level remembers that room.
// The other half is for what the kernel may cache before the state is known to be full. No number of starts passes the ceiling.
//
// An app that has run on this state counts that from the quota, however much it has deleted. For new code that would
// let any migration end past the quota.
func (m *Mount) Starting(isNewCode bool) (done func()) {
	fs := m.fs
	lend := func(bytes int64) {
		fs.room.mu.Lock()
		defer fs.room.mu.Unlock()
		fs.room.startBytes = bytes
		fs.view.AllowUpTo(fs.room.limit())
	}
	if used, quota, _ := fs.view.Usage(); quota > 0 {
		if !isNewCode {
			used = max(used, quota)
		}
		lend(min(used+min(quota, fs.opts.OverdraftBytes)/2, fs.ceiling(quota)))
	}
	return func() {
		m.MakeRoom()
		lend(0)
	}
}

func (r *room) limit() int64 { return max(r.levelBytes, r.startBytes) }

// nearly is down to where a level is kept, since an app may free some room before it takes more.
func nearly(quota int64) int64 { return quota - min(spareBytes, quota/8) }

func (fs *fileSystem) ceiling(quota int64) int64 { return quota + fs.opts.OverdraftBytes - marginBytes }

// stillFull reports whether the app's files may grow only as [fileSystem.grant] says. It costs nothing
// until [fileSystem.watchRoom] has found them so.
func (fs *fileSystem) stillFull() bool { return fs.full.Load() && fs.checkRoom() }

func (fs *fileSystem) checkRoom() (full bool) {
	fs.room.mu.Lock()
	defer fs.room.mu.Unlock()
	used, quota, _ := fs.view.Usage()
	if full = quota > 0 && (used >= quota || fs.room.levelBytes > 0 && used >= nearly(quota)); full {
		// The charge for scattered blocks can take a state much further, and must not turn into room for others.
		fs.room.levelBytes = min(max(fs.room.levelBytes, used, quota), quota+fs.opts.OverdraftBytes)
	} else {
		fs.room.levelBytes = 0
	}
	fs.view.AllowUpTo(fs.room.limit())
	full = full || fs.crowded(used)
	fs.full.Store(full)
	return full
}

func (fs *fileSystem) crowded(used int64) bool {
	return fs.opts.Crowded != nil && fs.opts.Crowded(used-fs.view.ReservedBytes())
}

// watchRoom is told of each writeback, and of how much has been written with it.
func (fs *fileSystem) watchRoom(inode volume.Inode, bytes, totalBytes uint64) {
	if due := totalBytes%roomCheckBytes < bytes; (due || fs.full.Load()) && fs.checkRoom() {
		fs.server.InodeNotify(uint64(inode), attributesOnly, 0) // it fails only if the kernel has forgotten the file
	}
}

// watchAllocation follows a call that can fill the state with no writeback, and leave none of the overdraft.
// So every open file's next write must then be asked about.
func (fs *fileSystem) watchAllocation() {
	if fs.opts.Follow || fs.full.Load() || !fs.checkRoom() {
		return
	}
	for _, inode := range fs.nodes.listWritable() {
		fs.server.InodeNotify(uint64(inode), attributesOnly, 0) // it fails only if the kernel has forgotten the file
	}
}

func (t *nodeTable) listWritable() (files []volume.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for inode, writable := range t.tracked {
		if writable {
			files = append(files, inode)
		}
	}
	return slices.AppendSeq(files, maps.Keys(t.resting))
}

// flushed is told that the view has had the writes that had been granted when a pass began.
func (fs *fileSystem) flushed(grantedBytes int64) {
	fs.room.flushedBytes.Store(grantedBytes)
	if used, quota, _ := fs.view.Usage(); quota > 0 && used >= quota && !fs.opts.Follow {
		fs.checkRoom()
	}
}

// grant reports whether a full state has room for a write. One into a file's holes may use all of the
// overdraft, since an app that has made a file takes its room for granted. Zero bytes ask whether there is any room.
func (fs *fileSystem) grant(bytes int64, intoHoles bool) bool {
	return fs.promise(&fs.room.grantedBytes, bytes, intoHoles)
}

// promise adds bytes to one of the room's counts, if they fit.
func (fs *fileSystem) promise(count *atomic.Int64, bytes int64, intoHoles bool) bool {
	fs.room.mu.Lock()
	defer fs.room.mu.Unlock()
	pending := fs.room.grantedBytes.Load() - fs.room.flushedBytes.Load() + fs.room.allocatingBytes.Load()
	used, quota, _ := fs.view.Usage()
	limit := fs.room.limit()
	switch {
	case intoHoles && fs.room.levelBytes == 0: // it is the node that is short of room
		return true
	case intoHoles:
		limit = max(limit, fs.ceiling(quota))
	case fs.crowded(used):
		return false
	}
	if max(bytes, 1) > limit-used-pending {
		return false
	}
	count.Add(bytes)
	return true
}

// refreshAnswer returns how long attributes may be cached, or why they are refused.
func (fs *fileSystem) refreshAnswer(in *fuse.GetAttrIn) (time.Duration, fuse.Status) {
	full := fs.stillFull()
	if !full {
		if attr, err := fs.view.GetAttr(volume.Inode(in.NodeId)); err != nil || !fs.awaitsFirstWrite(attr) {
			return cacheTime, fuse.OK
		}
	}
	switch {
	case in.Flags()&fuse.FUSE_GETATTR_FH == 0: // so it is for no write
		return 0, fuse.OK
	case !fs.server.IsApart(in.Unique): // see caller.go
		return 0, fusedev.Again
	case !full:
		return fs.judgeFirstWrite(in)
	}
	if bytes, intoHoles := fs.growth(in); bytes > 0 && !fs.grant(bytes, intoHoles) {
		return 0, fuse.Status(syscall.ENOSPC)
	}
	return 0, fuse.OK
}

// growth returns how much the call of the thread that asks can add to the state.
// Reads and seeks refresh attributes too, and the request does not say which it is for.
func (fs *fileSystem) growth(in *fuse.GetAttrIn) (bytes int64, intoHoles bool) {
	attr, err := fs.view.GetAttr(volume.Inode(in.NodeId))
	if err != nil {
		return 0, false
	}
	call, args := callOf(in.Pid)
	count, _ := fs.writtenBy(in, call, args)
	if bytes = int64(min(count, volume.MaxFileBytes)); bytes == 0 {
		return 0, false
	}
	start, known := startOf(in.Pid, call, args)
	if !known { // so it is taken for an append
		return max(bytes, wholeBlocks(attr.Size+bytes)-wholeBlocks(attr.Size)), false
	}
	holes := fs.view.HoleBytes(attr.Inode, start, start+bytes)
	if start+bytes <= attr.Size {
		return holes, true
	}
	return max(1, holes), false
}

func wholeBlocks(bytes int64) int64 {
	return (bytes + volume.BlockSize - 1) / volume.BlockSize * volume.BlockSize
}
