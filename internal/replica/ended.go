package replica

// What becomes of the files of an incarnation that no longer has its name.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/member"
)

type fate int

const (
	leftAlone fate = iota
	setAside
	erased
)

// fateOf is the one place that decides that an incarnation's copies may be erased. It takes an operator's
// deletion, or the founder's knowledge that the deploy never finished. Every guess only sets them aside.
// Even then, a copy that went on changing after a deletion that it had missed is set aside, and so is one whose group was restored to before it.
// A group that works may also drop a copy of its own, but only once f+1 others have all that it has (I7).
func fateOf(service id.Service, record catalog.Service, neverServed bool) fate {
	switch {
	case record.ShowsDeleted(service):
		return erased
	case record.Runs(service), slices.Contains(record.Sources(), service), record.ID.Incarnation == 0:
		return leftAlone
	case neverServed:
		return erased
	case record.Supersedes(service), service.Incarnation < record.ID.Incarnation:
		return setAside
	}
	return leftAlone // the mirror may be behind
}

// sweepEnded stops the members whose incarnation may no longer run, and deals with what they leave.
func (h *Host) sweepEnded() error {
	var ended []*member.Member
	for _, m := range h.allMembers() {
		if record, ok := h.Catalog.Service(m.ID.Name); ok && !record.Runs(m.ID) {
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
		inUse := h.founding[service.Name] || h.members[service] != nil
		h.mu.Unlock()
		if inUse {
			continue
		}
		switch record, _ := h.Catalog.Service(service.Name); fateOf(service, record, h.Files(service).NeverServed()) {
		case erased:
			if err := h.spare(service, record); err != nil {
				errs = append(errs, err)
				continue
			}
			errs = append(errs, h.clear(service), h.SetAside.Erase(service))
		case setAside:
			err := member.New(h.Node, catalog.Service{ID: service}).SetCopyAside(whyEnded(service, record))
			if err == nil {
				err = h.clear(service)
			}
			errs = append(errs, err)
		case leftAlone:
		}
	}
	return errors.Join(errs...)
}

// spare sets aside, for good, what the node has of a deleted incarnation, if that may have writes which the operator did not give up.
func (h *Host) spare(service id.Service, record catalog.Service) error {
	if h.WentOnAfter(record, service) {
		err := member.New(h.Node, catalog.Service{ID: service}).SetLateCopyAside("the service was deleted, but its group has had a restart " +
			"that the deletion did not know of, as it does when a whole cluster is restored")
		if err != nil {
			return err
		}
	}
	if deletion, missed := record.MissedDeletion(service, h.Peers.Self()); missed {
		return member.New(h.Node, catalog.Service{ID: service}).SetAsideIfChangedAfter(deletion)
	}
	return nil
}

func whyEnded(service id.Service, record catalog.Service) string {
	switch {
	case service == record.ID:
		return "its deploy seems never to have finished"
	case record.Supersedes(service):
		return "an operator has recovered the service from another copy"
	}
	return "another service has taken the name, and the catalog has no record that this one was deleted"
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

// Kept returns the incarnations of which the node has a member's files, whether or not that runs, and those of which it has set any aside.
func (h *Host) Kept() (inPlace, aside []id.Service, _ error) {
	// Files move from the first of these to the second, so they are listed in that order.
	names, err := h.Disk.List(h.ServicesDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("list the node's services: %w", err)
	}
	for _, name := range names {
		if service, err := id.ParseService(name); err == nil {
			inPlace = append(inPlace, service)
		}
	}
	return inPlace, slices.DeleteFunc(h.SetAside.List(), func(service id.Service) bool { return len(h.SetAside.Dirs(service)) == 0 }), nil
}

// KeptDespiteDeletion returns the incarnations of which the node has set something aside that no deletion erases.
func (h *Host) KeptDespiteDeletion() []id.Service {
	return slices.DeleteFunc(h.SetAside.List(), func(service id.Service) bool { return !h.SetAside.HasLate(service) })
}

// clear removes all that the node has of a service, but for what is set aside.
func (h *Host) clear(service id.Service) error {
	err := errors.Join(h.Disk.RemoveAll(h.Files(service).Dir), h.Disk.RemoveAll(h.MountsDir(service)), h.Logs.Remove(service.String()))
	if err != nil {
		return fmt.Errorf("erase %s: %w", service, err)
	}
	return nil
}
