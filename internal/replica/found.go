package replica

// A group is founded by a first deploy, or by an operator's recovery.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/replica/reconcile"
)

// stallTimeout is how long a first deploy goes on without any progress towards full redundancy. Unless it is a copy that has
// stalled, it then has stallGrace more, to outlast the minute for which a node is passed over after a mishap. There may be no other.
const stallTimeout, stallGrace = time.Minute, 30 * time.Second

// Create founds a service's group on this node. It returns when the app is healthy and the group has full
// redundancy, and the caller then records that group. After an error the caller deletes the record,
// which erases the rest. An instance's app need only have begun a call, which waits until the record is ready.
func (h *Host) Create(
	ctx context.Context, record catalog.Service, material founding.Material, progress func(operator.Progress),
) (founded catalog.Group, _ error) {
	m, err := h.found(record.ID.Name, func() (*member.Member, error) {
		m := member.New(h.Node, record)
		return m, m.CreateVolume(ctx, material)
	})
	if err != nil {
		return founded, err
	}
	defer m.Engage()()
	if m.AwaitsSpread() {
		if err := h.awaitRedundant(ctx, m, spreadOnly, progress); err != nil {
			return founded, err
		}
	}
	progress(operator.Progress{Phase: "starting the app", Node: h.Self})
	if err := m.AwaitHealthy(ctx); err != nil {
		return founded, err
	}
	if err := h.awaitRedundant(ctx, m, servingRedundantly, progress); err != nil {
		return founded, err
	}
	return h.groupOf(m), h.Files(record.ID).MayServe()
}

// AwaitHealthy is [member.Member.AwaitHealthy] for a group that this node has just founded.
func (h *Host) AwaitHealthy(ctx context.Context, service id.Service) error {
	m := h.member(service)
	if m == nil {
		return fmt.Errorf("%s has left this node, and `driftwell status %[1]s` says how it is", service.Name)
	}
	return m.AwaitHealthy(ctx)
}

// groupOf describes the group that a member leads. It is empty for any other member.
func (h *Host) groupOf(m *member.Member) (led catalog.Group) {
	if report := m.Report(); report.Role == status.RolePrimary {
		led.Primary = h.Self
		led.Members, led.Voting = reconcile.Hints(report.Group)
	}
	return led
}

// found starts a new group on the volume that prepare leaves on disk.
func (h *Host) found(name string, prepare func() (*member.Member, error)) (*member.Member, error) {
	release, err := h.reserve(name)
	if err != nil {
		return nil, err
	}
	defer release()
	m, err := prepare()
	if err == nil {
		err = h.saveRecord(m.ID)
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil && h.stopped {
		err = member.ErrStopping
	} else if err == nil {
		h.start(m, true)
	}
	return m, err
}

// reserve has the Host keep away from all files of a name, until release is called.
func (h *Host) reserve(name string) (release func(), err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.founding[name] {
		return nil, fmt.Errorf("%s is already being deployed or recovered on this node", name)
	}
	h.founding[name] = true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.founding, name)
		h.justFounded = append(h.justFounded, name)
		h.founded.Broadcast()
	}, nil
}

func (h *Host) isReserved(name string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.founding[name]
}

// redundancyGoal says what [Host.awaitRedundant] is content with.
type redundancyGoal int

const (
	servingRedundantly redundancyGoal = iota
	// orSitesDown is also met by a service that serves, while too few sites are up for more.
	orSitesDown
	// spreadOnly is met once an app that has waited for its group may start.
	spreadOnly
)

func (h *Host) awaitRedundant(
	ctx context.Context, m *member.Member, goal redundancyGoal, progress func(operator.Progress),
) error {
	var pause notify.Backoff
	for stall := operator.NewStall(stallTimeout); ; {
		m.AwaitVoters(ctx, operator.ProgressPoll)
		if goal == spreadOnly && !m.AwaitsSpread() {
			return nil
		}
		reports, err := m.Collect(ctx)
		if err != nil {
			return err
		}
		service, serving := reports.Status(), reports.Reports[reports.Best].Serving
		// No watch would show this node what another leader publishes of an instance.
		deployRecordsIt := reports.Record.State == catalog.Creating && (reports.Best == h.Self || id.IsInstance(m.ID.Name))
		recorded := deployRecordsIt || len(reports.Record.Members) >= m.Spec().Voters()
		if service.Redundant && (goal == spreadOnly || serving && recorded) {
			return nil
		}
		takesWrites := serving && reports.Reports[reports.Best].Problem == ""
		if goal == orSitesDown && takesWrites && h.sitesUp(m) < m.Spec().Voters() {
			return nil
		}
		for _, other := range service.Members {
			if now := operator.CopyProgress(other, reports); other.Role == status.RoleCopying && stall.Advances(now) {
				progress(now)
			}
		}
		queued := operator.Progress{Phase: "waiting for other services' copies"}
		if stall.Heed(reports) && stall.Advances(queued) {
			progress(queued)
		}
		if stall.Over() && !slices.ContainsFunc(service.Members, func(o status.MemberStatus) bool { return o.Role == status.RoleCopying }) {
			stall.Patience = stallTimeout + stallGrace
		}
		if stall.Over() {
			if m.IsSuccessor() { // The advice to recover would be taken for the group that serves.
				service.Problem, _, _ = strings.Cut(service.Problem, "; if ")
			} else if !serving && goal != spreadOnly {
				return m.AppError(errors.New(service.Problem))
			}
			return fmt.Errorf("the service did not reach full redundancy (are %d sites up, with disk to spare?): %s", m.Spec().Voters(), service.Problem)
		}
		if !notify.Sleep(ctx, pause.Next(operator.ProgressPoll/20, operator.ProgressPoll)) {
			return context.Cause(ctx)
		}
	}
}
