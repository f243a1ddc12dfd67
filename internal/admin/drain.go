package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/queue"
	"golang.org/x/sync/errgroup"
)

const (
	drainPoll = 500 * time.Millisecond
	// maxStatusCalls bounds how many services a drain asks about at once.
	maxStatusCalls = 32
)

// Drained is what a drain that has ended could not make sure of.
type Drained struct {
	// Unasked names the services with queued routes, if the node cannot be reached. It may hold writes of theirs that no other node has.
	Unasked string `json:"unasked,omitempty"`
	// Unread names those services, if the node keeps a log of queued writes that it cannot read in full.
	Unread string `json:"unread,omitempty"`
	// SetAside names the services of which the node keeps a copy or a log that no drain moves.
	SetAside string `json:"set_aside,omitempty"`
}

// drain marks a node, and watches its services leave. Each primary moves its own
// members, so the drain goes on if this node or the operator does not.
func (s *Server) drain(r *http.Request, progress func(operator.Progress)) (done Drained, err error) {
	ctx := r.Context()
	node, err := s.setDraining(r, true)
	if err != nil {
		return done, err
	}
	others := slices.DeleteFunc(s.Catalog.Nodes(), func(n catalog.Node) bool { return n.Name == node })
	canLeave := func(service catalog.Service) bool {
		return len(sitesOf(usable(service.Spec, others))) >= service.Spec.Voters()
	}
	services := s.Catalog.Select(func(b catalog.Brief) bool { return b.State != catalog.Deleted })
	held, copying, err := s.heldBy(ctx, node, services)
	for stall := operator.NewStall(0); err == nil && slices.ContainsFunc(held, canLeave); {
		copying.Phase, copying.Node = "waiting for "+names(held)+" to leave", node
		for _, service := range held {
			stall.Patience = max(stall.Patience, operator.PatienceFor(service.Spec))
		}
		if progress(copying); !stall.Advances(copying) && stall.Over() {
			return done, errorf(Conflict, "%s is draining, but %s has made no progress in leaving it for %v; see `driftwell status %s`, and drain again to go on waiting",
				node, names(held), stall.Patience, held[0].ID.Name)
		}
		if !notify.Sleep(ctx, drainPoll) {
			return done, ctx.Err()
		}
		held, copying, err = s.heldBy(ctx, node, held)
	}
	if err == nil && len(held) > 0 {
		return done, errorf(Conflict, "%s is draining, but %s cannot leave it for want of another site; add a node, or use --undo", node, names(held))
	}
	if err == nil {
		done.SetAside = names(s.setAsideAt(ctx, node, services))
	}
	queueing := slices.DeleteFunc(services, func(service catalog.Service) bool { return len(service.Spec.Queues) == 0 })
	if err == nil && len(queueing) > 0 {
		if depths, unasked := s.depthsAt(ctx, node); unasked != nil {
			done.Unasked = names(queueing)
		} else if slices.ContainsFunc(queueing, func(service catalog.Service) bool { return depths[service.ID.Name].Bytes > 0 }) {
			return s.drain(r, progress) // It has come back meanwhile.
		} else if _, unread := depths[queue.SetAside]; unread {
			done.Unread = names(queueing)
		}
	}
	return done, err
}

// setAsideAt returns those of the services of which a node keeps what an operator has yet to look at.
func (s *Server) setAsideAt(ctx context.Context, node id.Node, services []catalog.Service) (kept []catalog.Service) {
	var asking errgroup.Group
	var mu sync.Mutex
	asking.SetLimit(maxStatusCalls)
	for _, service := range services {
		asking.Go(func() error {
			if status, _ := s.Host.Status(ctx, service.ID.Name); slices.Contains(status.SetAsideAt, node) {
				mu.Lock()
				defer mu.Unlock()
				kept = append(kept, service)
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return kept
}

func (s *Server) undrain(r *http.Request) (struct{}, error) {
	_, err := s.setDraining(r, false)
	return struct{}{}, err
}

func (s *Server) setDraining(r *http.Request, draining bool) (id.Node, error) {
	node := id.Node(r.PathValue("name"))
	if _, ok := s.Catalog.Node(node); !ok {
		return node, errorf(NotFound, "there is no node named %q; `driftwell nodes` shows those there are", node)
	}
	if err := s.Catalog.SetDraining(r.Context(), node, draining); err != nil {
		return node, err
	}
	s.Events.Record("", "drain", fmt.Sprintf("an operator set draining to %t for %s", draining, node))
	return node, nil
}

// heldBy returns those of the services that have a member or queued writes at node, and how
// far their new copies have come. The error names one whose primary will not leave by itself.
func (s *Server) heldBy(ctx context.Context, node id.Node, services []catalog.Service) (held []catalog.Service, copying operator.Progress, err error) {
	var asking errgroup.Group
	asking.SetLimit(maxStatusCalls)
	holds, statuses := make([]bool, len(services)), make([]status.Service, len(services))
	for i, service := range services {
		asking.Go(func() error {
			holds[i], statuses[i] = s.holds(ctx, node, service.ID.Name)
			return nil
		})
	}
	err = asking.Wait()
	queued := s.queuedAt(ctx, node)
	for i, service := range services {
		if holds[i] || queued(service.ID.Name) {
			held = append(held, service)
			if status := statuses[i]; status.Primary.Node == node && len(status.UnreplicatedFiles) > 0 && !status.Plan.Forced {
				err = errorf(Conflict, "%s is draining, but %s stays, because a move would erase the data that it keeps outside `state`; "+
					"see `driftwell status %[2]s`, and correct its spec or use `driftwell move --force`", node, status.Name)
			}
			for _, m := range statuses[i].Members {
				copying.Done, copying.Total = copying.Done+m.CopiedBytes, copying.Total+m.TotalBytes
			}
		}
	}
	return held, copying, err
}

// holds reports whether node has a member of the service. It asks the primary, and without one uses the catalog's hint.
func (s *Server) holds(ctx context.Context, node id.Node, name string) (bool, status.Service) {
	record, _ := s.Catalog.Service(name)
	if record.State == catalog.Deleted {
		return false, status.Service{}
	}
	service, err := s.Host.Status(ctx, name)
	if err != nil || service.Primary.Node == "" {
		return slices.Contains(record.Members, node), service
	}
	return slices.ContainsFunc(service.Members, func(m status.MemberStatus) bool { return m.Node == node }), service
}

func names(services []catalog.Service) string {
	const most = 3
	if len(services) > most {
		return fmt.Sprintf("%d services", len(services))
	}
	var names []string
	for _, service := range services {
		names = append(names, service.ID.Name)
	}
	return strings.Join(names, ", ")
}
