package statecheck

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Alarm is a [Finding] or a [Doubt] as it commits with the state. So it outlasts the container that had those files.
type Alarm struct {
	// It holds for one release of one incarnation.
	Service id.Service `json:"service"`
	Release id.Release `json:"release"`
	// Node has the container. It is empty once a primary elsewhere has told of the loss.
	Node id.Node `json:"node,omitempty"`
	// Seen says what was seen, and is empty for no alarm.
	Seen string `json:"seen,omitempty"`
}

// LoadAlarm returns the one that a view holds for a release, if any.
func LoadAlarm(view *volume.View, service id.Service, release id.Release) (a Alarm) {
	if err := systemfile.Alarm.Load(view, &a); err != nil || a.Service != service || a.Release != release {
		return Alarm{Service: service, Release: release}
	}
	return a
}

// Store replaces the alarm in a view. It must not run twice at once.
func (a Alarm) Store(head *volume.View) error { return systemfile.Alarm.Store(head, a) }

// Warning is for an alarm whose container has gone.
func (a Alarm) Warning() string {
	if a.Seen == "" {
		return ""
	}
	return fmt.Sprintf("in an earlier run of this release, %s. Those files were not replicated, and have gone with its "+
		"container. If they were data, add their directory to `state`. The next deploy or restart ends this warning", a.Seen)
}
