package leader

import (
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
)

// AppTimes returns how long the app last took to start and to stop under this member's leaders.
func (m *Memory) AppTimes() status.AppTimes {
	return status.AppTimes{Start: time.Duration(m.startTook.Load()), Stop: time.Duration(m.stopTook.Load())}
}

// AppTimes is [Memory.AppTimes].
func (l *Leader) AppTimes() status.AppTimes { return l.cfg.Memory.AppTimes() }

// AwaitsFirstStart reports whether the app is starting, has not failed, and has never been timed here.
func (l *Leader) AwaitsFirstStart() bool {
	p := l.Primary()
	return p != nil && l.AppTimes().Start == 0 && !p.Stats().Healthy && p.Stats().AppFailures == 0
}
