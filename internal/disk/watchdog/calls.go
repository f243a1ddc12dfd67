package watchdog

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/disk"
)

// The ticks after which a call counts as hung. They are more than the probe's, since a call may wait for another on the same file.
const (
	briefTicks = 2 * ticksUntilHung
	// A sync gets one more timeout for each syncBytesPerTimeout that it may have to write.
	syncTicks, syncBytesPerTimeout = 3 * ticksUntilHung, 8 << 20
	// Giving space back takes time in proportion to what the file has had.
	longTicks = 30 * ticksUntilHung
)

// Calls knows how long the calls to a disk have been running, so that a hang is noticed though it is
// of one file or only of reads. It reads no clock. The zero value is ready, and it is safe for concurrent use.
type Calls struct {
	// brief counts the brief calls that began since the last tick. They are many, and take no lock.
	brief atomic.Pointer[batch]
	// writtenBytes adds up all writes, and syncs counts those that have ended and had something to write.
	writtenBytes, syncs atomic.Int64

	mu      sync.Mutex
	batches []*batch
}

// batch is calls that must end by the same tick.
type batch struct {
	running   atomic.Int64
	ticksLeft int
	// shared is set if a call may yet join it.
	shared bool
}

func (b *batch) end() { b.running.Add(-1) }

func (c *Calls) begin(ticks int) *batch {
	b := &batch{ticksLeft: ticks}
	b.running.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.batches) == cap(c.batches) { // Nobody may be ticking.
		c.dropEnded()
	}
	c.batches = append(c.batches, b)
	return b
}

func (c *Calls) beginBrief() *batch {
	b := c.brief.Load()
	if b == nil {
		return c.begin(briefTicks)
	}
	b.running.Add(1)
	return b
}

func (c *Calls) dropEnded() {
	c.batches = slices.DeleteFunc(c.batches, func(b *batch) bool { return b.running.Load() == 0 && (!b.shared || b.ticksLeft < 0) })
}

// tick reports whether any call is overdue.
func (c *Calls) tick() (overdue bool) {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropEnded()
	for _, b := range c.batches {
		b.ticksLeft--
		overdue = overdue || b.ticksLeft < 0 && b.running.Load() > 0
	}
	next := &batch{ticksLeft: briefTicks, shared: true}
	c.batches = append(c.batches, next)
	c.brief.Store(next)
	return overdue
}

// oldestTicks returns how many ticks the oldest brief call that is running has seen.
func (c *Calls) oldestTicks() (ticks int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range c.batches {
		if b.running.Load() > 0 {
			ticks = max(ticks, briefTicks-b.ticksLeft)
		}
	}
	return ticks
}

// Begin counts a brief call that goes through no [disk.FS], until end is called. c may be nil.
func (c *Calls) Begin() (end func()) {
	if c == nil {
		return func() {}
	}
	return c.beginBrief().end
}

// Reader returns a reader of a file, with its reads counted. c may be nil.
func (c *Calls) Reader(file io.Reader) io.Reader { return watchedReader{file, c} }

type watchedReader struct {
	file  io.Reader
	calls *Calls
}

func (r watchedReader) Read(p []byte) (int, error) {
	defer r.calls.Begin()()
	return r.file.Read(p)
}

// Watch returns fs, with its calls counted. Only RemoveAll is left out, which may have any amount to do.
func (c *Calls) Watch(fs disk.FS) disk.FS { return watchedFS{fs, c} }

type watchedFS struct {
	disk.FS
	calls *Calls
}

func (w watchedFS) file(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: f, calls: w.calls}, nil
}

func (w watchedFS) Open(path string) (disk.File, error) {
	defer w.calls.beginBrief().end()
	return w.file(w.FS.Open(path))
}

func (w watchedFS) Create(path string) (disk.File, error) {
	defer w.calls.beginBrief().end()
	return w.file(w.FS.Create(path))
}

func (w watchedFS) List(dir string) ([]string, error) {
	defer w.calls.beginBrief().end()
	return w.FS.List(dir)
}

func (w watchedFS) MkdirAll(path string) error {
	defer w.calls.begin(longTicks).end()
	return w.FS.MkdirAll(path)
}

func (w watchedFS) SyncDir(dir string) error {
	defer w.calls.begin(longTicks).end()
	return w.FS.SyncDir(dir)
}

func (w watchedFS) Rename(from, to string) error {
	defer w.calls.begin(longTicks).end()
	return w.FS.Rename(from, to)
}

func (w watchedFS) Remove(path string) error {
	defer w.calls.begin(longTicks).end()
	return w.FS.Remove(path)
}

type watchedFile struct {
	disk.File
	calls *Calls
	// writtenBytes only grows, and syncedBytes is what it was as the last sync to have ended began.
	writtenBytes, syncedBytes atomic.Int64
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.calls.beginBrief().end()
	return f.File.ReadAt(p, offset)
}

func (f *watchedFile) ReadOnceAt(p []byte, offset int64) (int, error) {
	defer f.calls.beginBrief().end()
	return f.File.ReadOnceAt(p, offset)
}

func (f *watchedFile) ReadDiskAt(p []byte, offset int64) (int, error) {
	defer f.calls.begin(f.flushTicks()).end() // It waits for what is being written there.
	return f.File.ReadDiskAt(p, offset)
}

func (f *watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.calls.beginBrief().end()
	f.writtenBytes.Add(int64(len(p)))
	f.calls.writtenBytes.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f *watchedFile) flushTicks() int {
	synced := f.syncedBytes.Load()
	return syncTicks + ticksUntilHung*int((f.writtenBytes.Load()-synced)/syncBytesPerTimeout)
}

func (f *watchedFile) Sync() error {
	if f.writtenBytes.Load() > f.syncedBytes.Load() {
		defer f.calls.syncs.Add(1)
	}
	defer f.syncedBytes.Store(f.writtenBytes.Load())
	defer f.calls.begin(f.flushTicks()).end()
	return f.File.Sync()
}

func (f *watchedFile) Truncate(size int64) error {
	defer f.calls.begin(longTicks).end()
	return f.File.Truncate(size)
}

func (f *watchedFile) Allocate(offset, length int64) error {
	defer f.calls.begin(longTicks).end()
	return f.File.Allocate(offset, length)
}

func (f *watchedFile) Punch(offset, length int64) error {
	defer f.calls.begin(longTicks).end()
	return f.File.Punch(offset, length)
}
