package admintest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/founding"
)

// Host is an admin.Host for one service, whose state is the tar that it was given.
type Host struct {
	mu      sync.Mutex
	state   State
	tickets *operator.Tickets
}

// State is all that a [Host] knows. Tests set it to choose what the host does.
type State struct {
	SetAsideAt []id.Node
	// InPlace and Aside are what every node says that it has on its disk.
	InPlace, Aside []id.Service
	// Creating, if set, ends each Create.
	Creating func(context.Context) error
	// Exporting, if set, begins each Export.
	Exporting func()
	// Restarts are the group's, and Late has what is set aside though it was deleted.
	Restarts lineage.Restarts
	Late     []id.Service
	// Owed is returned by Secure.
	Owed error
	// Failure is returned by Retire, and by Export after it has written the tar.
	Failure   error
	Tar       []byte
	History   release.History
	Primary   id.Node
	Members   []id.Node
	Differ    bool
	Recovered bool
	// CopyUnreachable keeps a verification from reading one copy.
	CopyUnreachable bool
	// LosesPrimary has the next deploy recorded, and then lose the primary.
	LosesPrimary bool
	primaryLost  bool
}

// Edit reads or changes the host's state.
func (h *Host) Edit(edit func(*State)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	edit(&h.state)
}

// State returns the host's state.
func (h *Host) State() (state State) {
	h.Edit(func(s *State) { state = *s })
	return state
}

// Create keeps the tar.
func (h *Host) Create(
	ctx context.Context, service catalog.Service, material founding.Material, progress func(operator.Progress),
) (founded catalog.Group, err error) {
	var tar []byte
	if material.State != nil {
		if tar, err = io.ReadAll(material.State); err != nil {
			return founded, err
		}
	}
	h.Edit(func(s *State) { s.Tar, s.Primary, s.Members = tar, service.Founder, service.Members })
	h.Edit(func(s *State) { s.History = release.Found(material.First, time.Now()) })
	progress(operator.Progress{Phase: "starting the app", Node: service.Founder})
	if creating := h.State().Creating; creating != nil {
		return founded, creating(ctx)
	}
	return founded, nil
}

// Deploy makes each release current at once, and publishes none.
func (h *Host) Deploy(ctx context.Context, _ string, request release.Request, _ func(operator.Progress)) (deployed operator.Deployed, err error) {
	if err := h.admit(ctx, operator.OfReleases); err != nil {
		return deployed, err
	}
	h.Edit(func(s *State) {
		var granted release.Release
		s.History, granted, err = s.History.Begin(request, time.Now())
		s.primaryLost = s.LosesPrimary
		if s.primaryLost {
			err = operator.ErrUnsettled
			return
		}
		s.History = s.History.Promote(granted.Number)
		deployed = operator.Deployed{Number: granted.Number, History: s.History, Unchanged: granted.State == release.Current}
	})
	return deployed, err
}

// Ticket returns a later one each time.
func (h *Host) Ticket(context.Context, string) (operator.Ticket, error) {
	return h.tickets.Issue(), nil
}

// admit holds a command to the order of tickets, whichever service it is for.
func (h *Host) admit(ctx context.Context, subject operator.Subject) error {
	ticket, _ := operator.TicketOf(ctx)
	ticket.Incarnation = 0
	done, err := h.tickets.Admit(ctx, subject, ticket)
	if err == nil {
		done()
	}
	return err
}

// Releases returns the history.
func (h *Host) Releases(context.Context, string) (release.History, error) {
	if h.State().primaryLost {
		return nil, errors.New("it has no primary")
	}
	return h.State().History, nil
}

// MarkHeard forgets at once.
func (h *Host) MarkHeard(context.Context, string, id.Release) error { return nil }

// KnowsImagesInUse is always so.
func (h *Host) KnowsImagesInUse() bool { return true }

// ImagesInUse leaves that to the catalog.
func (h *Host) ImagesInUse() []string { return nil }

// Kept returns what the state says.
func (h *Host) Kept() (inPlace, aside []id.Service, _ error) {
	return h.State().InPlace, h.State().Aside, nil
}

// Status lists the primary and the members.
func (h *Host) Status(context.Context, string) (status.Service, error) {
	s := h.State()
	service := status.Service{Primary: status.Place{Node: s.Primary, Site: id.Site(s.Primary)}, SetAsideAt: s.SetAsideAt}
	for _, member := range s.Members {
		service.Members = append(service.Members, status.MemberStatus{Node: member})
	}
	return service, nil
}

// Export writes the tar.
func (h *Host) Export(_ context.Context, _ string, tar io.Writer) error {
	if exporting := h.State().Exporting; exporting != nil {
		exporting()
	}
	if _, err := tar.Write(h.State().Tar); err != nil {
		return err
	}
	return h.State().Failure
}

// Snapshot writes a manifest, and then what Export does.
func (h *Host) Snapshot(ctx context.Context, name string, w io.Writer) error {
	if err := json.NewEncoder(w).Encode(operator.Manifest{Service: id.Service{Name: name}}); err != nil {
		return err
	}
	return h.Export(ctx, name, w)
}

// Verify finds what the state says.
func (h *Host) Verify(context.Context, string) (operator.Verification, error) {
	state := h.State()
	return operator.Verification{Identical: !state.Differ && !state.CopyUnreachable, Differ: state.Differ}, nil
}

// Exec finds no primary.
func (h *Host) Exec(context.Context, string, string) (io.ReadWriteCloser, error) {
	return nil, errors.ErrUnsupported
}

// Change takes every request for a move.
func (h *Host) Change(ctx context.Context, _ string, request mover.Request, _ func(operator.Progress)) error {
	if err := h.admit(ctx, operator.OfPlaces); err != nil {
		return err
	}
	h.Edit(func(s *State) { s.Primary = id.Node(request.Site) })
	return nil
}

// Placement shows the order that it was given, and no other.
func (h *Host) Placement(ctx context.Context, name string, order placement.Order) (operator.Placement, error) {
	return operator.Placement{Name: name, Automatic: true, Orders: order.Apply(placement.Orders{})}, h.admit(ctx, operator.OfPlaces)
}

// Retire only fails, or reports the state's restarts.
func (h *Host) Retire(context.Context, id.Service) (catalog.Retired, error) {
	return catalog.Retired{Restarts: h.State().Restarts}, h.State().Failure
}

// Leftovers returns a deleted copy for each service that the state has set aside.
func (h *Host) Leftovers(_ context.Context, name string) (items []purge.Item, _ error) {
	for _, service := range h.State().Aside {
		if name == "" || name == service.Name {
			items = append(items, purge.Item{
				Name: service.Name, Incarnation: service.Incarnation, Deleted: true, Kind: purge.Files, Path: "/copy",
			})
		}
	}
	return items, nil
}

// Secure returns what the state says.
func (h *Host) Secure(context.Context, id.Service) error { return h.State().Owed }

// Purge takes a service out of those.
func (h *Host) Purge(item purge.Item) error {
	service := item.Service()
	h.Edit(func(s *State) {
		s.Aside = slices.DeleteFunc(slices.Clone(s.Aside), func(kept id.Service) bool { return kept == service })
	})
	return nil
}

// KeptDespiteDeletion returns what the state says.
func (h *Host) KeptDespiteDeletion() []id.Service { return h.State().Late }

// PlanRecoveryFrom always has a plan.
func (h *Host) PlanRecoveryFrom(_ context.Context, _ string, from id.Node) (operator.Recovery, error) {
	return operator.Recovery{From: cmp.Or(from, h.State().Primary), Chosen: from != "", Warning: "Later writes may be lost."}, nil
}

// Recover notes that it was called.
func (h *Host) Recover(context.Context, string, operator.Recovery) error {
	h.Edit(func(s *State) { s.Recovered = true })
	return nil
}

// Unerased returns nothing.
func (h *Host) Unerased() ([]id.Service, error) { return nil, nil }

// Jobs implements [admin.Host].
func (*Host) Jobs(context.Context, id.Service) (jobs.Report, error) { return jobs.Report{}, nil }

// Output returns a line that would clear a terminal.
func (h *Host) Output(context.Context, string, applog.Seen) ([]applog.Batch, error) {
	lines := []applog.Line{{Node: h.State().Primary, Time: time.Now(), Text: "hello\x1b[2J"}}
	return []applog.Batch{applog.Pack(lines)}, nil
}

// ExportOneTar is [Host.Export].
func (h *Host) ExportOneTar(ctx context.Context, name string, tar io.Writer) error {
	return h.Export(ctx, name, tar)
}
