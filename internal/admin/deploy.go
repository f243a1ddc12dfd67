package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/spec"
)

var errDeploying = errorf(Conflict, "a deploy of that name is already running; wait for it, or end it with `driftwell delete`")

// deploy carries out a service's first deploy, which founds it on this node. The body is a [Deployment],
// and straight after it any packed image and then any tar to import.
func (s *Server) deploy(r *http.Request, progress func(operator.Progress)) (Deployed, error) {
	request, payload, err := readJSON[Deployment](r)
	if err != nil {
		return Deployed{}, err
	}
	end, err := s.intake.deploys.Await(r.Context(), string(callerOf(r.Context()).Tenant), sayWaiting(progress))
	if err != nil {
		return Deployed{}, err
	}
	defer end()
	declared, owner, err := s.admitGiven(r.Context(), request, s.presumeUnused) // Creating its record confirms that.
	if err != nil {
		return Deployed{}, err
	}
	if request.Key != "" && !request.Restore {
		return Deployed{}, errWholeService(request.target(declared))
	}
	if err := request.checkAsNew(); err != nil && !request.Restore {
		return Deployed{}, err
	}
	first := release.Request{Reason: "deploy", Code: request.code(declared)}
	var warnings []string
	if request.Restore {
		first.Reason, first.EarlierCallers, first.FormerHosts = "restore", request.Callers, request.Hosts
		first.Confined = request.ConfinedSecrets
		warnings, err = s.heedMarks(&first, request.marks(), request.target(declared), request.Force)
		if err != nil {
			return Deployed{}, err
		}
		if err := s.checkSafeguards(r.Context(), request, declared); err != nil {
			return Deployed{}, err
		}
		for _, caller := range request.Callers {
			if err := spec.CheckCaller(caller); err != nil {
				return Deployed{}, release.Refusef("the backup's idempotency.caller: %v", err)
			}
		}
	}
	defer s.holdImage(request.ImageDigest)()
	obtainImage := func(ctx context.Context, service catalog.Service) error {
		return s.receiveImage(ctx, service, request, payload)
	}
	if request.ReuseImage {
		if err := s.checkReuse(r.Context(), request.ImageDigest); err != nil {
			return Deployed{}, err
		}
		var charging errgroup.Group // while the service is being recorded
		charging.Go(func() error { return s.reuseImage(r.Context(), owner, request.ImageDigest) })
		obtainImage = func(context.Context, catalog.Service) error { return charging.Wait() }
	}
	deployed, err := s.deployFirst(r, request, owner, first, progress,
		func(ctx context.Context, service catalog.Service) (founding.Material, error) {
			if err := obtainImage(ctx, service); err != nil {
				return founding.Material{}, err
			}
			return s.receive(ctx, service, request, payload)
		})
	deployed.Warnings = append(deployed.Warnings, warnings...)
	return deployed, err
}

// supply gets all that a new service begins with, but for its release.
type supply func(context.Context, catalog.Service) (founding.Material, error)

// deployFirst records a service that has been admitted, and founds it on this node.
func (s *Server) deployFirst(
	r *http.Request, request Deployment, owner id.Tenant, first release.Request,
	progress func(operator.Progress), supply supply,
) (Deployed, error) {
	isLost := func(claim string) bool { return slices.Contains(request.lostClaims, claim) }
	declared := first.Code.Spec.WithoutClaims(isLost)
	first, err := s.seal(declared.Name, request.Rollout, first)
	if err != nil {
		return Deployed{}, err
	}
	if err := checkFirstSecrets(request, first); err != nil {
		return Deployed{}, err
	}
	self, _ := s.Catalog.Node(s.self)
	if _, err := s.awaitFounder(r.Context(), declared, owner, self.Site, declared.Voters()); err != nil {
		return Deployed{}, err
	}
	if request.Key != "" {
		return instancesAPI{s}.found(r, request.target(declared), first, progress, supply)
	}
	if err := s.chargeCatalog(r.Context(), declared); err != nil {
		return Deployed{}, err
	}
	deploy, releaseName, err := s.holdName(r.Context(), declared.Name)
	if err != nil {
		return Deployed{}, err
	}
	defer releaseName()

	former, _ := s.Catalog.Service(declared.Name)
	if err := s.reserveDisk(r.Context(), owner, reservedAs(declared.Name, former), declared); err != nil {
		return Deployed{}, err
	}
	// If a change to the catalog were cut short, its outcome would be unknown.
	steady := context.WithoutCancel(r.Context())
	service, err := s.Catalog.CreateAfter(steady, owner, declared, request.ImageDigest, s.self, request.Follows)
	if err != nil {
		return Deployed{}, err
	}
	s.Catalog.Flush()
	founded, err := s.found(r, service, first, progress, supply)
	if err != nil {
		deploy.hasFailed.Store(true)
		if failure := s.abandon(steady, s.Catalog.Withdraw, service, err.Error()); failure != nil {
			s.Logger.Warn("a failed deploy will be cleared up later", "service", service.ID, "error", failure)
		}
		return Deployed{}, err
	}
	if service, err = s.Catalog.ActivateWith(steady, service.ID, founded); err != nil {
		return Deployed{}, fmt.Errorf("the deploy could not be confirmed, and is undone unless `driftwell list` shows it as ready: %w", err)
	}
	unaware := s.nodesOtherThan(s.announce(steady, service))
	s.Events.Record(declared.Name, "deployed", fmt.Sprintf("incarnation %d runs the image %s", service.ID.Incarnation, service.ImageDigest))
	err = cmp.Or(s.confirmHosts(steady, service, declared.Claims(), unaware),
		checkClaimsSaved(s.Catalog, declared.Name, unaware))
	if err != nil {
		return Deployed{}, err
	}
	return Deployed{Summary: s.summarize(service), Warnings: exposure{&s.Config}.warnings(steady, &service)}, nil
}

// found starts the service while its record is being announced, and returns when both are done.
// It gives up if the client goes or another node abandons the deploy.
func (s *Server) found(
	r *http.Request, service catalog.Service, first release.Request, progress func(operator.Progress), supply supply,
) (founded catalog.Group, err error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	go func() {
		_ = s.Catalog.Until(ctx, func() bool {
			now, _ := s.Catalog.Service(service.ID.Name)
			return now.ID != service.ID || now.State == catalog.Deleted
		})
		cancel(errorf(Conflict, "the deploy was ended from elsewhere; `driftwell events %s` says why", service.ID.Name))
	}()

	var announcing errgroup.Group
	announcing.Go(func() error {
		s.announce(ctx, service)
		refusal := s.checkCount(service.Tenant, service.ID.Name)
		if refusal != nil {
			cancel(refusal)
		}
		return refusal
	})
	defer func() { err = cmp.Or(announcing.Wait(), err) }()

	material, err := supply(ctx, service)
	if err != nil {
		return founded, err
	}
	material.First = first
	end, err := s.intake.foundings.Await(ctx, string(callerOf(ctx).Tenant), sayWaiting(progress))
	if err != nil {
		return founded, err
	}
	defer end()
	founded, err = s.Host.Create(ctx, service, material, progress)
	return founded, cmp.Or(context.Cause(ctx), err)
}

// receive takes what follows the image in a deploy's payload, which is the state.
func (s *Server) receive(
	ctx context.Context, service catalog.Service, request Deployment, payload io.Reader,
) (material founding.Material, _ error) {
	if request.Restore {
		if err := s.checkFiles(request, service.Spec); err != nil {
			return material, err
		}
		if err := s.Catalog.RecordSources(ctx, service.ID, request.Sources); err != nil {
			return material, err
		}
	}
	if request.Import {
		material.State, material.Restored, material.Marks = payload, request.Restore, request.Marks
		material.SkippedJobs = request.SkippedJobs
	}
	if service.Tenant != "" {
		owner, _ := s.Catalog.Tenant(service.Tenant)
		material.LedgerBytes = max(owner.Resources.DiskBytes, service.Spec.Limits.LedgerBytes)
	}
	return material, nil
}

// abandon undoes a deploy: the tombstone that end leaves makes every node give up what it has.
func (s *Server) abandon(ctx context.Context, end func(context.Context, id.Service) (catalog.Service, error), service catalog.Service, reason string) error {
	tombstone, err := end(ctx, service.ID)
	if err != nil {
		return err
	}
	s.announce(ctx, tombstone)
	s.Events.Record(service.ID.Name, "deploy-abandoned", reason)
	return nil
}

// clearStale abandons the deploy of a name if its founder is no longer running
// it, and returns the record, which is then ready or a tombstone.
//
// A founder that is only cut off loses its deploy too. That is safe, since the
// service has taken no request, and the catalog refuses to activate it. If the record
// is only an old one, the service's own outranks the tombstone.
func (s *Server) clearStale(ctx context.Context, name string) (catalog.Service, error) {
	service, err := s.Catalog.Fetch(ctx, name)
	if err != nil || service.State != catalog.Creating {
		return service, err
	}
	asking, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	running, err := peer.CallJSON[bool](asking, s.Peers, service.Founder, methodDeploying, name)
	if running || err != nil && s.Peers.Alive(service.Founder) {
		return service, errDeploying
	}
	err = s.abandon(ctx, s.Catalog.Abandon, service, fmt.Sprintf("%s stopped before it had finished the deploy", service.Founder))
	if errors.Is(err, catalog.ErrConflict) {
		return service, errDeploying // it finished meanwhile, so the caller must look again
	}
	service.State = catalog.Deleted
	return service, err
}

// clearDeploy is for a client that has lost its deploy's node. It returns what
// became of the deploy.
func (s *Server) clearDeploy(r *http.Request) (summary Summary, err error) {
	err = settle(r.Context(), errDeploying, func() error {
		service, err := s.clearStale(r.Context(), r.PathValue("name"))
		if record, _ := s.Catalog.Service(r.PathValue("name")); err == nil && record.State == catalog.Deleted {
			s.announce(r.Context(), record) // Its founder may have given it up, and not yet have told every node.
		}
		summary = s.summarize(service)
		return err
	})
	if err == nil { // The founder may not have told all nodes yet.
		if record, err := s.Catalog.Fetch(r.Context(), r.PathValue("name")); err == nil {
			s.announce(r.Context(), record)
		}
	}
	return summary, err
}
