package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// MethodGrant takes a [diskspace.CopyRequest], and answers whether the node now keeps the room for that copy.
const MethodGrant = "replica.grant-copy"

// obtainRoom returns nil if a node has granted the room for a copy. One of a release that cannot be asked has.
func (r *Reconciler) obtainRoom(ctx context.Context, to mover.Node) error {
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	request := diskspace.CopyRequest{Service: r.cfg.Service, StateBytes: r.stateBytes()}
	// The mover chooses a node that has said that it lacks the usual room only if there is no other.
	request.IsLastResort = to.BarelyFits && r.surveyor.reports[to.Name].RoomBytes < diskspace.ForCopy(request.StateBytes)
	isGranted, err := peer.CallJSON[bool](ctx, r.cfg.Peers, to.Name, MethodGrant, request)
	if isGranted || errors.Is(err, peer.ErrUnhandled) {
		return nil
	} else if err == nil {
		err = diskspace.ErrDiskFull
		report, askErr := status.Ask(ctx, r.cfg.Peers, to.Name, r.cfg.Service) // so that the next step goes elsewhere
		r.surveyor.Heard(time.Now(), to.Name, report, askErr == nil)
	}
	return fmt.Errorf("no room for a copy at %s: %w", to.Name, err)
}

// judgeShares is [diskspace.Shares.Judge] for the group as it is now.
func (r *Reconciler) judgeShares(bodyBytes int64) (outgrown []id.Node, _ error) {
	notices := r.cfg.LowDisks()
	if len(notices) == 0 {
		return nil, nil
	}
	var holders []diskspace.Holder
	for _, m := range r.cfg.Group.Status().Members {
		h := diskspace.Holder{
			Node: m.Node, IsPrimary: m.Node == r.cfg.Self, HasCopy: m.Kind == driver.Full && m.HasCopy, Votes: m.Voter,
		}
		if notice, isLow := notices[m.Node]; isLow {
			h.Notice = &notice
		}
		if m.Up {
			holders = append(holders, h)
		}
	}
	usage := diskspace.Usage{StateBytes: r.stateBytes(), LogBytes: r.cfg.Space.LogBytes(), BodyBytes: bodyBytes}
	return r.cfg.Space.Shares.Judge(r.cfg.Spec().F, holders, usage)
}

// outgrown returns the copies whose disks the state is filling, alone or with others, in order.
func (r *Reconciler) outgrown() []id.Node {
	nodes, _ := r.judgeShares(r.cfg.Space.Growth.UsualBodyBytes())
	nodes = append(nodes, r.cfg.Space.Growth.Outgrown(r.stateBytes())...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
