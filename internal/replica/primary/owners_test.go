package primary

import (
	"testing"
	"time"
)

func TestSnapshotsStandInOnlyUnderALockThatIsKeptForLife(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		r.locked.Store(true)
		r.failOver()
		<-time.After(2 * slowStart)
		r.changeUnasked("kept")
		r.expectShown(toSnapshots)

		r.locked.Store(false)
		r.changeUnasked("whole")
		<-time.After(2 * slowStart)
		r.locked.Store(true)
		r.changeUnasked("half")
		<-time.After(time.Minute)
		r.expectShown(toNone)

		r.locked.Store(false)
		r.changeUnasked("the rest")
		<-time.After(2 * slowStart)
		r.expectShown(toAll)
	})
}
