package capture

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/writelog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A log takes 16 MiB, and while any is open every page fault on a file runs a short program. So a mount opens
// its log when it becomes busy, and closes it when it is idle again, or for a while if it is of no use.
//
// A log that was opened beneath a running app, or that has lost a record, may lack the beginning of a call that is
// still running. That call has its file locked, so it has ended by the time that the log has the whole of a later one,
// and no file becomes logged before that.

const (
	// A mount is busy once it has had busyCuts in busyTime, and idle once it has had fewer in auditGap.
	// A primary that is saturated takes few cuts, and large ones.
	busyCuts, busyTime = 24, 3 * time.Second
	// auditGap is longer than the kernel usually leaves a page dirty.
	auditGap = 40 * time.Second
	// A log that has lost a record rests before it is trusted again, and twice as long if it soon loses another.
	minLogRest, maxLogRest = time.Second, 10 * time.Minute
)

// busyness counts a mount's recent cuts. A Mount's flushMu guards it.
type busyness struct {
	// since is in the future while the mount is not to open a log.
	since time.Time
	cuts  int
}

// prepareLog begins a cut. The caller holds flushMu.
func (m *Mount) prepareLog() {
	l, now := &m.fs.log, time.Now()
	if m.fs.opts.WriteLog == nil {
		return
	}
	m.busy.cuts++
	if now.Sub(m.busy.since) > busyTime {
		m.busy = busyness{since: now}
	}
	if m.busy.cuts == busyCuts && l.kept.CompareAndSwap(false, true) {
		go func() { // The kernel takes milliseconds over it.
			if l.open(m.dir) {
				m.keepLog()
			}
		}()
	}
	l.with(func() {
		if !l.trusted && now.After(l.restsUntil) {
			l.trust()
		}
	})
}

// keepLog audits an open log until the mount is idle or closed, and then closes it.
func (m *Mount) keepLog() {
	l, tick := &m.fs.log, time.Tick(auditGap)
	for {
		cuts, calls := m.cuts.Load(), l.calls.Load()
		select {
		case <-m.closing:
			l.close()
			return
		case <-tick:
		}
		l.audit(auditGap)
		if m.closeUnusedLog(m.cuts.Load()-cuts, l.calls.Load()-calls) {
			return
		}
	}
}

// closeUnusedLog takes the cuts and the logged calls of the last auditGap, and reports whether the log is closed.
func (m *Mount) closeUnusedLog(cuts, calls uint64) bool {
	if m.fs.opts.AlwaysLog || min(cuts, calls) >= busyCuts {
		return !m.fs.log.on.Load()
	}
	if cuts >= busyCuts { // The app maps its files, or opens them anew for each write.
		m.flushMu.Lock()
		m.busy = busyness{since: time.Now().Add(maxLogRest), cuts: busyCuts}
		m.flushMu.Unlock()
	}
	return m.fs.log.closeIfAudited()
}

// open begins the log, and reports whether it could. A mount that cannot have one goes by passes.
func (l *writeLog) open(dir string) bool {
	programs := l.fs.opts.WriteLog()
	if programs == nil {
		return false
	}
	var root unix.Statx_t
	var log *writelog.Log
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &root) // asks the server nothing
	if l.fs.err() != nil {
		return false // The directory may be another mount's by now.
	} else if err == nil {
		log, err = programs.Watch(root.Dev_major, root.Dev_minor)
	}
	if err != nil {
		l.fs.opts.Logger.Warn("the write log cannot be opened, so cuts flush every file", "error", err)
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.log, l.files, l.trusted = log, map[volume.Inode]*loggedFile{}, true
	l.on.Store(true)
	l.fs.nodes.relist()
	go log.OnBursts(l.readBurst)
	return true
}

// distrust sends every file back to passes, until the log has rested.
func (l *writeLog) distrust(why error) {
	l.sendAllBack()
	for _, f := range l.files {
		f.dispute = nil // The missing call may be what differed.
	}
	l.rest = min(max(2*l.rest, minLogRest), maxLogRest)
	if time.Since(l.restsUntil) > maxLogRest {
		l.rest = minLogRest
	}
	l.trusted, l.restsUntil = false, time.Now().Add(l.rest)
	l.fs.opts.Logger.Info("the write log may lack a call, so cuts flush every file", "for", l.rest, "error", why)
}

// trust forgets all that the log has said.
func (l *writeLog) trust() {
	l.log.Restart()
	for _, f := range l.files {
		f.running, f.plain, f.dispute = 0, false, nil
	}
	l.trusted = true
}

// closeIfAudited closes the log unless the kernel has yet to confirm some of its writes. It can be opened again.
func (l *writeLog) closeIfAudited() (closed bool) {
	l.fs.gate.RLock()
	defer l.fs.gate.RUnlock()
	l.with(func() {
		for _, f := range l.files {
			if len(f.unconfirmed) > 0 {
				return
			}
		}
		l.end()
		l.kept.Store(false)
	})
	return !l.on.Load()
}

func (l *writeLog) close() { l.with(l.end) }

// end sends every file back to passes, and closes the log.
func (l *writeLog) end() {
	l.fs.opts.Logger.Info("the write log is closed", "calls", l.calls.Load(), "fallbacks", l.fallbacks.Load())
	l.fs.changes.Add(1) // A pass that is under way has left files out.
	l.fs.nodes.relist()
	log := l.log
	l.log, l.files, l.running = nil, nil, 0
	l.on.Store(false)
	l.touches.forgetAll()
	go func() { _ = log.Close() }() // The kernel takes milliseconds over it, and the process's end does the same.
}
