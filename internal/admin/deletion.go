package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/retire"
	"github.com/driftwell/driftwell/internal/id"
)

// Deleted is the result of a deletion.
type Deleted struct {
	// Unarchived says why the archive may lack the last writes of a service that was deleted by force, if it may.
	Unarchived string `json:"unarchived,omitempty"`
}

// delete stops a service's group before it frees the name, so that no gateway,
// however far behind, can get a write acknowledged by a deleted service.
func (s *Server) delete(r *http.Request) (done Deleted, _ error) {
	service, err := s.Catalog.FetchOnceOpen(r.Context(), r.PathValue("name"))
	if err = cmp.Or(err, r.Context().Err()); err != nil {
		return done, err
	}
	// Half a delete would leave a dead service that holds its name.
	ctx := context.WithoutCancel(r.Context())
	ticket, shown := operator.TicketOf(ctx)
	switch err = checkIncarnation(ctx, service); {
	case service.State == catalog.Deleted:
		err = s.unknown(service.ID.Name)
	case err != nil:
	case !shown:
		err = errorf(Invalid, "a delete needs a ticket, so that a late one cannot delete a later service of this name; "+
			"upgrade the driftwell command")
	case uint64(service.Release) > ticket.Serial, s.ticketClock.HasExpired(ticket):
		err = operator.ErrOvertaken
	case service.ContestsDeletion() && r.URL.Query().Has("force"):
		err = s.confirmDeletion(ctx, service)
	case service.Contested():
		err = errorf(Conflict, "%v", catalog.ErrContested)
	case service.State == catalog.Creating:
		err = s.abandon(ctx, s.Catalog.Withdraw, service, callerOf(ctx).String()+" deleted it")
	default:
		done, err = s.deleteReady(r.Context(), service, r.URL.Query().Has("force"))
	}
	return done, err
}

// confirmDeletion settles a name that one history has deleted, and in which the other's service has stopped for that.
func (s *Server) confirmDeletion(ctx context.Context, service catalog.Service) error {
	if err := mayChoose(ctx, service); err != nil {
		return err
	}
	tombstone, err := s.Catalog.ConfirmDeletion(ctx, service.ID)
	if err != nil {
		return err
	}
	s.announceDeletion(ctx, tombstone)
	return nil
}

func (s *Server) deleteReady(ctx context.Context, service catalog.Service, force bool) (done Deleted, _ error) {
	live := catalog.Names(s.alive(s.Catalog.Nodes()))
	down := s.nodesOtherThan(live)
	if err := (instancesAPI{s}).checkNoQuorumAmong(ctx, down, service); err != nil && !force {
		return done, fmt.Errorf("%w; try again, or use --force if they are off", err)
	}
	owed := s.purges.secureReplaced(ctx, service, live)
	if owed != nil && !force {
		return done, errorf(Unavailable, "nothing was changed: %v", owed)
	} else if owed != nil {
		done.Unarchived = "a restore had replaced some writes before they were stored"
	}
	request := retire.Request{Service: service, Archived: archives{s}.fateOf(ctx, service).Store != "", Force: force}
	request.Directory = s.Instances
	stopped, err := retire.Stop(ctx, groups{s}, request)
	if err != nil {
		return done, errorf(Unavailable, "%v", err)
	}
	if stopped.Unarchived != nil {
		done.Unarchived = stopped.Unarchived.Error()
	}
	if stopped.Reported != nil && hasInstances(service) {
		stopped.Reported.Last.InstancesUnarchived = stopped.Unarchived != nil || !request.Archived
	}
	return done, s.eraseStopped(context.WithoutCancel(ctx), service, stopped.Reported)
}

func (s *Server) eraseStopped(ctx context.Context, service catalog.Service, reported *catalog.Retired) error {
	name := service.ID.Name
	tombstone, err := s.Catalog.DeleteDespite(ctx, service.ID, reported)
	if errors.Is(err, catalog.ErrConflict) {
		return err // the name has passed to another incarnation, which has not been stopped
	} else if err != nil {
		return fmt.Errorf("%s has stopped, but its name is not free yet, so delete it again: %w", name, err)
	}
	s.purges.finishDeletion(ctx, service, s.announceDeletion(ctx, tombstone))
	return nil
}

// announceDeletion returns the nodes that have heard of it.
func (s *Server) announceDeletion(ctx context.Context, tombstone catalog.Service) (aware []id.Node) {
	if aware = s.announce(ctx, tombstone); len(s.nodesOtherThan(aware)) == 0 {
		s.settleHosts(ctx, tombstone)
	}
	s.Events.Record(tombstone.ID.Name, "deleted", callerOf(ctx).String()+" deleted the service")
	return aware
}

// groups is the node's [retire.Groups].
type groups struct{ *Server }

func (g groups) Retire(ctx context.Context, service catalog.Service) (catalog.Retired, error) {
	if id.IsInstance(service.ID.Name) {
		return g.Restorer.Operator.For(service).Retire(ctx, service.ID)
	}
	return g.Host.Retire(ctx, service.ID)
}

func (g groups) Flush(ctx context.Context, service catalog.Service) error {
	return g.Restorer.Operator.For(service).SecureArchive(ctx, service.ID)
}

func (g groups) Instances(ctx context.Context, service catalog.Service) ([]catalog.Service, error) {
	return g.Config.Instances.AllReady(ctx, service.ID.Name)
}

// Delete removes a service and its data. With force it does so even if the group does not confirm that it has
// stopped, or the archive lacks its last writes.
func (c *Client) Delete(ctx context.Context, name string, force bool) error {
	_, err := c.DeleteIf(ctx, name, force, func() error { return nil })
	return err
}

// DeleteIf is [Client.Delete] if confirm succeeds. It deletes only the incarnation that had the name before that.
func (c *Client) DeleteIf(ctx context.Context, name string, force bool, confirm func() error) (Deleted, error) {
	// A request that is delayed by more than this does nothing, since its user may have given up meanwhile.
	// A client that still waits asks again, and allows twice as long.
	const firstSlack = 200 * time.Millisecond
	path := servicePath(name)
	take := func(address string) (*operator.Ticket, error) {
		return c.takeTicket(ctx, address, servicePath(name)+"/deletion")
	}
	first, err := atAnyNode(ctx, c, take)
	if err == nil {
		err = confirm()
	}
	if err != nil {
		return Deleted{}, err
	}
	if force {
		path += "?force"
	}
	return atOneNode(ctx, c, func(address string) (Deleted, error) {
		for tickets, slack := 1, firstSlack; ; tickets, slack = tickets+1, 2*slack {
			asked := time.Now()
			ticket, err := take(address)
			if err != nil {
				return Deleted{}, err
			}
			ticket.Incarnation, ticket.LifeMillis = first.Incarnation, (time.Since(asked) + slack).Milliseconds()
			done, err := call[Deleted](ctx, c, address, "DELETE", showing(path, ticket), nil)
			if !isCode(err, Overtaken) || tickets == maxTickets {
				return done, err
			}
		}
	})
}
