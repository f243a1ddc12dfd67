package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func (h *Host) surveyRemains(_ context.Context, service id.Service) (operator.Remains, error) {
	if store, err := h.store(service); err == nil {
		r := h.member(service).report()
		return operator.Remains{Source: service, Version: store.volume.Stats().Version, LogEnd: r.Group.Last, LogTerm: r.Group.LastTerm}, nil
	}
	// An earlier recovery may have been interrupted, and have left only what it came from.
	if record, ok := h.Catalog.Service(service.Name); ok && record.ID == service && recovering(record) {
		for _, old := range slices.Backward(h.onDisk()) {
			if old.Name != service.Name || old.Incarnation >= service.Incarnation {
				continue
			}
			if v, err := volume.Open(disk.OS{}, h.volumeDir(old), volume.Options{}); err == nil {
				return operator.Remains{Source: old, Version: v.Stats().Version}, v.Close()
			}
		}
	}
	return operator.Remains{}, errNoCopy
}

func (h *Host) refound(ctx context.Context, plan operator.Recovery) (struct{}, error) {
	m, err := h.found(plan.Service.Name, func() (*member, error) {
		record, err := h.Catalog.Reincarnate(ctx, plan.Service, h.Self)
		if err != nil {
			return nil, err
		}
		if old := h.member(plan.Service); old != nil {
			old.stop(errRemoved)
			<-old.done
		}
		m := newMember(h, record)
		return m, m.salvage(plan.Source)
	})
	if err != nil {
		return struct{}{}, err
	}
	m.record("recovered", "an operator accepted a possible loss: "+plan.Warning)
	return struct{}{}, m.awaitHealthy(ctx)
}

// salvage makes an earlier incarnation's volume this member's, with all that its
// log holds. Nobody knows which of those entries committed, so none is dropped.
func (m *member) salvage(old id.Service) error {
	h := m.host
	v, err := volume.Open(disk.OS{}, h.volumeDir(old), m.volumeOptions())
	if err != nil {
		return err
	}
	if err := errors.Join(m.replayTail(v, old), v.Close()); err != nil {
		return err
	}
	if err := os.Rename(h.serviceDir(old), m.dir()); err != nil {
		return err
	}
	return disk.OS{}.SyncDir(h.servicesDir())
}

func (m *member) replayTail(v *volume.Volume, old id.Service) error {
	logs, err := m.host.logs.get()
	if err != nil {
		return err
	}
	follower, err := follow.New(v)
	if err != nil {
		return err
	}
	err = driver.Tail(logs.Log(old.String()), follower.Mark(), func(e driver.Entry) error {
		_, err := follower.Apply(e.Term, e.Data, e.Mark)
		return err
	})
	if err != nil {
		m.record("recovered", fmt.Sprintf("the log is of no use past version %d: %v", follower.Version(), err))
	}
	follower.Reset()
	return follow.Found(v, driver.FoundingMark())
}
