package leader

// What an app saves as it stops may be the only copy of its memory. A primary can end before that has committed, or
// after a call has committed a start's removal of it. Neither can be put back unasked, since the service may have gone
// on, so the leader keeps those files on its disk and says so. See journal/uncut-starts.md.

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/lostfiles"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A member keeps only the latest of each.
const uncommittedSaveName, beforeStartName = "uncommitted-save.tar", "before-start.tar"

// pinBeforeStart precedes each launch. A pin lasts until the app is healthy, however many starts that takes.
// There is none of a version that lacks the last writes of a run that has crashed, which saved nothing in any case.
func (l *Leader) pinBeforeStart(running spec.Spec, head *volume.View) {
	mayLoseSave := running.MayCall() && running.Grace() > 0 && !l.cfg.Sandbox.Creating()
	if mayLoseSave && l.beforeStart.Load() == nil && head.Version() == l.cfg.Store.Version() {
		l.beforeStart.Store(l.cfg.Store.Volume.View())
	}
}

func (l *Leader) unpinBeforeStart() {
	if view := l.beforeStart.Swap(nil); view != nil {
		view.Close()
	}
}

// keepSaves follows a primary's end, while its mount is still open.
func (l *Leader) keepSaves(p *primary.Primary) {
	defer l.unpinBeforeStart()
	freeBytes := l.cfg.Space.FreeBytes
	if before := l.beforeStart.Load(); before != nil && before.Version() != l.cfg.Store.Version() {
		l.keep(before, beforeStartName, diskspace.ForSpareFiles(freeBytes(), l.cfg.Store.Stats().StateBytes),
			"part of the app's start has committed, and it never became healthy, "+
				"so it may have lost a save that it had loaded",
			"The files that it changed or removed, as they were before,")
	}
	if p.HasUncommittedSave() {
		_, _ = l.mount.ChangesSoFar() // If the kernel's cache cannot be flushed, the rest is still worth keeping.
		l.keep(l.head, uncommittedSaveName, diskspace.Room(diskspace.Write, freeBytes(), 0),
			"the primary has ended before it knew that what the app saved as it stopped had committed", "Those files")
	}
}

// keep stores the files of a view that the committed state lacks.
func (l *Leader) keep(view *volume.View, name string, roomBytes int64, why, which string) {
	committed := l.cfg.Store.Volume.View()
	defer committed.Close()
	path := filepath.Join(l.cfg.Files.Dir, name)
	files, err := lostfiles.Keep(l.cfg.Files.Disk, path, view, committed, roomBytes)
	switch {
	case err != nil:
		l.cfg.Sandbox.Record("save-in-doubt", fmt.Sprintf("%s. %s could not be kept: %v", why, which, err))
	case files > 0:
		l.cfg.Sandbox.Record("save-in-doubt", fmt.Sprintf("%s. %s are in %s at %s, for as long as that node is a "+
			"member. If the app lacks them, stop the service and copy them back", why, which, path, l.cfg.Self))
	}
}

// watchImage has an app that may save something stop in order when its image is repaired, where others are killed.
func (l *Leader) watchImage(started primary.App, running spec.Spec) {
	const retryDelay = time.Second
	container, isReal := started.(interface{ OutliveImage() <-chan struct{} })
	if !isReal || running.Grace() == 0 {
		return
	}
	repaired := container.OutliveImage()
	go func() { // It ends with the app.
		select {
		case <-started.Done():
		case <-repaired:
		}
		for !notify.Closed(started.Done()) && notify.Sleep(l.ctx, retryDelay) {
			if err := l.inTurn(l.ctx, lifecycle.Pause, func() error { return l.restartApp(started) }); err != nil {
				l.cfg.Sandbox.Logger.Info("restarting the app on its repaired image", "error", err)
			}
		}
	}()
}

// restartApp leaves an app alone until it is healthy, since it could not save before.
func (l *Leader) restartApp(running primary.App) error {
	p := l.Primary()
	if p == nil || !p.Stats().Healthy || notify.Closed(running.Done()) || l.cfg.Shutdown.Begun() {
		return nil
	}
	l.cfg.Sandbox.Record("image-damaged", "the app's image has been repaired, so the app is stopped and started again")
	resume, err := l.stopApp(l.cfg.Shutdown.begun)
	resume()
	return err
}
