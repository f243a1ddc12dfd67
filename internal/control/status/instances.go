package status

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
)

// maxExamples bounds the keys that a [Tally] names.
const maxExamples = 10

// Instances says how the instances of a service stand.
type Instances struct {
	// Uncounted says that the directory did not answer, so that Count and Current mean nothing.
	Uncounted bool `json:"uncounted,omitempty"`
	Count     int  `json:"count"`
	Max       int  `json:"max"`
	// Current counts those that run the service's release, and Failed has the keys of those that could not.
	Current int      `json:"current"`
	Failed  []string `json:"failed,omitempty"`
	// Halted says that no more will be given that release.
	Halted bool `json:"halted,omitempty"`
	// Sealed says that none can be made, and that some may be left out here, until more nodes have listed theirs.
	Sealed bool `json:"sealed,omitempty"`
	// Unproven says that keys without an instance are refused, because they may have had one.
	Unproven bool `json:"unproven,omitempty"`
	Tally
	// Problem says why not all of them are known to be redundant.
	Problem string `json:"problem,omitempty"`
}

// Tally adds up what the primaries of some instances report.
type Tally struct {
	Awake      int   `json:"awake"`
	Redundant  int   `json:"redundant"`
	StateBytes int64 `json:"state_bytes"`
	// Troubled has the keys of some that are not redundant.
	Troubled []string `json:"troubled,omitempty"`
}

// Note counts one primary.
func (t *Tally) Note(primary MemberStats) {
	one := Tally{Redundant: 1, StateBytes: primary.StateBytes}
	if !primary.Asleep {
		one.Awake = 1
	}
	if !primary.Redundant {
		one.Redundant, one.Troubled = 0, []string{id.KeyOf(primary.Service.Name)}
	}
	t.Add(one)
}

// Add counts another node's.
func (t *Tally) Add(more Tally) {
	t.Awake, t.Redundant, t.StateBytes = t.Awake+more.Awake, t.Redundant+more.Redundant, t.StateBytes+more.StateBytes
	t.Troubled = append(t.Troubled, more.Troubled[:min(len(more.Troubled), maxExamples-len(t.Troubled))]...)
}

// Standing says how far a service's current release has come among its instances.
type Standing struct {
	Release id.Release `json:"release"`
	// Change is the release that brought its code and secrets. Any later ones only stop, start or restart the app.
	Change id.Release `json:"change,omitempty"`
	// Instances counts all that are ready, and Current those that run the release.
	Instances int `json:"instances"`
	Current   int `json:"current"`
	// Failed has the keys of those that could not.
	Failed []string `json:"failed,omitempty"`
	// Unstarted has the keys of those in which a start or a restart of their own release has failed.
	Unstarted []string `json:"unstarted,omitempty"`
	// Settled counts those of which nothing more will be asked, and Warnings are some that they have given.
	Settled  int      `json:"settled,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
	// Halted says that no more will be tried, and Done that all have been.
	Halted bool `json:"halted,omitempty"`
	Done   bool `json:"done,omitempty"`
	// Sealed says that no instance can be made until more nodes have listed theirs.
	Sealed bool `json:"sealed,omitempty"`
	// Unproven, if set, says why a key without an instance may have had one.
	Unproven string `json:"unproven,omitempty"`
	// Owed counts the keys that a restore has yet to bring back, and that are refused until then.
	Owed int `json:"owed,omitempty"`
	// Closed says that a deletion has begun to stop the instances.
	Closed bool `json:"closed,omitempty"`
}

// DescribeUnproven tells the owner of a service what that means, and how to end it.
func (s Standing) DescribeUnproven(service string) string {
	return fmt.Sprintf("keys without an instance are refused, since the directory may have lost theirs: %s. "+
		"Otherwise `driftwell recover %s` lets them begin empty", s.Unproven, service)
}

// DescribeOwed is DescribeUnproven for [Standing.Owed].
func (s Standing) DescribeOwed(service string) string {
	return fmt.Sprintf("a restore has yet to bring back %d instances, so their keys are refused. "+
		"`driftwell restore %s --at now --missing` finishes it, and `driftwell recover %[2]s` lets them begin empty",
		s.Owed, service)
}
