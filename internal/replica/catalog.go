package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/member"
)

// sweepRetryDelay is the pause after the files of an ended service could not be erased.
const sweepRetryDelay = 5 * time.Second

// sweepStopTimeout keeps a member whose container cannot be killed from holding up all the others. Its files wait for a later sweep.
const sweepStopTimeout = 2 * time.Second

// followServices looks at each record when it changes, and at no others.
func (h *Host) followServices(ctx context.Context) {
	var seen uint64
	for sweep := true; ctx.Err() == nil; {
		changed, founded := h.Catalog.Changed(), h.founded.Wait()
		var names []string
		names, seen = h.Catalog.ChangedSince(seen)
		var records []catalog.Service
		for _, name := range append(names, h.takeFounded()...) {
			if record, ok := h.Catalog.Service(name); ok {
				records = append(records, record)
				sweep = sweep || record.State == catalog.Deleted || h.mayHoldOther(record.ID)
			}
		}
		var retry <-chan time.Time
		if sweep {
			err := h.sweepEnded()
			if sweep = err != nil; sweep {
				h.Logger.Warn("following the catalog", "error", err)
				retry = time.After(sweepRetryDelay)
			}
		}
		for _, record := range records {
			h.followRecord(record)
		}
		select {
		case <-changed:
		case <-founded:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (h *Host) takeFounded() (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	names, h.justFounded = h.justFounded, nil
	return names
}

// followRecord starts the member that this node may have, or tells it of the change.
func (h *Host) followRecord(record catalog.Service) {
	if m := h.member(record.ID); m != nil && record.State != catalog.Deleted {
		m.RecordChanged(record)
	} else if record.State == catalog.Ready && slices.Contains(record.Members, h.Self) || disk.HasDir(h.Disk, h.Files(record.ID).Dir) {
		h.join(record.ID)
	}
}

// followNodes tells members of changes to their groups' nodes, such as a drain.
func (h *Host) followNodes(ctx context.Context) {
	known := map[id.Node]catalog.Node{}
	for ctx.Err() == nil {
		changed, gone := h.Catalog.NodesChanged(), known
		known = map[id.Node]catalog.Node{}
		var news []id.Node
		for _, n := range h.Catalog.Nodes() {
			if known[n.Name] = n; gone[n.Name] != n {
				news = append(news, n.Name)
			}
			delete(gone, n.Name)
		}
		for node := range gone {
			news = append(news, node)
		}
		for _, m := range h.allMembers() {
			for _, node := range news {
				m.NodeChanged(node)
			}
		}
		notify.Await(ctx, changed)
	}
}

// noteHeld must be called for each incarnation of which the node has files. The caller holds mu.
func (h *Host) noteHeld(service id.Service) {
	if other, ok := h.held[service.Name]; ok && other != service.Incarnation {
		service.Incarnation = 0
	}
	h.held[service.Name] = service.Incarnation
}

func (h *Host) mayHoldOther(service id.Service) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	held, ok := h.held[service.Name]
	return ok && held != service.Incarnation
}

// sweepEnded stops the members whose incarnation no longer has its name. It erases what
// they leave if that was deleted or recovered, and otherwise sets it aside.
func (h *Host) sweepEnded() error {
	var ended []*member.Member
	for _, m := range h.allMembers() {
		if record, ok := h.Catalog.Service(m.ID.Name); ok && (record.ID != m.ID || record.State == catalog.Deleted) {
			m.Stop(false)
			ended = append(ended, m)
		}
	}
	var errs []error
	patience, cancel := context.WithTimeout(context.Background(), sweepStopTimeout)
	defer cancel()
	for _, m := range ended {
		if notify.Await(patience, m.Done()); !notify.Closed(m.Done()) {
			errs = append(errs, fmt.Errorf("%s has not stopped yet", m.ID))
		}
	}
	for _, service := range h.onDisk() {
		h.mu.Lock()
		h.noteHeld(service)
		h.mu.Unlock()
		switch record, _ := h.Catalog.Service(service.Name); {
		case !h.isUnused(service, record):
		case record.Ends(service):
			errs = append(errs, h.erase(service))
		case service.Incarnation < record.ID.Incarnation:
			displaced := member.New(h.Node, catalog.Service{ID: service})
			errs = append(errs, displaced.SetCopyAside("another service has taken the name, and the catalog has no record that this one was deleted"))
		}
	}
	return errors.Join(errs...)
}

// isUnused spares what a recovery came from until the new incarnation is safe without it.
func (h *Host) isUnused(service id.Service, record catalog.Service) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return !h.founding[service.Name] && h.members[service] == nil && !recovering(record)
}

// recovering reports whether record comes from a recovery whose group has yet to
// be founded, or to reach full redundancy. A deploy is ready only after both.
func recovering(record catalog.Service) bool {
	return record.State == catalog.Ready && (record.Revision == 1 || len(record.Members) < record.Spec.Voters())
}

// onDisk returns the services of which this node has a directory or a log.
func (h *Host) onDisk() []id.Service {
	names, err := h.Disk.List(h.ServicesDir())
	if err != nil {
		h.Logger.Warn("listing the node's services", "error", err)
	}
	for _, service := range h.SetAside.List() {
		names = append(names, service.String())
	}
	if logs, err := h.Logs.Get(); err == nil {
		names = append(names, logs.Names()...)
	}
	slices.Sort(names)
	var services []id.Service
	for _, name := range slices.Compact(names) {
		if service, err := id.ParseService(name); err == nil {
			services = append(services, service)
		}
	}
	return services
}

func (h *Host) erase(service id.Service) error {
	err := errors.Join(
		h.Disk.RemoveAll(h.Files(service).Dir),
		h.Disk.RemoveAll(h.MountsDir(service)),
		h.SetAside.Erase(service),
		h.Logs.Remove(service.String()),
	)
	if err != nil {
		return fmt.Errorf("erase %s: %w", service, err)
	}
	return nil
}
