package leader

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/version"
)

// alarmPoll is how often a primary looks whether it has an alarm to commit.
const alarmPoll = time.Second

// Alarm returns the committed one of the current release.
func (l *Leader) Alarm() statecheck.Alarm { return l.alarmOf(l.cfg.Store.Releases().Current.Number) }

func (l *Leader) alarmOf(release id.Release) statecheck.Alarm {
	view := l.cfg.Store.Volume.View()
	defer view.Close()
	return statecheck.LoadAlarm(view, l.cfg.Sandbox.Service, release)
}

// reportAlarm records an event of the watcher's.
func (l *Leader) reportAlarm(kind, message string) {
	l.cfg.Sandbox.Record(kind, message)
	notify.Wake(l.alarmed)
}

// keepAlarm commits what a primary's app is seen to write outside `state`, until that primary ends.
func (l *Leader) keepAlarm(p *primary.Primary, watcher *statecheck.Watcher) {
	committed := l.alarmOf(p.Release())
	inherited := committed
	if inherited.Node != "" && inherited.Node != l.cfg.Self {
		l.cfg.Sandbox.Record(statecheck.EventLost, inherited.Warning())
		inherited.Node = ""
	}
	for ticks := time.Tick(alarmPoll); ; {
		select {
		case <-p.Done():
			return
		case <-ticks:
		case <-l.alarmed:
		}
		alarm := inherited
		if seen := watcher.Seen(DoubtAge); seen != "" {
			alarm.Node, alarm.Seen = l.cfg.Self, seen
		}
		if alarm != committed && l.cfg.Gate.Allows(version.KeptAlarms) && p.Amend(l.ctx, alarm.Store) == nil {
			if committed = alarm; alarm == inherited {
				l.alarmedBy.CompareAndSwap(watcher, nil)
			} else {
				l.alarmedBy.Store(watcher)
			}
		}
	}
}

// hasOutdatedAlarm reports whether the app has removed the files of an alarm that has yet to be withdrawn.
func (l *Leader) hasOutdatedAlarm() bool {
	watcher := l.alarmedBy.Load()
	return watcher != nil && watcher == l.watcher.Load() && watcher.Seen(DoubtAge) == ""
}

// withdrawOutdatedAlarm is for an app that is about to be stopped, or the next primary would call its removed
// files lost. It soon gives up, since the quorum may have gone.
func (l *Leader) withdrawOutdatedAlarm() {
	watcher := l.watcher.Load()
	if l.alarmedBy.Load() != watcher || watcher.Seen(0) != "" {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, alarmPoll)
	defer cancel()
	for notify.Wake(l.alarmed); l.hasOutdatedAlarm() && notify.Sleep(ctx, lastCutPoll); {
	}
}
