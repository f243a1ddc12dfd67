package capture

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// The pages that hold a killed write's stray bytes (see strays.go) are clean, so the kernel may drop them before a cut
// takes them. The app may have read them by then, and the mount hears of neither.
//
// So a cut that follows such a kill must prove that no stray has vanished. It has, if every page of the file is still
// cached, and none has been read from the mount since the last cut. Otherwise the mount fails, and the primary starts
// again from its last commit. Nothing that the app said after that commit has left it (I2).
//
// Only an exposed file needs the proof. A set-ID file is exposed once any call has asked to clear its bits, which
// precedes the first write that is sent through. Any file is exposed, until the next cut, by a write that falls short,
// since the kernel may then send the rest of that call through the cache.

var errStraysMayBeGone = errors.New("a process was killed as it wrote, and the kernel may have dropped bytes of that " +
	"write which the app has read")

// exposure is what one file has been through.
type exposure struct {
	setID, fellShort bool
	// reread spans what the kernel has read of it.
	reread byteRange
}

func (e exposure) isExposed() bool { return e.setID || e.fellShort }

func (e exposure) with(other exposure) exposure {
	return exposure{e.setID || other.setID, e.fellShort || other.fellShort, e.reread.spanning(other.reread)}
}

// exposures follows the files that can have strays. It is safe for concurrent use, and the zero value is ready.
type exposures struct {
	// hasAny spares other mounts the lock.
	hasAny atomic.Bool

	mu sync.Mutex
	// recent is from after the beginning of the last pass. The next seal settles all that is in earlier.
	recent, earlier map[volume.Inode]exposure
	// unproven has the ranges in which a killed write may have left strays that no cut has taken.
	unproven map[volume.Inode]byteRange
}

func (x *exposures) add(inode volume.Inode, e exposure) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.recent == nil {
		x.recent, x.earlier = map[volume.Inode]exposure{}, map[volume.Inode]exposure{}
		x.unproven = map[volume.Inode]byteRange{}
	}
	x.recent[inode] = x.recent[inode].with(e)
	x.hasAny.Store(true)
}

func (x *exposures) noteSetID(inode volume.Inode)      { x.add(inode, exposure{setID: true}) }
func (x *exposures) noteShortWrite(inode volume.Inode) { x.add(inode, exposure{fellShort: true}) }

// noteRead must come before the kernel gets the bytes.
func (x *exposures) noteRead(inode volume.Inode, r byteRange) {
	x.locked(func() {
		_, isUnproven := x.unproven[inode]
		if isUnproven || x.all(inode).isExposed() {
			x.recent[inode] = x.recent[inode].with(exposure{reread: r})
		}
	})
}

// locked calls use under the lock, unless there is nothing to look at.
func (x *exposures) locked(use func()) {
	if x.hasAny.Load() {
		x.mu.Lock()
		defer x.mu.Unlock()
		use()
	}
}

// all returns what is known of a file since the last seal. The caller holds mu.
func (x *exposures) all(inode volume.Inode) exposure {
	return x.earlier[inode].with(x.recent[inode])
}

// beginPass keeps a set-ID file exposed while it is open for writing. A thread that saw its bits before they were
// cleared is sent through without a word.
func (x *exposures) beginPass(isWritable func(volume.Inode) bool) {
	x.locked(func() {
		for inode, e := range x.recent {
			x.earlier[inode] = x.earlier[inode].with(e)
			delete(x.recent, inode)
			if e.setID && isWritable(inode) {
				x.recent[inode] = exposure{setID: true}
			}
		}
	})
}

// list returns the exposed files.
func (x *exposures) list() (files []volume.Inode) {
	x.locked(func() {
		files = slices.AppendSeq(slices.Collect(maps.Keys(x.recent)), maps.Keys(x.earlier))
		files = slices.DeleteFunc(files, func(inode volume.Inode) bool { return !x.all(inode).isExposed() })
	})
	return files
}

func (x *exposures) listUnproven() (ranges map[volume.Inode]byteRange) {
	x.locked(func() { ranges = maps.Clone(x.unproven) })
	return ranges
}

// settle ends a pass that was empty, once the view has the strays. It returns a file of which the kernel has read
// an unproven part again, or zero. Past a file's end only its last page stays unproven, since the others were dropped.
func (x *exposures) settle(sizeOf func(volume.Inode) int64) (reread volume.Inode) {
	x.locked(func() {
		for inode, r := range x.unproven {
			size := sizeOf(inode)
			if !r.within(byteRange{0, size}).within(x.all(inode).reread).isEmpty() {
				reread = inode
			}
			x.unproven[inode] = r.within(byteRange{size, pageEnd(size)})
		}
		maps.DeleteFunc(x.unproven, func(_ volume.Inode, r byteRange) bool { return r.isEmpty() })
		clear(x.earlier)
		x.hasAny.Store(len(x.recent)+len(x.unproven) > 0)
	})
	return reread
}

// sizeOf returns zero for a file that is gone.
func (fs *fileSystem) sizeOf(inode volume.Inode) int64 {
	attr, _ := fs.view.GetAttr(inode)
	return attr.Size
}

// putInCache counts as a read, since it too hides that pages were dropped. Failing only leaves them cold.
func (fs *fileSystem) putInCache(inode volume.Inode, offset int64, data []byte) {
	fs.exposures.noteRead(inode, byteRange{offset, offset + int64(len(data))})
	fs.server.InodeNotifyStoreCache(uint64(inode), offset, data)
}

// demandProof takes the files that were exposed when a request was found to be withdrawn.
func (m *Mount) demandProof(files []volume.Inode) {
	x := &m.fs.exposures
	for _, inode := range files {
		x.locked(func() { x.unproven[inode] = byteRange{0, volume.MaxFileBytes} })
		// Nobody can have read a stray past the file's end. If the file grows meanwhile, the proof fails.
		const toTheEnd = 0
		m.server.InodeNotify(uint64(inode), pageEnd(m.fs.sizeOf(inode)), toTheEnd) // fails only for a forgotten file
	}
}

// proveCached is the first half of the proof. It must follow the pass's reading of the strays.
func (m *Mount) proveCached() error {
	for inode, r := range m.fs.exposures.listUnproven() {
		r = r.within(byteRange{0, m.fs.sizeOf(inode)})
		if r.isEmpty() {
			continue
		}
		resident, err := m.link.Resident(uint64(inode), flusher.Span{Offset: r.from, Length: r.to - r.from})
		missing := pageEnd(r.to) - pageStart(r.from)
		for _, span := range resident {
			missing -= span.Length
		}
		if err == nil && missing > 0 {
			err = errStraysMayBeGone
		}
		if err != nil {
			m.fs.fail(fmt.Errorf("save %s: %w", m.fs.describe(inode), err))
			return m.fs.err()
		}
	}
	return nil
}

// proveNotReread is the second half. It must follow the view's taking of the strays, under the same hold of the gate.
func (m *Mount) proveNotReread() error {
	if inode := m.fs.exposures.settle(m.fs.sizeOf); inode != 0 {
		m.fs.fail(fmt.Errorf("save %s: %w", m.fs.describe(inode), errStraysMayBeGone))
	}
	return m.fs.err()
}
