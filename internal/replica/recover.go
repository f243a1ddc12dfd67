package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Recovery is how a service that has lost more than f members can go on.
type Recovery struct {
	// Service is the incarnation that is stuck.
	Service id.Service `json:"service"`
	// From holds the best surviving copy, which is of incarnation Source and at
	// Version or later.
	From    id.Node    `json:"from"`
	Source  id.Service `json:"source"`
	Version id.Version `json:"version"`
	// Lost are the members that are unreachable, or came back without their data.
	Lost []id.Node `json:"lost"`
	// Warning says in a few sentences what may be lost.
	Warning string `json:"warning"`
}

// remains is the best copy of a name that one node has.
type remains struct {
	Source  id.Service
	Version id.Version
	// LogEnd is the last entry that the node could apply to it.
	LogEnd  id.Index
	LogTerm id.Term
}

// compare ranks logs as an election does. A deposed primary's may be the longest,
// and still lack what its successor committed.
func (r remains) compare(other remains) int {
	return cmp.Or(cmp.Compare(r.Source.Incarnation, other.Source.Incarnation),
		cmp.Compare(r.LogTerm, other.LogTerm), cmp.Compare(r.LogEnd, other.LogEnd), cmp.Compare(r.Version, other.Version))
}

// PlanRecovery says how the service could go on, and changes nothing. It refuses
// while the group might still go on by itself.
func (h *Host) PlanRecovery(ctx context.Context, name string) (Recovery, error) {
	c, err := h.takeCensus(ctx, name)
	if err != nil {
		return Recovery{}, err
	}
	if primary, err := c.primary(); err == nil {
		return Recovery{}, fmt.Errorf("%s needs no recovery: its primary is %s", name, primary)
	}
	if best := c.reports[c.best]; c.best != "" && !best.Group.Stuck {
		return Recovery{}, fmt.Errorf("%s may yet recover by itself (%s); try again in a few seconds", name, c.whyNoPrimary())
	}
	var nodes []id.Node
	for _, node := range h.Catalog.Nodes() {
		nodes = append(nodes, node.Name)
	}
	found := slices.DeleteFunc(askAll[remains](ctx, h, nodes, methodSurvey, c.record.ID), func(r reply[remains]) bool { return r.err != nil })
	if len(found) == 0 {
		return Recovery{}, fmt.Errorf("no reachable node holds a sound copy of %s; bring one back, or delete the service and deploy it again", name)
	}
	best := slices.MaxFunc(found, func(a, b reply[remains]) int { return a.value.compare(b.value) })
	plan := Recovery{Service: c.record.ID, From: best.node, Source: best.value.Source, Version: best.value.Version, Lost: c.lost()}
	plan.Warning = c.warn(plan, best.value)
	return plan, nil
}

func (c *census) lost() []id.Node {
	lost := append(nodesOf(c.reports[c.best].Group), c.record.Members...)
	slices.Sort(lost)
	return slices.DeleteFunc(slices.Compact(lost), func(node id.Node) bool {
		group := c.reports[node].Group
		return group.HasCopy || group.Kind == driver.Witness && group.Last > 0
	})
}

func (c *census) warn(plan Recovery, best remains) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s would go on from the copy at %s: version %d, and whatever follows it in that node's log. ", plan.Service.Name, plan.From, plan.Version)
	fmt.Fprintf(&text, "Any write that did not reach %s is lost for good, even if it was acknowledged, and a retry of it would run again. ", plan.From)
	for _, node := range c.asked {
		switch log := c.reports[node].Group; {
		case plan.Source != plan.Service:
		case log.LastTerm > best.LogTerm:
			fmt.Fprintf(&text, "%s has log entries from a later primary, which would be lost. ", node)
		case log.LastTerm == best.LogTerm && log.Last > best.LogEnd:
			fmt.Fprintf(&text, "%s has %d later log entries, which would be lost. ", node, log.Last-best.LogEnd)
		}
	}
	fmt.Fprintf(&text, "Members that come back (%v) will be erased. Make sure that they are really gone, and not only cut off.", plan.Lost)
	return text.String()
}

func (h *Host) surveyRemains(_ context.Context, service id.Service) (remains, error) {
	if store, err := h.store(service); err == nil {
		r := h.member(service).report()
		return remains{service, store.volume.Stats().Version, r.Group.Last, r.Group.LastTerm}, nil
	}
	// An earlier recovery may have been interrupted, and have left only what it came from.
	if record, ok := h.Catalog.Service(service.Name); ok && record.ID == service && recovering(record) {
		for _, old := range slices.Backward(h.onDisk()) {
			if old.Name != service.Name || old.Incarnation >= service.Incarnation {
				continue
			}
			if v, err := volume.Open(disk.OS{}, h.volumeDir(old), volume.Options{}); err == nil {
				return remains{Source: old, Version: v.Stats().Version}, v.Close()
			}
		}
	}
	return remains{}, errNoCopy
}

// Recover carries out a plan, which accepts its possible loss. The service goes
// on as a new incarnation, which nothing left of the old one can join.
func (h *Host) Recover(ctx context.Context, name string, plan Recovery) error {
	now, err := h.PlanRecovery(ctx, name)
	if err != nil {
		return err
	}
	if now.Service != plan.Service || now.From != plan.From || now.Source != plan.Source {
		return fmt.Errorf("the state of %s has changed; run `driftwell recover` again", name)
	}
	_, err = peer.CallJSON[struct{}](ctx, h.Peers, plan.From, methodRecover, plan)
	return err
}

func (h *Host) refound(ctx context.Context, plan Recovery) (struct{}, error) {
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
