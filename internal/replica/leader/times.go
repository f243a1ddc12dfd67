package leader

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// AppTimes returns how long the app last took to start and to stop under this member's leaders.
func (m *Memory) AppTimes() status.AppTimes {
	return status.AppTimes{Start: time.Duration(m.startTook.Load()), Stop: time.Duration(m.stopTook.Load())}
}

// AppTimes is [Memory.AppTimes].
func (l *Leader) AppTimes() status.AppTimes { return l.cfg.Memory.AppTimes() }

// leastSlowStart is the shortest start that could outlast a gateway's patience, together with a failover.
const leastSlowStart = 10 * time.Second

// slowestStart returns the longest that the app has taken to start at any member, or zero if it is quick.
func slowestStart(head *volume.View) (took time.Duration) {
	_ = systemfile.SlowStart.Load(head, &took) // Most services have no such file.
	return took
}

// noteSlowStart keeps that in the volume, where the next primary finds it.
func (l *Leader) noteSlowStart(head *volume.View, took time.Duration) {
	if took < leastSlowStart || took <= slowestStart(head) {
		return
	}
	err := systemfile.SlowStart.Store(head, took)
	if err != nil {
		l.cfg.Sandbox.Logger.Info("requests may not wait for all of the app's next start", "error", err)
	}
}

// AwaitsFirstStart reports whether the app is starting, has not failed, and has never been timed here.
func (l *Leader) AwaitsFirstStart() bool {
	p := l.Primary()
	return p != nil && l.AppTimes().Start == 0 && !p.Stats().Healthy && p.Stats().AppFailures == 0
}

// StartsEarly reports whether the app is so slow to start that its next run, with that spec, begins beforehand.
// An instance must also be busy. A burst makes every start slow, and second containers would then double it.
func (l *Leader) StartsEarly(declared spec.Spec, busy bool) bool {
	if id.IsInstance(l.cfg.Sandbox.Service.Name) && !busy {
		return false
	}
	slow := l.AppTimes().Start >= standby.SlowStart
	return slow && standby.CanStartEarly(declared)
}

// cpuWindow is the least time over which an app's use of the processors is averaged.
const cpuWindow = 5 * time.Second

// cpuMeter has what an app had used when it was last looked at, and at what rate until then.
type cpuMeter struct {
	app *app.App

	mu   sync.Mutex
	at   time.Time
	used time.Duration
	rate float64
}

// AppCPUs returns how many processors the app has lately kept busy.
func (l *Leader) AppCPUs() float64 {
	m := l.cpu.Load()
	if m == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if elapsed := time.Since(m.at); elapsed >= cpuWindow {
		used := m.app.Usage().CPU
		m.at, m.used, m.rate = time.Now(), used, max(used-m.used, 0).Seconds()/elapsed.Seconds()
	}
	return m.rate
}
