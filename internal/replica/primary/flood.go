package primary

// Some writes cannot be refused in time, such as stores into a mapped sparse file. When they have used up the
// overdraft the mount fails, and all that is not sealed is undone. A write that no cut has listed is then refused,
// and can be sent again. One that a cut has listed is in doubt. So while a flood nears the quota, cuts wait
// rather than list any.

import (
	"fmt"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// A flood is growth by floodStepBytes with no cut between, within floodRoomBytes of the quota. Cuts are
	// frequent, and the kernel keeps back less than floodRoomBytes, so one is seen before the quota is reached.
	floodStepBytes, floodRoomBytes = 4 << 20, 128 << 20
	// floodPause is for how long a flood may make no such step, and still count as going on.
	floodPause = 500 * time.Millisecond
	// startBytes of the overdraft is enough for most apps to start.
	startBytes = 8 << 20
)

var errLastRoom = fmt.Errorf("a write has taken the room that the app needs to start: %w", syscall.ENOSPC)

// floodWatch belongs to the goroutine that takes cuts.
type floodWatch struct {
	head *volume.View
	// cutBytes is the size of the state at the last cut, and stepBytes at that or at the last step since.
	cutBytes, stepBytes int64
	// steppedInCut is set if the last cut found a step, which stepped has yet to report.
	steppedInCut bool
}

func newFloodWatch(head *volume.View) *floodWatch {
	used, _, _ := head.Usage()
	return &floodWatch{head: head, cutBytes: used, stepBytes: used}
}

// stepped reports whether a flood has made another step.
func (w *floodWatch) stepped() bool {
	used, quota, _ := w.head.Usage()
	grown := w.steppedInCut || used-w.stepBytes >= floodStepBytes
	w.steppedInCut = false
	if grown {
		w.stepBytes = used
	}
	return grown && quota > 0 && quota-used < floodRoomBytes
}

// growth returns how much of what has been written since the last cut has added to the state, for the sake of pacing.
// Near the quota it returns zero, since a flood must not be cut into steps too small to be seen.
func (w *floodWatch) growth(writtenBytes int64) int64 {
	used, quota, _ := w.head.Usage()
	if quota > 0 && quota-used < 2*floodRoomBytes {
		return 0
	}
	return max(min(used-w.cutBytes, writtenBytes), 0)
}

// beforeSeal returns an error if the cut must be undone. A flood that is still running will fail the mount in a moment.
// If the last of the overdraft were committed first, the app could never start again, and so no DELETE could run.
func (w *floodWatch) beforeSeal(writeIsRunning bool) error {
	used, quota, _ := w.head.Usage()
	takesLastRoom := quota > 0 && used > quota+capture.UsualOverdraftBytes-startBytes
	if writeIsRunning && takesLastRoom && used-w.cutBytes > startBytes {
		return errLastRoom
	}
	w.steppedInCut, w.cutBytes, w.stepBytes = used-w.stepBytes >= floodStepBytes, used, used
	return nil
}
