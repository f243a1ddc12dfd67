package replica

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
)

// These answer the commands of an [operator.Client]. Recovery, snapshots and
// verification have files of their own.

func (h *Host) commitTombstone(ctx context.Context, service id.Service) (struct{}, error) {
	t, err := h.tenure(service)
	if err == nil {
		err = t.Propose(entry.Entry{Kind: entry.Tombstone}.Encode())
	}
	if err == nil {
		err = t.await(ctx, t.machine.retired.Load)
	}
	return struct{}{}, err
}

func (h *Host) commitRequest(ctx context.Context, r operator.PlanRequest) (operator.PlanReply, error) {
	t, err := h.tenure(r.Service)
	if err != nil {
		return operator.PlanReply{}, err
	}
	return t.steward.request(ctx, r.Request)
}

func (h *Host) localPlacement(ctx context.Context, r operator.PlacementRequest) (operator.Placement, error) {
	t, err := h.tenure(r.Service)
	if err != nil {
		return operator.Placement{}, err
	}
	if r.Order != (placement.Order{}) {
		ordering, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		t.steward.mu.Lock()
		err := t.placer.order(ordering, r.Order.Apply)
		t.steward.mu.Unlock()
		if err != nil {
			return operator.Placement{}, err
		}
		t.member.record("placement-ordered", r.Order.String())
	}
	return t.placer.look(ctx), nil
}

func (h *Host) acceptRelease(_ context.Context, r operator.ReleaseRequest) (operator.ReleaseReply, error) {
	t, err := h.tenure(r.Service)
	if err != nil {
		return operator.ReleaseReply{}, err
	}
	granted, err := t.releaser.accept(r.Request, r.ImageAt)
	if refusal, ok := errors.AsType[release.Refusal](err); ok {
		return operator.ReleaseReply{Refusal: refusal}, nil
	}
	return operator.ReleaseReply{Number: granted.Number, Unchanged: granted.State == release.Current && granted.Request != r.ID}, err
}

func (h *Host) committedBook(ctx context.Context, service id.Service) (reply operator.HistoryReply, err error) {
	t, err := h.tenure(service)
	if err != nil {
		return reply, err
	}
	reply.History = t.releaser.book()
	if phase := t.releaser.phase.Load(); phase != nil {
		reply.Phase = *phase
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return reply, t.Confirm(ctx)
}

func (h *Host) localLogs(_ context.Context, r operator.LogsRequest) (lines []operator.LogLine, err error) {
	m := h.member(r.Service)
	if m == nil {
		return nil, errNotMember
	}
	last := r.After[h.Self]
	if last.Series != m.outputSeries {
		last.Number = 0
	}
	var latest time.Time
	for _, line := range m.output.After(last.Number) {
		// A clock that was set back must not reorder them. Round drops the monotonic reading.
		if line.Time.Round(0).After(latest) {
			latest = line.Time.Round(0)
		}
		line.Time = latest
		lines = append(lines, operator.LogLine{Node: h.Self, Series: m.outputSeries, Number: line.Number, Time: line.Time, Source: line.Source, Text: line.Text})
	}
	return lines, nil
}
