package admin

// These list and make a service's instances, and wait for its releases to reach them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/spec"
)

// headerInstances marks a response about a service that has instances, and names that service.
const headerInstances = "Driftwell-Instances-Of"

// Instances is a node's way to the instances of services. Package instances describes its methods.
type Instances interface {
	Page(ctx context.Context, service string, from int) (records []catalog.Service, next int, _ error)
	AllReady(ctx context.Context, service string) ([]catalog.Service, error)
	Standing(ctx context.Context, service string) (status.Standing, error)
	AcceptLoss(ctx context.Context, service string) error
	Close(ctx context.Context, service string) error
	IsClosed(ctx context.Context, service string) bool
	MarkEmptied(ctx context.Context, service string) error
	Status(context.Context, catalog.Service) status.Instances
	CreateInTurn(ctx context.Context, name string) (_ catalog.Service, made bool, _ error)
	FoundFrom(
		ctx context.Context, name string, first release.Request,
		supply func(context.Context, catalog.Service) (founding.Material, error), progress func(operator.Progress),
	) (catalog.Service, error)
}

// Instance is one key of a service, as its directory has it.
type Instance struct {
	Key     string        `json:"key"`
	State   catalog.State `json:"state"`
	Release id.Release    `json:"release"`
	// Current is set if it runs the service's release.
	Current bool `json:"current"`
	// Primary and Members are the last that were published. Down has those of the members that do not answer.
	Primary status.Place `json:"primary"`
	Members []id.Node    `json:"members"`
	Down    []id.Node    `json:"down,omitempty"`
}

// Made is the result of asking for an instance.
type Made struct {
	Instance
	// Existed says that the key had one already.
	Existed bool `json:"existed"`
}

type instancePage struct {
	Instances []Instance `json:"instances"`
	// Next is what to give as "from" for the following page. The last has none.
	Next int `json:"next,omitempty"`
}

// instancesAPI answers for the instances of all services.
type instancesAPI struct{ *Server }

func hasInstances(s catalog.Service) bool { return s.Spec.OnlyListsInstances(s.ID.Name) }

// forService keeps a route from instances, which take all that it changes from their service.
func forService(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if name := r.PathValue("name"); id.IsInstance(name) {
			writeError(w, errWholeService(name))
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func errWholeService(name string) error {
	return errorf(Invalid, "that is done to a whole service, and not to one instance; name %s instead of %s",
		id.ParentOf(name), name)
}

// checkHasData refuses a service whose own state is only where its releases are tried.
func checkHasData(service catalog.Service) error {
	if hasInstances(service) {
		return errDataInInstances(service.ID.Name)
	}
	return nil
}

func errDataInInstances(name string) error {
	return errorf(Invalid, "%s keeps its data in its instances, so name one as %[1]s/KEY; "+
		"`driftwell instances %[1]s` lists them", name)
}

func (a instancesAPI) parent(r *http.Request) (catalog.Service, error) {
	service, err := a.ready(r)
	if err == nil && !hasInstances(service) {
		err = errorf(Invalid, "the spec of %s has no `instances`", service.ID.Name)
	}
	return service, err
}

func (a instancesAPI) describe(parent, record catalog.Service) Instance {
	primary, _ := a.Catalog.Node(record.Primary)
	return Instance{
		Key: id.KeyOf(record.ID.Name), State: record.State, Release: record.Release,
		Current: record.Origin == parent.Origin, Primary: status.Place{Node: record.Primary, Site: primary.Site},
		Members: record.Members, Down: slices.DeleteFunc(slices.Clone(record.Members), a.Peers.Alive),
	}
}

func (a instancesAPI) list(r *http.Request) (instancePage, error) {
	parent, err := a.parent(r)
	if err != nil {
		return instancePage{}, err
	}
	from, err := strconv.Atoi("0" + r.FormValue("from"))
	if err != nil {
		return instancePage{}, errorf(Invalid, "from must be the next of an earlier page")
	}
	records, next, err := a.Instances.Page(r.Context(), parent.ID.Name, from)
	page := instancePage{Instances: []Instance{}, Next: next}
	for _, record := range records {
		page.Instances = append(page.Instances, a.describe(parent, record))
	}
	return page, err
}

func (a instancesAPI) create(r *http.Request) (Made, error) {
	parent, err := a.parent(r)
	if err != nil {
		return Made{}, err
	}
	if err := spec.CheckKey(r.PathValue("key")); err != nil {
		return Made{}, errorf(Invalid, "%v", err)
	}
	record, made, err := a.Instances.CreateInTurn(r.Context(), id.InstanceOf(parent.ID.Name, r.PathValue("key")))
	return Made{a.describe(parent, record), !made}, err
}

// addStatus says how a service's instances stand.
func (a instancesAPI) addStatus(ctx context.Context, parent catalog.Service, to *status.Service) {
	if to.Primary.Node == "" {
		to.Instances = &status.Instances{
			Uncounted: true, Max: parent.Spec.Instances.Max,
			Problem: "the instances cannot be counted, or made, without this primary",
		}
		return
	}
	all := a.Instances.Status(ctx, parent)
	to.Instances = &all
	if len(all.Failed) > 0 {
		to.Warnings = append(to.Warnings, status.Standing{
			Release: to.Release, Instances: all.Count, Current: all.Current, Failed: all.Failed, Halted: all.Halted,
		}.DescribeFailures(parent.ID.Name))
	}
}

// awaitSweep returns nil once a command has succeeded in every instance.
func (a instancesAPI) awaitSweep(
	ctx context.Context, name string, wanted release.Release, command status.Command, progress func(operator.Progress),
) (warnings []string, _ error) {
	const restFactor = 4 // Each question has the directory read all its rows.
	limits := wanted.Spec.Limits
	stall := operator.NewStall(limits.RequestTimeout + wanted.Spec.StopTime() + limits.StartTimeout + time.Minute)
	var pause notify.Backoff
	for reached := (operator.Progress{Phase: "updating the instances", Items: true}); ; {
		asked := time.Now()
		switch s, err := a.Instances.Standing(ctx, name); {
		case errors.Is(err, catalog.ErrUnknownService):
			return nil, errReplaced(name)
		case err != nil:
		case s.Release != wanted.Number:
			return nil, errorf(Conflict, "release %d has taken the place of release %d", s.Release, wanted.Number)
		case s.Halted || s.Done:
			if warnings, err = s.Outcome(name, command); err != nil {
				return nil, errorf(Failed, "%v", err)
			} else if !s.Sealed {
				return append(warnings, a.warnOfLostRoom(name, wanted)...), nil
			}
		default:
			reached.Done, reached.Total = int64(cmp.Or(s.Settled, s.Current)), int64(s.Instances)
		}
		progress(reached)
		if !stall.Advances(reached) && stall.Over() {
			return nil, errorf(Failed, "release %d runs in %d of %d instances, and has reached no other for %v. They get it "+
				"once they answer; see `driftwell status %s`", wanted.Number, reached.Done, reached.Total, stall.Patience, name)
		}
		rest := min(restFactor*time.Since(asked), peerTimeout)
		if !notify.Sleep(ctx, max(rest, pause.Next(settlePoll, 2*time.Second))) {
			return nil, context.Cause(ctx)
		}
	}
}

// warnOfLostRoom is for a release that a restore or a recovery has brought, and that its tenant had no room for.
func (a instancesAPI) warnOfLostRoom(name string, serving release.Release) []string {
	record, _ := a.Catalog.Service(name)
	if granted := record.Spec.Instances.Max; record.Release == serving.Number && granted < serving.Spec.Instances.Max {
		return []string{fmt.Sprintf("It may have only %d instances, since the tenant's other services have the rest. "+
			"Deploy any change once there is room.", granted)}
	}
	return nil
}

// Instances returns those of a service, by key.
func (c *Client) Instances(ctx context.Context, name string) ([]Instance, error) {
	all := []Instance{}
	for from := 0; ; {
		page, err := ask[instancePage](ctx, c, "GET", fmt.Sprint(servicePath(name), "/instances?from=", from), nil)
		if err != nil {
			return nil, err
		}
		if all, from = append(all, page.Instances...), page.Next; from == 0 {
			slices.SortFunc(all, func(a, b Instance) int { return strings.Compare(a.Key, b.Key) })
			return all, nil
		}
	}
}

// CreateInstance returns once the instance NAME/KEY is ready.
func (c *Client) CreateInstance(ctx context.Context, name string) (Made, error) {
	return ask[Made](ctx, c, "PUT", servicePath(id.ParentOf(name))+"/instances/"+url.PathEscape(id.KeyOf(name)), nil)
}
