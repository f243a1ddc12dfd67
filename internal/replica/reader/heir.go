package reader

// A new mount has an empty page cache, and each miss costs the app a round trip to the node. So where it can, a spare
// is an heir: its container waits on the mount of the running reader, which is its elder. When rule 5 ends the elder,
// that is killed, the mount is moved, and the heir's app starts on all that the elder had cached.
//
// The two apps never run at once, and a move undoes whatever an app has changed. So the heir sees the same bytes as it
// would on a new mount. The price is that nothing answers here while it starts. See journal/warm-readers.md.

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// quickStart is how long reads may wait for an heir. An app that takes longer to
// start gets a spare with its own mount, so that the old reader can answer meanwhile.
const quickStart = 250 * time.Millisecond

// sharedMount is a mount that lasts for as long as any container is on it.
type sharedMount struct {
	*capture.Mount
	view *volume.View
	// running is the app that may have files open on it.
	running    atomic.Pointer[app.App]
	containers atomic.Int32
}

// newMount mounts a view for one instance. It closes the view, at once if it fails.
func (r *Reader) newMount(in *instance, dir string, view *volume.View) (_ *sharedMount, err error) {
	m := &sharedMount{view: view}
	m.containers.Store(1)
	m.Mount, err = capture.New(dir, view, app.ForLayers(in.launcher.Spec, capture.Options{
		WriteLog: r.cfg.WriteLog, AlwaysLog: r.cfg.AlwaysLog,
		Follow: true, Locks: in.live, Disposable: in.launcher.Spec.Disposable, UnnamedCompanions: true,
		MaxPrivateBytes: maxPrivateBytes, Reads: r.cfg.Reads, Logger: r.cfg.Logger,
		Processes: func() ([]int, error) { return m.running.Load().Pids() },
	}))
	if err != nil {
		view.Close()
		return nil, err
	}
	return m, nil
}

// leave notes that a container is gone, and removes the mount after the last.
func (m *sharedMount) leave() error {
	if m.containers.Add(-1) > 0 {
		return nil
	}
	defer m.view.Close()
	return errors.Join(m.Close(), os.Remove(m.Dir()))
}

// canHaveHeir reports whether the instance's spare may wait on its mount.
func (in *instance) canHaveHeir() bool { return !in.setUpSawState && in.startedIn < quickStart }

// isHeirOf is false for a nil instance.
func (in *instance) isHeirOf(elder *instance) bool { return in != nil && in.elder == elder }

// passToHeir ends a drained reader that cannot advance, and starts its heir.
func (r *Reader) passToHeir(now time.Time, elder *instance) {
	r.startSpare(now)
	r.schedule.replaced(now, elder.used)
	r.retire(elder)
}

// takeOverMount returns when no process of the elder's is left on the heir's mount.
func (in *instance) takeOverMount() error {
	if err := in.elder.app.Kill(); err != nil {
		return err
	}
	in.mount.running.Store(in.app)
	if err := judge(in.mount.Tamperings()); err != nil { // The heir must not be blamed for the elder's last changes.
		return err
	}
	in.mount.Unsettle()
	return nil
}
