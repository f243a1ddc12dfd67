// Package tail takes a copy of a group that has ended as far as the surviving logs reach. Those may be
// on running nodes, for a recovery, or in files that were set aside. The package starts no goroutines.
package tail

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// ErrMisfit means that the logs go on, with an entry that the copy cannot take. Trying again will not help, but another copy may.
var ErrMisfit = errors.New("an entry does not fit the copy")

// LegReader visits the entries of a leg, and fails unless it has visited them all.
type LegReader func(leg operator.Leg, visit func(driver.Entry) error) error

// Locate adds to r where a copy stands.
func Locate(r *operator.Remains, v *volume.Volume) (*follow.Follower, error) {
	follower, err := follow.New(v)
	if err != nil {
		return nil, err
	}
	r.Version = follower.Version()
	r.Copy, err = group.ParseMark(follower.Mark())
	return follower, err
}

// Apply follows the route of own, which describes the follower's copy. It leaves that at a whole cut, and makes nothing durable.
func Apply(follower *follow.Follower, own operator.Remains, logs []operator.Remains, read LegReader) error {
	defer follower.Reset()
	logs = slices.Clone(logs)
	legs, wanted := own.Route(logs)
	var short error
	for reach := wanted; ; {
		failed, err := applyLegs(follower, legs, read)
		if err == nil && operator.CompareEnds(reach, wanted) < 0 {
			return short
		} else if !errors.Is(err, ErrMisfit) {
			return err
		}
		// The fault may be that log's, so the others have their turn.
		short = err
		follower.Reset()
		own.Copy, err = group.ParseMark(follower.Mark())
		if err != nil {
			return err
		}
		for i := range logs {
			if logs[i].Node == failed.Node {
				logs[i].Log = nil
			}
		}
		if own.Node == failed.Node {
			own.Log = nil
		}
		legs, reach = own.Route(logs)
	}
}

func applyLegs(follower *follow.Follower, legs []operator.Leg, read LegReader) (failed operator.Leg, _ error) {
	for _, leg := range legs {
		var misfit error
		err := read(leg, func(e driver.Entry) error {
			_, misfit = follower.Apply(e.Term, e.Data, e.Mark)
			return misfit
		})
		if misfit != nil && !errors.As(misfit, new(syscall.Errno)) { // a disk or a link may work the next time
			err = fmt.Errorf("%w: %w", ErrMisfit, err)
		}
		if err != nil {
			return leg, fmt.Errorf("apply the log of %s past version %d: %w", leg.Node, follower.Version(), err)
		}
	}
	return operator.Leg{}, nil
}

// Refound makes a copy the start of a new log, durably. Only the plan is dropped, which was the old group's.
// The copy keeps the planner's orders, and whether its version may hold part of a write.
func Refound(v *volume.Volume) error {
	follower, err := follow.New(v)
	if err != nil {
		return err
	}
	if _, err := follower.Apply(0, entry.Entry{Kind: entry.Plan}.Encode(), driver.FoundingMark()); err != nil {
		return err
	}
	_, err = follower.Checkpoint()
	return err
}
