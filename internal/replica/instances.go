package replica

// No node follows a directory as it does the catalog. So a member of an instance gets its record from the node that
// asks it to join, and keeps that beside its files.

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/directory"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/member"
)

// MethodTally gives a node a service's name, and returns the [status.Tally] of the instances that it leads.
const MethodTally = "instances.tally"

const (
	// methodRecord gives a node an instance's name, and returns its mirror's record.
	methodRecord = "instances.record"
	recordFile   = "record.json"
	// heldPerPage keeps a page well within a message between nodes.
	heldPerPage = 128
)

func (h *Host) handleInstances() {
	handle(h, methodRecord, func(_ context.Context, name string) (catalog.Service, error) {
		record, _ := h.Catalog.Service(name)
		return record, nil
	})
	handle(h, directory.MethodHeld, h.listHeld)
	handle(h, directory.MethodSave, h.savePromotion)
	handle(h, MethodTally, h.tally)
}

func (h *Host) tally(_ context.Context, service string) (led status.Tally, _ error) {
	for _, m := range h.allMembers() {
		if !id.IsInstance(m.ID.Name) || id.ParentOf(m.ID.Name) != service {
			continue
		}
		if r := m.Report(); r.Role == status.RolePrimary {
			led.Note(r.MemberStats)
		}
	}
	return led, nil
}

// IsAsleep reports whether the node has a member of an instance that sleeps.
func (h *Host) IsAsleep(instance id.Service) bool {
	m := h.member(instance)
	return m != nil && m.Report().Asleep
}

// WithDirectory calls f, if this node leads the service.
func (h *Host) WithDirectory(service id.Service, f func(*directory.Directory) error) error {
	_, err := asLeader(h, service, func(l *member.Lead) (nothing, error) {
		if l.Directory == nil {
			return nothing{}, leader.ErrNotPrimary
		}
		return nothing{}, f(l.Directory)
	})
	return err
}

func (h *Host) recordPath(instance id.Service) string {
	return filepath.Join(h.Files(instance).Dir, recordFile)
}

// saveRecord keeps an instance's record beside its files. That must come before its member acknowledges anything,
// so that a directory which has lost the record can find it (I14).
func (h *Host) saveRecord(instance id.Service) error {
	if !id.IsInstance(instance.Name) {
		return nil
	}
	record, _ := h.Catalog.Service(instance.Name)
	if record.Of(instance).ID != instance {
		return nil // It has been replaced, and its member is about to be stopped.
	}
	return h.saveRecordAs(instance, record)
}

func (h *Host) saveRecordAs(instance id.Service, record catalog.Service) error {
	saving := &h.saving[int(instance.Incarnation)%len(h.saving)]
	saving.Lock()
	defer saving.Unlock()
	var saved catalog.Service
	isChecked, err := disk.ReadJSON(h.Disk, h.recordPath(instance), &saved)
	isBehind := saved.State == catalog.Ready && record.State == catalog.Creating
	if err == nil && (isBehind || isChecked && directory.BeliefOf(saved) == directory.BeliefOf(record)) {
		return nil
	}
	return disk.WriteJSON(h.Disk, h.recordPath(instance), record)
}

// savePromotion leaves the mirror as it is, so that no gateway uses the instance before enough members have saved it.
func (h *Host) savePromotion(_ context.Context, ready catalog.Service) (nothing, error) {
	if disk.LacksDir(h.Disk, h.Files(ready.ID).Dir) {
		return nothing{}, nil // It is no longer a member.
	}
	return nothing{}, h.saveRecordAs(ready.ID, ready)
}

// recordOfHeld returns the mirror's record of something that the node has files of. If that shows an instance as never
// finished, the mirror is first given the saved record, which a census may have made ready.
func (h *Host) recordOfHeld(held id.Service) (catalog.Service, bool) {
	record, _ := h.Catalog.Service(held.Name)
	if isReady := record.ID == held && record.State == catalog.Ready; id.IsInstance(held.Name) && !isReady {
		if saved, err := h.loadRecord(held); err == nil && saved.State == catalog.Ready {
			_ = h.Catalog.Learn(saved) // It came from a mirror.
		}
	}
	return h.Catalog.Service(held.Name)
}

func (h *Host) loadRecord(instance id.Service) (record catalog.Service, _ error) {
	_, err := disk.ReadJSON(h.Disk, h.recordPath(instance), &record)
	return record, err
}

// HeldInstances returns those of which the node has files or a log, by name.
func (h *Host) HeldInstances() []id.Service {
	held := slices.DeleteFunc(h.onDisk(), func(s id.Service) bool { return !id.IsInstance(s.Name) })
	slices.SortStableFunc(held, func(a, b id.Service) int { return strings.Compare(a.Name, b.Name) })
	return held
}

// loadRecords gives the mirror the records that were saved. Any other must come from its directory.
func (h *Host) loadRecords() {
	inPlace, _, _ := h.Kept() // A disk that cannot be listed fails a census too.
	for _, instance := range slices.DeleteFunc(inPlace, func(s id.Service) bool { return !id.IsInstance(s.Name) }) {
		record, err := h.loadRecord(instance)
		if err == nil {
			err = h.Catalog.Learn(record)
		}
		if err != nil {
			h.Logger.Warn("an instance waits for its record", "service", instance, "error", err)
		}
	}
}

// listHeld also lists what only the mirror has: deletions, and instances that have moved to nodes which the census has
// passed. It fails if the node has files that it cannot place, so that it counts as silent and not as holding nothing.
func (h *Host) listHeld(_ context.Context, r directory.HeldRequest) (held directory.Held, _ error) {
	if _, err := h.Logs.Get(); err != nil {
		return nil, err
	}
	if r.Disk != "" && r.Disk != h.DiskID {
		return nil, fmt.Errorf("%s has a new disk, which the catalog does not show yet", h.Self)
	}
	all, _, err := h.Kept()
	for _, brief := range h.Catalog.Instances() {
		all = append(all, brief.ID)
	}
	all = slices.DeleteFunc(append(all, h.tombstoned(r.Parent)...), func(s id.Service) bool {
		return s.Name <= r.After || !id.IsInstance(s.Name) || id.ParentOf(s.Name) != r.Parent.Name
	})
	slices.SortStableFunc(all, func(a, b id.Service) int { return strings.Compare(a.Name, b.Name) })
	for _, instance := range slices.CompactFunc(all, func(a, b id.Service) bool { return a.Name == b.Name }) {
		h.recallTombstone(r.Parent, instance.Name)
		record, known := h.recordOfHeld(instance)
		isPlaced := known && (record.State != catalog.Deleted || record.ID.Incarnation >= instance.Incarnation)
		if !isPlaced && len(h.Inquiries.LastVoters(instance)) > 0 {
			return nil, fmt.Errorf("%s has lost its record of %s", h.Self, instance)
		}
		if known && record.Parent == r.Parent.Incarnation {
			held = append(held, directory.Holding{Record: record, MayHaveServed: h.mayHaveServed(record)})
		}
		if len(held) == heldPerPage {
			break
		}
	}
	return held, err
}

// mayHaveServed rests on the rule that a group which has spread never again has f voters or fewer (I7).
// One that was cut short before that cannot restart, so its key would be stuck if it were made ready.
func (h *Host) mayHaveServed(record catalog.Service) bool {
	return len(h.Inquiries.LastVoters(record.ID)) > record.Spec.F && !h.Files(record.ID).NeverServed()
}

// receiveOnceKnown takes a message that opens a member of an instance, once its sender has given the record.
func (h *Host) receiveOnceKnown(from id.Node, instance id.Service, msg []byte) {
	if _, asking := h.askingFor.LoadOrStore(instance, true); asking {
		return // The leader sends it again.
	}
	msg = slices.Clone(msg)
	go func() {
		defer h.askingFor.Delete(instance)
		ctx, cancel := context.WithTimeout(context.Background(), status.Timeout)
		defer cancel()
		record, err := peer.CallJSON[catalog.Service](ctx, h.Peers, from, methodRecord, instance.Name)
		if err == nil {
			err = h.Catalog.Learn(record)
		}
		if err != nil {
			h.Logger.Debug("asking for an instance's record", "service", instance, "error", err)
		}
		h.deliver(from, instance, msg)
	}()
}
