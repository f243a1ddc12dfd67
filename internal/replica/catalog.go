package replica

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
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
				sweep = sweep || !record.Runs(record.ID) || h.mayHoldOther(record.ID)
			}
		}
		var retry <-chan time.Time
		if sweep {
			var err error
			if sweep, err = h.sweepEnded(); err != nil {
				h.Logger.Warn("following the catalog", "error", err)
			}
			if sweep {
				retry = time.After(sweepRetryDelay)
			}
		}
		for _, record := range records {
			h.followRecord(record)
			h.followSuccessor(record)
		}
		h.hasMembers.Store(true)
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
	if m := h.peek(record.ID); m != nil && record.State != catalog.Deleted {
		m.RecordChanged(record)
		if id.IsInstance(record.ID.Name) { // An earlier record is on disk, and will do.
			go func() { _ = h.saveRecord(record.ID) }()
		}
	} else if record.State == catalog.Ready && slices.Contains(record.Members, h.Self) || disk.HasDir(h.Disk, h.Files(record.ID).Dir) {
		h.join(record.ID, id.IsInstance(record.ID.Name) || !h.hasMembers.Load())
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
			known[n.Name] = n
			if gone[n.Name] != n {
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
	if id.IsInstance(service.Name) { // It ends with its service, whose tombstone the mirror may never show.
		h.held[id.ParentOf(service.Name)] = 0
	}
}

func (h *Host) mayHoldOther(service id.Service) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	held, ok := h.held[service.Name]
	return ok && held != service.Incarnation
}
