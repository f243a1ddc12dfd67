package replica

// What becomes of the files of an incarnation that no longer has its name.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/member"
)

// commandPatience is how long a node that has read of a deletion waits to hear the command itself. It delays only the
// setting aside, and never decides what is erased.
const commandPatience = 4 * time.Second

type fate int

const (
	leftAlone fate = iota
	setAside
	erased
)

// fateOf is the one place that decides that an incarnation's copies may be erased. It takes an operator's
// deletion, or the knowledge that a deploy or a restore never finished. Every guess only sets them aside.
// Even after a deletion, [Host.settleDeleted] sets aside what may have gone on without it.
// A group that works may also drop a copy of its own, but only once f+1 others have all that it has (I7).
func fateOf(service id.Service, record catalog.Service, neverServed bool) fate {
	switch {
	case record.ShowsDeleted(service), record.HasDropped(service):
		return erased
	case record.Of(service).Runs(service), slices.Contains(record.Sources(), service), record.ID.Incarnation == 0:
		return leftAlone
	case neverServed:
		return erased
	case record.Supersedes(service), service.Incarnation < record.ID.Incarnation:
		return setAside
	}
	return leftAlone // the mirror may be behind
}

// sweepEnded stops the members whose incarnation may no longer run, and deals with what they leave.
// It reports whether it has left something for a later sweep.
func (h *Host) sweepEnded() (again bool, _ error) {
	patience, cancel := context.WithTimeout(context.Background(), sweepStopTimeout)
	defer cancel()
	errs := []error{h.stopEnded(patience, ""), h.dropTombstones()}
	for _, service := range h.onDisk() {
		waits, err := h.sweep(service)
		again, errs = again || waits || err != nil, append(errs, err)
	}
	return again || errs[0] != nil, errors.Join(errs...)
}

// stopEnded stops the members whose incarnation may no longer run. It keeps to one name, unless that is empty.
func (h *Host) stopEnded(ctx context.Context, name string) (err error) {
	var ended []*member.Member
	for _, m := range h.allMembers() {
		if name != "" && name != m.ID.Name && name != id.ParentOf(m.ID.Name) {
			continue
		}
		if record, ok := h.Catalog.Service(m.ID.Name); ok && !record.Of(m.ID).Runs(m.ID) {
			m.Stop(false)
			ended = append(ended, m)
		}
	}
	for _, m := range ended {
		notify.Await(ctx, m.Done())
		if !notify.Closed(m.Done()) {
			err = errors.Join(err, fmt.Errorf("%s has not stopped yet", m.ID))
		}
	}
	return err
}

func (h *Host) sweep(service id.Service) (waits bool, _ error) {
	h.erasing <- struct{}{}
	defer func() { <-h.erasing }()
	h.mu.Lock()
	h.noteHeld(service)
	inUse := h.founding[service.Name] || h.members[service] != nil
	h.mu.Unlock()
	if inUse {
		return false, nil
	}
	switch record, _ := h.recordOfHeld(service); fateOf(service, record, h.Files(service).NeverServed()) {
	case erased:
		return h.settleDeleted(service, record)
	case setAside:
		if err := member.New(h.Node, catalog.Service{ID: service}).SetCopyAside(whyEnded(service, record)); err != nil {
			return false, err
		}
		return false, h.clear(service)
	case leftAlone:
	}
	return false, nil
}

// settleDeleted erases what is known to precede a deletion, and sets the rest aside. Only [Host.Purge] erases that,
// and what was set aside before, which is of other histories. The caller holds h.erasing.
func (h *Host) settleDeleted(service id.Service, record catalog.Service) (waits bool, _ error) {
	if record.EndingOf(service).Unready || record.HasDropped(service) {
		return false, h.erase(service)
	}
	if !disk.LacksDir(h.Disk, h.Files(service).Dir) && !h.PrecedesDeletion(record, service) {
		// A command that is still running will have it erased. To set it aside first would only take room.
		if _, seen := h.awaitsCommand[service]; !seen {
			h.awaitsCommand[service] = time.Now()
		}
		if time.Since(h.awaitsCommand[service]) < commandPatience {
			return true, nil
		}
		const why = "this node missed the service's deletion, and cannot rule out that it took writes after that"
		if err := member.New(h.Node, catalog.Service{ID: service}).SetLateCopyAside(why); err != nil {
			return false, err
		}
	}
	delete(h.awaitsCommand, service)
	if err := h.SetAside.MarkAllLate(service); err != nil {
		return false, err
	}
	return false, h.clear(service)
}

// Leftovers returns the directories that only [Host.Purge] is sure to erase: those that are set aside, and those of
// deleted incarnations. It keeps to one name, unless that is empty. What it lists takes no more writes.
func (h *Host) Leftovers(ctx context.Context, name string) ([]purge.Item, error) {
	var items []purge.Item
	for _, service := range h.onDisk() {
		if name != "" && name != service.Name && name != id.ParentOf(service.Name) {
			continue
		}
		record, _ := h.Catalog.Service(service.Name)
		deleted, dir := record.ShowsDeleted(service), h.Files(service).Dir
		// Files move from the first of these to the second, so they are looked for in that order.
		inPlace := deleted && disk.HasDir(h.Disk, dir)
		dirs := h.SetAside.Dirs(service)
		if inPlace {
			dirs = append(dirs, dir)
		}
		for _, dir := range dirs {
			items = append(items, purge.Item{
				Name: service.Name, Incarnation: service.Incarnation, Parent: record.Parent, Deleted: deleted,
				Kind: purge.Files, Path: dir, Bytes: disk.UsedBytes(dir),
			})
		}
	}
	return items, h.stopEnded(ctx, name)
}

// Purge erases, on an operator's word, all that the node has of an incarnation that it has listed as deleted. Of any
// other it erases only the item's directory, and only if that is set aside: the rest may have taken writes since.
func (h *Host) Purge(item purge.Item) error {
	service, dir := item.Service(), item.Path
	if !item.Force {
		err := h.unarchived.Secure(context.Background(), service, dir)
		if err != nil {
			return err
		}
	}
	h.erasing <- struct{}{}
	defer func() { <-h.erasing }()
	if record, _ := h.Catalog.Service(service.Name); !item.Deleted || !record.ShowsDeleted(service) {
		if dir == h.Files(service).Dir {
			return fmt.Errorf("%s is not known to be deleted", service)
		}
		return h.SetAside.Erase(service, dir)
	}
	if h.member(service) != nil {
		return fmt.Errorf("%s has not stopped yet", service)
	}
	return h.erase(service)
}

// Secure is that of a [purge.Debtor].
func (h *Host) Secure(ctx context.Context, present id.Service) error {
	record, _ := h.Catalog.Service(present.Name)
	for _, service := range h.onDisk() {
		isEarlier := service.Name == present.Name && service.Incarnation < present.Incarnation
		if isEarlier && record.ID.Incarnation < present.Incarnation {
			return errors.New("it has yet to hear of the last restore; try again, or use --force")
		}
		isOfService := service.Name == present.Name || id.ParentOf(service.Name) == present.Name
		if !isOfService || !h.unarchived.MayBeOwed(service) {
			continue
		}
		err := h.secureReplaced(ctx, service)
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) secureReplaced(ctx context.Context, service id.Service) error {
	const lookInterval = 100 * time.Millisecond
	for disk.HasDir(h.Disk, h.Files(service).Dir) { // The restore has only just ended.
		if !notify.Sleep(ctx, lookInterval) {
			return fmt.Errorf("%s is not yet quarantined; try again, or use --force", service)
		}
	}
	for _, dir := range h.SetAside.Dirs(service) {
		err := h.unarchived.Secure(ctx, service, dir)
		if err != nil {
			return err
		}
	}
	return nil
}

// Spares reports whether the node may have gone on with a deleted incarnation, so that only a purge may erase
// even those of its queued writes that have ended. While its files are in place, that has yet to be decided.
func (h *Host) Spares(service id.Service) bool {
	record, _ := h.Catalog.Service(service.Name)
	return record.DeletedByForce(service) ||
		!disk.LacksDir(h.Disk, h.Files(service).Dir) || len(h.SetAside.Dirs(service)) > 0
}

// erase removes all that the node has of an incarnation. The caller holds h.erasing.
func (h *Host) erase(service id.Service) error {
	delete(h.awaitsCommand, service)
	return errors.Join(h.clear(service), h.SetAside.Erase(service, h.SetAside.Dirs(service)...))
}

func whyEnded(service id.Service, record catalog.Service) string {
	switch {
	case service == record.ID:
		return "its deploy seems never to have finished"
	case record.Supersedes(service):
		return "an operator has recovered the service from another copy, or restored it"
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

// KeptDespiteDeletion returns the incarnations of which the node has set something aside, and that are deleted.
func (h *Host) KeptDespiteDeletion() []id.Service {
	return slices.DeleteFunc(h.SetAside.List(), func(service id.Service) bool { return !h.SetAside.HasLate(service) })
}

// clear removes all that the node has of a service, but for what is set aside.
func (h *Host) clear(service id.Service) error {
	h.keepTombstone(service)
	var err error
	// The log goes last. Without it, files that a power cut had brought back could not be placed, and would be kept.
	if dir := h.Files(service).Dir; !disk.LacksDir(h.Disk, dir) {
		err = errors.Join(h.Disk.RemoveAll(dir), h.Disk.SyncDir(h.ServicesDir()))
	}
	if err == nil {
		err = errors.Join(h.Disk.RemoveAll(h.MountsDir(service)), h.Logs.Remove(service.String()))
	}
	if err != nil {
		return fmt.Errorf("erase %s: %w", service, err)
	}
	return nil
}
