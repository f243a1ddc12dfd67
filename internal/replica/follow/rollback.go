package follow

import (
	"errors"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
)

// RollBack ends a [Follower.Lead], and drops what the primary had not committed. If
// the first parts of a cut had committed, they were never decoded, and the rest may
// yet follow. So they are applied again from the log, up to the last applied entry.
//
// A primary that was removed, or left far behind, has given up those entries with
// its copy. That is no error, and hasCopy asks the group whether it is the case.
func (f *Follower) RollBack(log *wal.Log, applied id.Index, hasCopy func() bool) error {
	if interrupted := f.Reset(); !interrupted {
		return nil
	}
	err := driver.Replay(log, f.mark, applied, f.applyFromLog)
	if errors.Is(err, driver.ErrGap) && !hasCopy() {
		return nil
	}
	return err
}

func (f *Follower) applyFromLog(e driver.Entry) error {
	_, err := f.Apply(e.Term, e.Data, e.Mark)
	return err
}
