package capture

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/writelog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// With [Options.WriteLog], the view takes the bytes and times of a logged file from the kernel's log of write calls,
// and no pass visits that file. Three rules keep the promise of the package comment.
//
//  1. A file becomes logged only as a cut is sealed. The pass has then shown that the view had all of the file at the
//     instant t, and the log that no call on it was running. The view is given each later call as it ends.
//  2. Anything else sends the file back to passes: an opaque call, a mapping, a request that changes it, a writeback
//     that differs from the view, a full state, or a log that may lack a call. That is safe at any moment. The kernel
//     still has as dirty each page that it has not written back, and the view takes every page that differs.
//  3. A pass takes for t a moment at which the log had a position with no call running on a logged file. It gives the
//     view the log up to there before it lists the other files, and the cut seals only if nobody has read further.

const (
	// A pass waits for the calls on logged files to end. It spins at first, since most take two microseconds.
	callSpin, callPoll, callPatience = 50 * time.Microsecond, 50 * time.Microsecond, 2 * time.Millisecond
	// maxRunBytes bounds the consecutive writes that the view is given as one.
	maxRunBytes = 128 << 10
	// While a cut is under way, this much of the log may wait, because to read on makes the cut begin another pass.
	cutBacklogBytes = 2 << 20
)

// writeLog is a mount's use of its log. The zero value has no log, and sends every file by passes.
// Whoever calls a method that can read the log must hold the gate.
type writeLog struct {
	fs *fileSystem
	// on spares a mount without a log the lock.
	on atomic.Bool

	mu    sync.Mutex
	log   *writelog.Log // nil once it has ended
	files map[volume.Inode]*loggedFile
	// running counts the calls that have begun on logged files and not ended.
	running int
	// run is consecutive writes that the view has yet to be given, with the size and times of the last.
	run writelog.Event
	// ours is a buffer for the view's bytes.
	ours []byte

	calls, fallbacks, differences atomic.Uint64
}

// loggedFile is what the log has shown of a file.
type loggedFile struct {
	logged  bool
	running int
	// from and to bound what its last call writes.
	from, to int64
	// mapped lasts while the file is open for writing. plain says that its last call could be logged.
	mapped, plain bool
	dispute       *dispute
}

// open begins the log. A mount that cannot have one goes by passes.
func (l *writeLog) open(fs *fileSystem, dir string) {
	var root unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &root) // asks the server nothing
	if err == nil {
		l.log, err = fs.opts.WriteLog.Watch(root.Dev_major, root.Dev_minor)
	}
	if err != nil {
		fs.opts.Logger.Warn("the write log cannot be opened, so cuts flush every file", "error", err)
		return
	}
	l.fs, l.files = fs, map[volume.Inode]*loggedFile{}
	l.on.Store(true)
	go l.log.OnBursts(l.readBurst)
}

// with calls use under the lock, unless the log has ended.
func (l *writeLog) with(use func()) {
	if l.on.Load() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.log != nil {
			use()
		}
	}
}

func (l *writeLog) close() {
	l.with(func() {
		l.fs.opts.Logger.Info("the write log is closed", "calls", l.calls.Load(), "fallbacks", l.fallbacks.Load())
		l.end()
	})
}

// end sends every file back to passes, for good.
func (l *writeLog) end() {
	l.sendAllBack()
	log := l.log
	l.log, l.files = nil, nil
	l.on.Store(false)
	go func() { _ = log.Close() }() // The kernel takes milliseconds over it, and the process's end does the same.
}

func (l *writeLog) readBurst() {
	l.fs.gate.RLock()
	defer l.fs.gate.RUnlock()
	l.with(func() {
		if !l.fs.cutting.Load() || l.log.End()-l.log.Position() > cutBacklogBytes {
			l.catchUp()
		}
	})
}

// catchUp reads all that the log has by now.
func (l *writeLog) catchUp() {
	if l.fs.full.Load() || l.fs.err() != nil { // Each write of a full state is counted until a pass has flushed it.
		l.sendAllBack()
	}
	for end := l.log.End(); l.log.Position() < end; {
		l.next()
	}
	l.applyRun()
}

// settle fixes the instant of a pass, and returns the log's position at it.
func (l *writeLog) settle() (position writelog.Position) {
	if !l.on.Load() {
		return 0
	}
	l.fs.gate.RLock()
	defer l.fs.gate.RUnlock()
	l.with(func() {
		l.catchUp()
		l.awaitCalls()
		if err := l.log.Err(); err != nil {
			l.fs.opts.Logger.Warn("the write log may lack a call, so cuts flush every file from now on", "error", err)
			l.end()
			return
		}
		position = l.log.Position()
	})
	return position
}

// awaitCalls reads on until no call is running on a logged file. A call may be waiting for the mount, so the wait
// is short.
func (l *writeLog) awaitCalls() {
	for began := time.Now(); l.running > 0; {
		switch waited := time.Since(began); {
		case waited > callPatience:
			for _, f := range l.files {
				if f.running > 0 {
					l.sendBack(f)
				}
			}
		case l.next():
		case waited < callSpin:
			runtime.Gosched()
		default:
			time.Sleep(callPoll)
		}
	}
	l.applyRun()
}

// next takes one event, if there is one.
func (l *writeLog) next() bool {
	e, ok := l.log.Next()
	if e.Kind == writelog.Nothing {
		return ok
	}
	f := l.files[volume.Inode(e.Inode)]
	if f == nil {
		f = new(loggedFile)
		l.files[volume.Inode(e.Inode)] = f
	}
	f.dispute = nil
	switch e.Kind {
	case writelog.BegunMapping:
		f.mapped = true
		l.sendBack(f)
		l.count(f, +1)
	case writelog.Begun:
		f.from, f.to = e.Offset, e.Offset+e.Length
		l.count(f, +1)
	case writelog.Wrote:
		l.count(f, -1)
		if f.plain = true; f.logged {
			l.addToRun(e)
		}
	default:
		l.count(f, -min(f.running, 1)) // An end that had no beginning also ends the log, at the next pass.
		f.plain = false
		l.sendBack(f)
	}
	return true
}

func (l *writeLog) count(f *loggedFile, calls int) {
	if f.running += calls; f.logged {
		l.running += calls
	}
}

func (l *writeLog) addToRun(e writelog.Event) {
	run, end := &l.run, e.Offset+int64(len(e.Data))
	continues := len(run.Data) > 0 && e.Inode == run.Inode && e.Offset == run.Offset+int64(len(run.Data))
	if !continues || len(run.Data) > maxRunBytes || e.Size != max(run.Size, end) {
		l.applyRun()
		run.Inode, run.Offset = e.Inode, e.Offset
	}
	run.Data, run.Size, run.Mtime, run.Ctime = append(run.Data, e.Data...), e.Size, e.Mtime, e.Ctime
	l.calls.Add(1)
}

// applyRun leaves a write that the view refuses to the kernel's writeback, which then meets the same error.
func (l *writeLog) applyRun() {
	fs, run, inode := l.fs, l.run, volume.Inode(l.run.Inode)
	l.run.Data = run.Data[:0]
	f := l.files[inode]
	if len(run.Data) == 0 || !f.logged {
		return
	}
	attr, err := fs.view.GetAttr(inode)
	if err != nil || max(attr.Size, run.Offset+int64(len(run.Data))) != run.Size {
		l.sendBack(f)
		return
	}
	fs.countChange(inode)
	n, err := fs.view.WriteAt(inode, run.Data, run.Offset, 0)
	if err == nil {
		times := volume.Update{Fields: volume.SetMtime | volume.SetCtime, Mtime: run.Mtime, Ctime: run.Ctime}
		_, err = fs.view.SetAttr(inode, times)
	}
	if !fs.status(err).Ok() {
		l.sendBack(f)
	}
	fs.watchRoom(inode, uint64(n), fs.bytesWritten.Add(uint64(n)))
	if !fs.cutting.Load() {
		fs.activity.raise()
	}
}

// sendBack has the next pass visit a file.
func (l *writeLog) sendBack(f *loggedFile) {
	if f.logged {
		f.logged, l.running = false, l.running-f.running
		l.fallbacks.Add(1)
		l.fs.nodes.relist()
	}
}

func (l *writeLog) sendAllBack() {
	for _, f := range l.files {
		l.sendBack(f)
	}
}

// leave must come before anything but the log changes a file in the view, and under the same hold of the gate.
func (l *writeLog) leave(inode volume.Inode, isWriteback bool) {
	l.with(func() {
		if f := l.files[inode]; f != nil {
			if !isWriteback {
				f.dispute = nil
			}
			l.sendBack(f)
		}
	})
}

func (l *writeLog) isLogged(inode volume.Inode) (logged bool) {
	l.with(func() { logged = l.files[inode] != nil && l.files[inode].logged })
	return logged
}

// hasBytes reports whether a writeback would change nothing in a logged file. If not, the view must take it.
func (l *writeLog) hasBytes(inode volume.Inode, data []byte, offset int64) bool {
	return l.judge(inode, func(f *loggedFile, d *dispute) bool {
		if f.running > 0 && f.from < offset+int64(len(data)) && offset < f.to {
			return false // The pages would be clean, and no writeback could correct what the log is about to say.
		}
		l.ours = slices.Grow(l.ours[:0], len(data))[:len(data)]
		n, err := l.fs.view.ReadAt(inode, l.ours, offset)
		if err == nil && bytes.Equal(l.ours[:n], data) {
			return true
		}
		d.noteBytes(offset, bytes.Clone(l.ours[:n]), len(data))
		return false
	})
}

// hasTimes reports whether the log has given a file the times of a writeback or later ones, or is about to.
// If that is wrong, the first pass to visit the file again compares its times with the kernel's.
func (l *writeLog) hasTimes(inode volume.Inode, update volume.Update) bool {
	return l.judge(inode, func(f *loggedFile, _ *dispute) bool {
		attr, err := l.fs.view.GetAttr(inode)
		same := attr.Mtime == update.Mtime && attr.Ctime == update.Ctime
		covered := same || update.Ctime < attr.Ctime || f.running > 0
		return covered && err == nil
	})
}

// judge reads the log, and then sends a file back to passes unless it has what a writeback brings.
func (l *writeLog) judge(inode volume.Inode, has func(*loggedFile, *dispute) bool) (needless bool) {
	if !l.on.Load() {
		return false
	}
	l.fs.gate.RLock()
	defer l.fs.gate.RUnlock()
	l.with(func() {
		f := l.files[inode]
		if f == nil || !f.logged && f.dispute == nil {
			return
		}
		if l.catchUp(); f.dispute != nil {
			has(f, f.dispute)
		} else if d := new(dispute); f.logged {
			if needless = has(f, d); !needless {
				attr, _ := l.fs.view.GetAttr(inode) // A file that is gone is never judged.
				d.mtime, f.dispute = attr.Mtime, d  // The end of any call that is running drops it.
				l.sendBack(f)
			}
		}
	})
	return needless
}

// isAt reports whether the view still has the log as it was at a pass's instant.
// With paused, the app must also have begun no call since. The caller holds the gate exclusively.
func (l *writeLog) isAt(position writelog.Position, paused bool) bool {
	at := !l.on.Load()
	l.with(func() { at = l.log.Position() == position && (!paused || l.log.End() == position) })
	return at
}

var errLogDiffers = errors.New("the write log differs from the kernel's cache")

// adopt ends a pass that was empty, and makes logged the files that can be. The caller holds the gate exclusively.
func (l *writeLog) adopt(unflushed map[volume.Inode]bool) (err error) {
	l.with(func() {
		for inode, f := range l.files {
			n, _ := l.fs.nodes.get(inode)
			flushed := !unflushed[inode] && !n.orphan && f.running == 0
			if lost := f.dispute.lost(l.fs.view, inode); flushed && lost != "" {
				err = fmt.Errorf("%w in %s of %s", errLogDiffers, lost, l.fs.describe(inode))
			}
			f.dispute = nil
			canLog := f.plain && !f.mapped && !l.fs.full.Load()
			switch writable := l.fs.nodes.isWritable(inode); {
			case !writable && f.running == 0:
				delete(l.files, inode)
				if f.logged {
					l.fs.nodes.relist() // It may have been opened again by now.
				}
			case canLog && flushed && !f.logged:
				f.logged = true
				l.fs.nodes.relist()
			}
		}
		if err != nil {
			l.differences.Add(1)
			l.fs.opts.Logger.Error("earlier cuts may have had wrong bytes; cuts flush every file from now on", "error", err)
			l.end()
		}
	})
	if err == nil || !l.fs.opts.CompareWriteLog {
		return nil
	}
	l.fs.fail(err)
	return err
}
