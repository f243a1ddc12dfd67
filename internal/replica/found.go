package replica

// A group is founded by a first deploy, or by an operator's recovery.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// stallTimeout is how long a first deploy goes on without any progress towards full redundancy.
const stallTimeout = time.Minute

// Create founds a service's group on this node. It returns when the app is healthy and the group has full
// redundancy. After an error the caller deletes the record, which erases the rest.
func (h *Host) Create(ctx context.Context, record catalog.Service, founding member.Founding, progress func(operator.Progress)) error {
	m, err := h.found(record.ID.Name, func() (*member.Member, error) {
		m := member.New(h.Node, record)
		return m, m.CreateVolume(ctx, founding)
	})
	if err != nil {
		return err
	}
	defer m.Engage()()
	progress(operator.Progress{Phase: "starting the app", Node: h.Self})
	if err := m.AwaitHealthy(ctx); err != nil {
		return err
	}
	return h.awaitRedundant(ctx, m, progress)
}

// found starts a new group on the volume that prepare leaves on disk. Until then
// the Host keeps away from all files of that name.
func (h *Host) found(name string, prepare func() (*member.Member, error)) (*member.Member, error) {
	h.mu.Lock()
	busy := h.founding[name]
	h.founding[name] = true
	h.mu.Unlock()
	if busy {
		return nil, fmt.Errorf("%s is already being deployed or recovered on this node", name)
	}
	m, err := prepare()

	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.founding, name)
	h.justFounded = append(h.justFounded, name)
	defer h.founded.Broadcast()
	if err == nil && h.stopped {
		err = member.ErrStopping
	} else if err == nil {
		h.start(m, true)
	}
	return m, err
}

func (h *Host) awaitRedundant(ctx context.Context, m *member.Member, progress func(operator.Progress)) error {
	last, deadline := map[operator.Progress]bool{}, time.Now().Add(stallTimeout)
	for {
		reports, err := status.Collect(ctx, h.Peers, h.Catalog, h.Self, m.ID.Name)
		if err != nil {
			return err
		}
		service, serving := reports.Status(), reports.Reports[reports.Best].Serving
		if service.Redundant && serving && len(reports.Record.Members) >= m.Spec().Voters() {
			return nil
		}
		now := map[operator.Progress]bool{}
		for _, other := range service.Members {
			if other.Role == status.RoleCopying {
				now[operator.Progress{Phase: "copying", Node: other.Node, Done: other.CopiedBytes, Total: other.TotalBytes}] = true
			}
		}
		for p := range now {
			if !last[p] {
				progress(p)
				deadline = time.Now().Add(stallTimeout)
			}
		}
		last = now
		if time.Now().After(deadline) {
			if !serving {
				return m.AppError(errors.New(service.Problem))
			}
			return fmt.Errorf("the service did not reach full redundancy (are %d sites up, with disk to spare?): %s", m.Spec().Voters(), service.Problem)
		}
		if !notify.Sleep(ctx, operator.ProgressPoll) {
			return context.Cause(ctx)
		}
	}
}

// surveyRemains describes the best copy that a recovery could begin from on this node.
func (h *Host) surveyRemains(_ context.Context, service id.Service) (remains operator.Remains, err error) {
	if m := h.member(service); m != nil && m.WithStore(func(s *store.Store) error {
		group := m.Report().Group
		remains = operator.Remains{Source: service, Version: s.Stats().Version, LogEnd: group.Last, LogTerm: group.LastTerm}
		return nil
	}) == nil {
		return remains, nil
	}
	// An earlier recovery may have been interrupted, and have left only what it came from.
	if record, ok := h.Catalog.Service(service.Name); ok && record.ID == service && recovering(record) {
		for _, old := range slices.Backward(h.onDisk()) {
			if old.Name != service.Name || !record.Ends(old) {
				continue
			}
			if v, err := volume.Open(h.Disk, h.Files(old).VolumeDir(), volume.Options{}); err == nil {
				return operator.Remains{Source: old, Version: v.Stats().Version}, v.Close()
			}
		}
	}
	return remains, lifecycle.ErrNoCopy
}

// refound carries out a recovery, in which the service goes on as a new incarnation.
func (h *Host) refound(ctx context.Context, plan operator.Recovery) (nothing, error) {
	m, err := h.found(plan.Service.Name, func() (*member.Member, error) {
		record, err := h.Catalog.Reincarnate(ctx, plan.Service, h.Self)
		if err != nil {
			return nil, err
		}
		if old := h.member(plan.Service); old != nil {
			old.Stop(false)
			<-old.Done()
		}
		m := member.New(h.Node, record)
		return m, m.Salvage(plan.Source)
	})
	if err != nil {
		return nothing{}, err
	}
	m.Record("recovered", "an operator accepted a possible loss: "+plan.Warning)
	return nothing{}, m.AwaitHealthy(ctx)
}
