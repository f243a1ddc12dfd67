package member

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/state/capture"
)

const (
	// A member keeps failing once it has had maxSetbacks, unless they came within oneOutage and so may have had one passing cause.
	maxSetbacks = 5
	oneOutage   = 15 * time.Second
	// It has stopped when the next is overdue by far.
	overdueFactor, overdueSlack = 3, 10 * time.Second
	// unfitToStageFor is time enough to replace a copy that has held up a deploy. The image may never be wanted again.
	unfitToStageFor = 10 * time.Minute
	// roomMadeBytes is more than a disk's free space varies by in ordinary use.
	roomMadeBytes = 64 << 20
)

// setbacks tells a member that keeps failing from one that has failed. The former comes back
// each time before its group has lost patience, so it would never be replaced. It is safe for concurrent use.
type setbacks struct {
	mu     sync.Mutex
	latest []time.Duration
	cause  error
}

func (s *setbacks) add(now time.Duration, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Those that come in quick succession count as one, or else they would all seem to be of one outage.
	if n := len(s.latest); n == 0 || now-s.latest[n-1] >= oneOutage/(maxSetbacks-1) {
		s.latest = append(s.latest[max(0, n+1-maxSetbacks):], now)
	}
	s.cause = cause
}

// persistent returns the last cause, if the member keeps failing.
func (s *setbacks) persistent(now time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.latest) < maxSetbacks {
		return nil
	}
	last := s.latest[maxSetbacks-1]
	for i := range maxSetbacks - 1 {
		if now-last > overdueFactor*(s.latest[i+1]-s.latest[i])+overdueSlack {
			return nil
		}
	}
	return s.cause
}

// lack is why something cannot be had, and since when.
type lack struct {
	err   error
	since time.Duration
}

// shortage is when a disk had no room for an image, and how much of it was free then.
type shortage struct {
	at        time.Duration
	freeBytes int64
}

// lasts reports whether it is recent, and no room has been made since. Only another try can tell if that is enough.
func (s *shortage) lasts(n *Node) bool {
	return s != nil && n.Clock()-s.at < unfitToStageFor &&
		n.FreeBytes() < max(s.freeBytes, diskspace.ImageReserveBytes)+roomMadeBytes
}

// notePrepared is [store.Config.OnPrepared].
func (m *Member) notePrepared(err error) { m.noteLack(&m.noImage, err) }

// noteFreeDisk is for a member with few writes, which can live on its overdraft for long, but could not take one as the primary.
func (m *Member) noteFreeDisk(freeBytes int64) {
	if freeBytes < diskspace.FloorBytes {
		m.noteLack(&m.noRoom, diskspace.ErrDiskFull)
	} else {
		m.noteLack(&m.noRoom, nil)
	}
}

func (m *Member) noteLack(of *atomic.Pointer[lack], err error) {
	if err == nil {
		of.Store(nil)
	} else {
		of.Store(&lack{err, cmp.Or(of.Load(), &lack{since: m.node.Clock()}).since})
	}
}

// RetryMount finds out whether a member that could not lead for want of a mount now could. It reports false if not.
func (m *Member) RetryMount() bool {
	v := m.view.Load()
	triesByItself := v.lead != nil && v.awake
	if m.noMount.Load() == nil || v.run == nil || triesByItself {
		return true
	}
	defer m.release(lifecycle.Inspection)
	s := m.hold(lifecycle.Inspection).store
	if s == nil { // A witness needs none.
		m.noMount.Store(nil)
		return true
	}
	view := s.Volume.View()
	defer view.Close()
	mount, err := m.Sandbox.Mount("probe", view, capture.Options{})
	return err == nil && mount.Close() == nil
}

// whyUnfit is [status.Report.Unfit].
func (m *Member) whyUnfit() string {
	now := m.node.Clock()
	if l := m.noImage.Load(); l != nil && now-l.since >= oneOutage {
		return "it cannot run the current release: " + l.err.Error()
	}
	if l := m.noMount.Load(); l != nil && now-l.since >= oneOutage {
		return l.err.Error()
	}
	if l := m.noRoom.Load(); l != nil && now-l.since >= mover.ReplaceCopyAfter {
		return l.err.Error()
	}
	if m.noRoomToStage.Load().lasts(m.node) {
		return "it cannot take a new release: " + image.ErrNoRoom.Error()
	}
	if err := m.setbacks.persistent(now); err != nil {
		return "it keeps failing: " + err.Error()
	}
	return ""
}
