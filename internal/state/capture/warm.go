package capture

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	// maxFillTime is the most that the app's start is put off for the sake of its cache, over all files.
	maxFillTime = 50 * time.Millisecond
	// Pages are copied in at the speed of memory, which a few threads use up.
	maxFillWorkers = 8
	// The kernel ignores advice that goes beyond its readahead.
	maxFillBytes = 128 << 10
)

// warming fills a new mount's cache with what [Options.Hot] names. A miss costs
// the app a round trip to this process, and a cold database misses several times in
// each write, which halves its rate just when it has a backlog to clear.
//
// The quick way is to hand the kernel the pages, but that would overwrite whatever
// the app had written to them. So it is done only while a file is first opened,
// and what does not fit in that time is left to the kernel to ask for.
type warming struct {
	// hot returns what is still to be filled, by file. mu guards that.
	hot func() map[volume.Inode][]flusher.Span

	mu        sync.Mutex
	spent     time.Duration
	roomBytes int64
	left      map[uint64][]flusher.Span
}

func newWarming(hot func() []volume.Extent, maxBytes int64) *warming {
	return &warming{roomBytes: cmp.Or(maxBytes, math.MaxInt64), left: map[uint64][]flusher.Span{}, hot: sync.OnceValue(func() map[volume.Inode][]flusher.Span {
		spans := map[volume.Inode][]flusher.Span{}
		if hot == nil {
			return spans
		}
		for _, e := range hot() {
			for at, end := e.First*volume.BlockSize, (e.First+e.Count)*volume.BlockSize; at < end; at += maxFillBytes {
				spans[e.Inode] = append(spans[e.Inode], flusher.Span{Offset: at, Length: min(end-at, maxFillBytes)})
			}
		}
		return spans
	})}
}

// take removes a file's spans, and returns those for which there is room. The caller holds mu.
func (w *warming) take(inode volume.Inode) []flusher.Span {
	spans := w.hot()[inode]
	delete(w.hot(), inode)
	for i, span := range spans {
		w.roomBytes -= span.Length
		if w.roomBytes < 0 {
			return spans[:i]
		}
	}
	return spans
}

// listHot fixes what is to be filled. A standby is still deciding that.
func (fs *fileSystem) listHot() {
	if !fs.standingBy.Load() {
		fs.warming.hot()
	}
}

// warm must come before each answer to an open, so that no handle exists before a file is filled.
// A file that the app has made is never among them, because no inode's number is used
// twice, and Create waits for the list.
func (fs *fileSystem) warm(inode volume.Inode) {
	if fs.standingBy.Load() {
		return
	}
	w := fs.warming
	w.mu.Lock()
	defer w.mu.Unlock()
	spans := w.take(inode)
	if len(spans) == 0 {
		return
	}
	began := time.Now()
	if filled := fs.fill(inode, spans, began.Add(maxFillTime-w.spent)); filled < len(spans) {
		w.left[uint64(inode)] = spans[filled:]
	}
	w.spent += time.Since(began)
	fs.opts.Logger.Debug("warmed a file", "inode", inode, "spans", len(spans), "left", len(w.left[uint64(inode)]), "took", time.Since(began))
}

// fill returns how many of the spans it got to. Failing at one only leaves it cold.
func (fs *fileSystem) fill(inode volume.Inode, spans []flusher.Span, deadline time.Time) int {
	fs.gate.Lock() // a file can be truncated without being opened
	defer fs.gate.Unlock()
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(maxFillWorkers, threads.Most(), len(spans)) {
		workers.Go(func() {
			buf := make([]byte, maxFillBytes)
			for time.Now().Before(deadline) {
				i := int(next.Add(1)) - 1
				if i >= len(spans) {
					return
				}
				if n, err := fs.view.ReadAt(inode, buf[:spans[i].Length], spans[i].Offset); err == nil && n > 0 {
					fs.server.InodeNotifyStoreCache(uint64(inode), spans[i].Offset, buf[:n])
				}
			}
		})
	}
	workers.Wait()
	return int(next.Load())
}

// prefetchTracked hands the flusher what is left of the files that it has open. The caller holds flushMu.
func (m *Mount) prefetchTracked() {
	w := m.fs.warming
	if !w.mu.TryLock() { // the next pass will do
		return
	}
	defer w.mu.Unlock()
	for i := 0; i < len(m.tracked) && len(w.left) > 0; i++ {
		f := m.tracked[i]
		if spans := w.left[f.Node]; spans != nil {
			delete(w.left, f.Node)
			if err := m.link.Prefetch(f, spans); err != nil {
				m.fs.opts.Logger.Debug("warming the cache", "error", err) // the next pass meets whatever is wrong
			}
		}
	}
}
