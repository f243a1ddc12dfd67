package operator

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const phaseStaging = "sending the image to the members"

// ErrUnsettled means that a deploy could not be seen to its end from this node.
// The same request may be made again, at any node.
var ErrUnsettled = errors.New("the deploy has not ended")

// Deployed is how a request for a release ended well.
type Deployed struct {
	// Number is the release that grants the request, in History.
	Number  id.Release
	History release.History
	// Unchanged means that it was serving before the request was made.
	Unchanged bool
	// Warnings come from a leader of 0.4.0, and name the files that were lost with its predecessor's container.
	Warnings []string
}

// ReleaseRequest asks a primary to record a release.
type ReleaseRequest struct {
	Service id.Service
	release.Request
	// ImageAt is a node that has the image, if it is new.
	ImageAt id.Node
	Ticket  Ticket `json:",omitzero"`
}

// ReleaseReply names the release that grants the request, or says why none does.
type ReleaseReply struct {
	Number    id.Release
	Unchanged bool
	Refusal   release.Refusal
}

// HistoryReply is a primary's committed history.
type HistoryReply struct {
	History release.History `json:"Book"`
	// Phase is that of the pending release.
	Phase string
	// Warnings are those of the last release that this member has tried, by its number.
	Warnings map[id.Release][]string `json:",omitempty"`
}

// Deploy records a request for a release in the service's log, and waits until it
// has ended. A new image must be in this node's store. The error is a
// [release.Refusal] if nothing was done, and an [*AppError] if the release failed.
// Once recorded, the deploy goes on even if the caller or this node does not.
func (cl *Client) Deploy(ctx context.Context, name string, request release.Request, progress func(Progress)) (Deployed, error) {
	if request.Code != nil {
		progress(Progress{Phase: phaseStaging})
	}
	var recordedIn id.Service
	var accepted ReleaseReply
	ticket, _ := TicketOf(ctx)
	_, err := cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) error {
		// The primary looks too, but its mirror may have gone back with it.
		current, err := cl.wentBackTo(ctx, c, primary)
		if recordedIn = c.Record.ID; current != 0 {
			accepted.Refusal = release.Refusal(status.WentBack(name, current, c.Record.Release))
			return err
		}
		if err == nil {
			accepted, err = peer.CallJSON[ReleaseReply](ctx, cl.Peers, primary, MethodRelease, ReleaseRequest{recordedIn, request, cl.Self, ticket})
		}
		return err
	})
	if err != nil {
		return Deployed{}, fmt.Errorf("%w: %w; `driftwell releases %s` shows whether it was recorded", ErrUnsettled, err, name)
	} else if accepted.Refusal != "" {
		return Deployed{}, accepted.Refusal
	}
	for stall := NewStall(0); ; {
		now, asked, err := cl.history(ctx, name)
		if err != nil {
			return Deployed{}, fmt.Errorf("%w: %w; release %d is recorded, and `driftwell releases %s` will show how it ends", ErrUnsettled, err, accepted.Number, name)
		}
		r, known := now.History.Find(accepted.Number)
		stall.Patience = PatienceFor(now.History.Current().Spec) + r.Spec.Limits.StartTimeout
		back, _ := now.History.WayBackFrom(r)
		isGoingBack := back.State == release.Pending
		switch {
		case !known || asked != recordedIn && r.Request != request.ID: // A recovery may have kept it. Otherwise the number is another release's.
			return Deployed{}, fmt.Errorf("%s no longer knows of this deploy, as happens if it is deleted or recovered meanwhile; `driftwell releases %[1]s` shows what it runs", name)
		case r.State == release.Failed && !isGoingBack:
			return Deployed{}, now.failure(r)
		case r.Failure != "" && !accepted.Unchanged && !isGoingBack:
			return Deployed{}, failureAfterTakeover(name, r, back)
		case r.State != release.Pending && !isGoingBack && !now.mayBeStarting(r):
			return Deployed{r.Number, now.History, accepted.Unchanged, now.warningsOf(r, accepted)}, nil
		case !stall.Advances(Progress{Phase: now.Phase, Done: int64(r.Attempts)}) && stall.Over():
			return Deployed{}, fmt.Errorf("release %d has made no progress for %v; it is recorded and goes on, so see `driftwell status %s`, and `driftwell releases %[3]s` for how it ends",
				r.Number, stall.Patience, name)
		case now.Phase != "":
			progress(Progress{Phase: now.Phase})
		}
		if !notify.Sleep(ctx, ProgressPoll) {
			return Deployed{}, context.Cause(ctx)
		}
	}
}

// mayBeStarting reports whether a release may have become current by calling out, and have yet to become healthy.
func (h HistoryReply) mayBeStarting(r release.Release) bool {
	isNewest := h.History[len(h.History)-1].Number == r.Number
	makesCalls := r.Spec.MayCall()
	return makesCalls && isNewest && h.Phase != ""
}

func failureAfterTakeover(name string, r, back release.Release) error {
	outcome := "It had rearranged the files and made a call, so it has taken over all the same; " +
		"deploy a correction, or use `driftwell rollback " + name + " --force`"
	switch {
	case back.State == release.Current && back.Spec.Stopped:
		outcome = fmt.Sprintf("It had called the outside, so what it had written stays. The earlier code is back as "+
			"release %d, and is stopped. %s", back.Number, waysOn(name, "start"))
	case back.State == release.Current:
		outcome = fmt.Sprintf("It had called the outside, so what it had written stays. "+
			"The earlier code goes on serving, as release %d", back.Number)
	case r.Layers.Fresh:
		outcome = "It had made a call, so the old layer stays set aside, where `driftwell export` finds it"
	}
	err := fmt.Errorf("release %d does not start: %s. %s", r.Number, r.Failure, outcome)
	return &AppError{Err: err, Output: r.Output}
}

// waysOn follows the failure of a release that has left writes.
func waysOn(name, command string) string {
	return fmt.Sprintf("Deploy a correction, or undo those writes with `driftwell restore %[1]s --at TIME`, or run "+
		"`driftwell %[2]s %[1]s` if the earlier code can go on with them", name, command)
}

func (h HistoryReply) warningsOf(r release.Release, accepted ReleaseReply) []string {
	if accepted.Unchanged {
		return nil
	}
	return h.Warnings[r.Number]
}

func (h HistoryReply) failure(r release.Release) error {
	current, outcome := h.History.Current(), "goes on serving"
	why := strings.Join(append([]string{r.Failure}, h.Warnings[r.Number]...), ". Warning: ")
	stop, _ := h.History.WayBackFrom(r)
	switch {
	case stop.State == release.Current:
		outcome, why = "has stopped the service", why+". "+waysOn(current.Spec.Name, "start")
	case h.History.HasLeftWrites():
		outcome, why = "does not run on its writes", why+". "+waysOn(current.Spec.Name, "restart")
	case current.Spec.Stopped:
		outcome = "stays stopped"
	}
	err := fmt.Errorf("release %d failed, and release %d %s: %s", r.Number, current.Number, outcome, why)
	return &AppError{Err: err, Output: r.Output}
}

// HeardRequest tells a primary that all nodes have heard of a release.
type HeardRequest struct {
	Service id.Service
	Number  id.Release
}

// MarkHeard makes one attempt to record that in the history, which spares later deploys the wait for every node.
func (cl *Client) MarkHeard(ctx context.Context, name string, number id.Release) error {
	ctx, cancel := context.WithTimeout(ctx, primaryWait)
	defer cancel()
	c, err := cl.collect(ctx, name)
	if err != nil {
		return err
	}
	primary, err := c.Primary()
	if err == nil {
		_, err = peer.CallJSON[struct{}](ctx, cl.Peers, primary, MethodHeard, HeardRequest{c.Record.ID, number})
	}
	return err
}
