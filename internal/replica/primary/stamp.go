package primary

// Each cut goes into the log with its time, version and release, from which any member can archive it.

import (
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/version"
)

// sealedRelease is the current release of the last version that was sealed. It need not be the Primary's own, since a
// promotion is a write like any other. Its number is zero if the history could not be read.
type sealedRelease struct {
	revision volume.Inode
	number   id.Release
}

func releaseIn(view *volume.View) sealedRelease {
	revision, err := release.Revision(view)
	if err != nil {
		return sealedRelease{}
	}
	history, err := release.Load(view)
	if err != nil {
		return sealedRelease{}
	}
	return sealedRelease{revision, history.Current().Number}
}

// after returns the release of a cut that the head has just sealed.
func (r sealedRelease) after(cut *volume.Cut, head *volume.View) sealedRelease {
	if revision, _ := release.Revision(head); revision == r.revision {
		return r
	}
	view, err := cut.View() // The head may have changed since the seal.
	if err != nil {
		return sealedRelease{}
	}
	defer view.Close()
	return releaseIn(view)
}

// conclude makes an entry the last of its shipment. One without a stamp is dated by the members that apply it.
func (p *Primary) conclude(e entry.Entry, s *shipment) entry.Entry {
	if e.Moment = s.moment; s.release != 0 && p.cfg.Gate.Allows(version.LogStamps) {
		e.Stamp = entry.Stamp{UnixNano: time.Now().UnixNano(), Version: s.version, Release: s.release}
	}
	return e
}
