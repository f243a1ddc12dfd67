package instances

// What commands ask of a service's instances.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica"
	"github.com/driftwell/driftwell/internal/replica/directory"
)

// Status asks the directory once and each node once, however many instances there are. It wakes none.
func (s *Service) Status(ctx context.Context, parent catalog.Service) status.Instances {
	standing, err := s.Standing(ctx, parent.ID.Name)
	all := status.Instances{
		Count: standing.Instances, Max: parent.Spec.Instances.Max, Current: standing.Current,
		Failed: slices.Sorted(slices.Values(standing.Failed)), Halted: standing.Halted, Sealed: standing.Sealed,
		Unproven: standing.Unproven != "",
	}
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	nodes := catalog.Names(s.Catalog.Nodes())
	for _, reply := range peer.CallAll[status.Tally](ctx, s.Peers, nodes, replica.MethodTally, parent.ID.Name) {
		all.Add(reply.Value)
	}
	switch lacking := max(all.Count-all.Redundant, len(all.Troubled)); {
	case err != nil:
		all.Uncounted, all.Problem = true, err.Error()
	case all.Sealed:
		all.Problem = "the directory of instances waits for the nodes to list theirs, and makes no new one; " +
			"start the nodes that are down, or run `driftwell node revoke NODE` for any that is gone for good"
	case standing.Closed:
		all.Problem = fmt.Sprintf("a delete has begun to stop the instances; `driftwell delete %s` finishes it",
			parent.ID.Name)
	case all.Unproven:
		all.Problem = standing.DescribeUnproven(parent.ID.Name)
	case standing.Owed > 0:
		all.Problem = standing.DescribeOwed(parent.ID.Name)
	case len(all.Troubled) > 0:
		all.Problem = fmt.Sprintf("%d of the instances are not redundant; see `driftwell status %s`",
			lacking, id.InstanceOf(parent.ID.Name, all.Troubled[0]))
	case lacking > 0:
		all.Problem = fmt.Sprintf("%d of the instances have no primary; "+
			"`driftwell instances %s` shows which have members that are down", lacking, parent.ID.Name)
	}
	return all
}

// Names returns those of a service's instances that are not deleted.
func (s *Service) Names(ctx context.Context, parent string) (map[string]bool, error) {
	names := map[string]bool{}
	for from := 0; from < directory.Buckets; {
		page, err := s.List(ctx, parent, from)
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			names[record.ID.Name] = true
		}
		from = page.Next
	}
	return names, nil
}

// Page is [Service.List], but the last page has no next.
func (s *Service) Page(ctx context.Context, parent string, from int) (records []catalog.Service, next int, _ error) {
	page, err := s.List(ctx, parent, min(from, directory.Buckets))
	return page.Records, page.Next % directory.Buckets, err
}

// IsClosed reports whether a service's directory answers that a deletion has begun to stop its instances.
func (s *Service) IsClosed(ctx context.Context, parent string) bool {
	page, err := s.List(ctx, parent, directory.Buckets)
	return err == nil && page.Closed
}

// AllReady returns every instance of a service that may have taken a write, or fails. It returns none once a
// deletion has stopped them all.
func (s *Service) AllReady(ctx context.Context, parent string) (ready []catalog.Service, _ error) {
	for from := 0; from < directory.Buckets; {
		page, err := s.List(ctx, parent, from)
		if err != nil || page.Emptied {
			return nil, err
		} else if !page.Complete {
			return nil, errors.New("its instances cannot all be listed until every node is up and upgraded")
		}
		from, ready = page.Next, append(ready, page.Records...)
	}
	return slices.DeleteFunc(ready, func(r catalog.Service) bool { return r.State != catalog.Ready }), nil
}

// CreateInTurn is [Service.Create], but waits where that would fail with [ErrBusy].
func (s *Service) CreateInTurn(ctx context.Context, name string) (_ catalog.Service, made bool, _ error) {
	for {
		if record, made, err := s.Create(ctx, name); !errors.Is(err, ErrBusy) || !notify.Sleep(ctx, retryPause) {
			return record, made, err
		}
	}
}
