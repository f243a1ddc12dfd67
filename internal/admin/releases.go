package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

// maxRequestIDBytes bounds what a caller can put in a service's release history.
const maxRequestIDBytes = 64

// Rollout is what every request for a release has.
type Rollout struct {
	// ID makes the request safe to repeat. A [Client] sets it.
	ID string `json:"id,omitempty"`
	// Unrehearsed skips the start on a private copy of the state.
	Unrehearsed bool `json:"unrehearsed,omitempty"`
	// Force lets the release serve even if its app seems to ignore the existing state.
	Force bool `json:"force,omitempty"`
	// Secrets are set, beside those that the service has.
	Secrets map[string]string `json:"secrets,omitempty"`
}

// Rollback asks for an earlier release's image and spec, on the present state.
type Rollback struct {
	Rollout
	// To is zero for the last release that had another image or spec.
	To id.Release `json:"to,omitempty"`
	// From, if To is zero, stands for the current release, so that a repeat does not roll back the rollback. A [Client] sets it.
	From id.Release `json:"from,omitempty"`
}

// SecretsChange asks for a release that differs only in its secrets.
type SecretsChange struct {
	Rollout
	Unset []string `json:"unset,omitempty"`
}

// Release is a release as the API shows it, with no value of a secret in any form.
type Release struct {
	Number  id.Release    `json:"number"`
	State   release.State `json:"state"`
	Time    time.Time     `json:"time"`
	Reason  string        `json:"reason"`
	Image   string        `json:"image"`
	Spec    string        `json:"spec"`
	Secrets []string      `json:"secrets"`
	Failure string        `json:"failure,omitempty"`
	Output  []string      `json:"output,omitempty"`
}

func (s *Server) releases(ctx context.Context, name string) ([]Release, error) {
	history, err := s.Host.Releases(ctx, name)
	shown := make([]Release, len(history))
	for i, r := range history {
		shown[i] = Release{
			Number: r.Number, State: r.State, Time: r.Time, Reason: r.Reason, Image: r.ImageDigest, Spec: r.Source,
			Secrets: orEmpty(r.SecretNames()), Failure: r.Failure, Output: r.Output,
		}
	}
	return shown, err
}

// redeploy gives a ready service a new image or spec. The body is a [Deployment],
// and straight after it the packed image, unless that is left out.
func (s *Server) redeploy(r *http.Request, progress func(operator.Progress)) (Deployed, error) {
	service, err := s.ready(r)
	if err != nil {
		return Deployed{}, err
	}
	request, payload, err := readJSON[Deployment](r)
	if err != nil {
		return Deployed{}, err
	}
	code, err := s.admitSuccessor(r.Context(), service, request)
	if err != nil {
		return Deployed{}, err
	}
	if err := request.checkAsNew(); err != nil {
		return Deployed{}, err
	}
	defer s.holdImage(request.ImageDigest)()
	if request.ImageBytes > 0 {
		err = s.receiveImage(r.Context(), service, request, payload)
	} else if request.ReuseImage {
		if err = s.checkReuse(r.Context(), request.ImageDigest); err == nil {
			err = s.reuseImage(r.Context(), service.Tenant, request.ImageDigest)
		}
	} else if !slices.Contains(service.Brief().Images, request.ImageDigest) {
		err = errorf(Conflict, "%s has changed meanwhile; deploy again", service.ID.Name)
	}
	if err != nil {
		return Deployed{}, err
	}
	if err := s.reserveDisk(r.Context(), service.Tenant, service.ID, code.Spec); err != nil {
		return Deployed{}, err
	}
	return s.roll(r.Context(), service, request.Rollout, release.Request{Reason: "deploy", Code: code}, progress)
}

func (s *Server) rollBack(r *http.Request, progress func(operator.Progress)) (Deployed, error) {
	service, request, err := readyWithBody[Rollback](s, r)
	if err != nil {
		return Deployed{}, err
	}
	history, err := s.Host.Releases(r.Context(), service.ID.Name)
	if err != nil { // An earlier try, at another node, may have been recorded.
		return Deployed{}, errorf(Unavailable, "%v", err)
	}
	target, err := history.RollbackTarget(request.To)
	if request.To == 0 && request.From != 0 {
		target, err = history.RollbackFrom(request.From)
	}
	if err != nil {
		return Deployed{}, err
	}
	code, err := s.admitSuccessor(r.Context(), service, Deployment{Spec: target.Source, ImageDigest: target.ImageDigest, Rollout: request.Rollout})
	if err != nil {
		return Deployed{}, err
	}
	code.Spec.NamesAtEth0 = target.Spec.NamesAtEth0 // No spec's text can ask for the names that the target had.
	reason := fmt.Sprint(release.ReasonRollback, target.Number)
	change := release.Request{Reason: reason, Code: code, Variables: target.Variables}
	deployed, err := s.roll(r.Context(), service, request.Rollout, change, progress)
	// A default may have changed since the target ran. A repeat of a rollback that has succeeded is no such case.
	isOtherCode := request.To == 0 || !target.Equal(history.Current().Code) && history.SinceChange()[0].Reason != reason
	if err == nil && isOtherCode && deployed.Release == cmp.Or(request.From, history.Current().Number) {
		return Deployed{}, errorf(Conflict, "nothing was rolled back, since release %d would now run just as release %d "+
			"does; choose another from `driftwell releases %s` with --to", target.Number, deployed.Release, service.ID.Name)
	}
	if err != nil && request.To == 0 && describe(err).Code == Unavailable {
		err = fmt.Errorf("%w. To repeat it, use `driftwell rollback %s --to %d`, since without --to it could undo itself", err, service.ID.Name, target.Number)
	}
	return deployed, err
}

func (s *Server) changeSecrets(r *http.Request, progress func(operator.Progress)) (Deployed, error) {
	service, request, err := readyWithBody[SecretsChange](s, r)
	if err != nil {
		return Deployed{}, err
	}
	if len(request.Unset) > release.MaxSecrets {
		return Deployed{}, errorf(Invalid, "a service has at most %d secrets to unset", release.MaxSecrets)
	}
	names := slices.Concat(slices.Sorted(maps.Keys(request.Secrets)), request.Unset)
	change := release.Request{Reason: release.ReasonSecrets + strings.Join(names, ", "), Unset: request.Unset}
	return s.roll(r.Context(), service, request.Rollout, change, progress)
}

// admitSuccessor returns what a deployment would have a ready service run.
func (s *Server) admitSuccessor(ctx context.Context, service catalog.Service, request Deployment) (*release.Code, error) {
	declared, _, err := s.admit(ctx, request)
	if err != nil {
		return nil, err
	}
	if name := request.target(declared); name != service.ID.Name {
		return nil, errorf(Invalid, "the spec is of %s, and not of %s", name, service.ID.Name)
	}
	return request.code(declared), s.checkSuccessor(service, request, declared)
}

func (d Deployment) code(declared spec.Spec) *release.Code {
	return &release.Code{Source: d.Spec, Spec: declared, ImageDigest: d.ImageDigest}
}

// checkSuccessor refuses a release for any reason that is known before its image is sent.
func (s *Server) checkSuccessor(service catalog.Service, request Deployment, declared spec.Spec) error {
	if request.Import {
		return errorf(Conflict, "%s is already deployed, and neither --import nor a restore replaces a service's state; "+
			"use another name, or delete it first, which erases its data and secrets", declared.Name)
	}
	if err := service.Spec.CheckSuccessor(declared, request.Force); err != nil {
		return errorf(Conflict, "%v", err)
	}
	if request.Primary != "" {
		if err := checkSite(declared, s.Catalog.Nodes(), request.Primary); err != nil {
			return err
		}
	}
	if slices.Equal(service.Spec.Sites, declared.Sites) {
		return nil
	}
	return checkEnoughSites(declared, usable(declared, s.Catalog.Nodes()))
}

// seal adds a rollout's options to a request, and its secrets in encrypted form.
func (s *Server) seal(name string, rollout Rollout, request release.Request) (_ release.Request, err error) {
	if rollout.ID == "" || len(rollout.ID) > maxRequestIDBytes {
		return request, errorf(Invalid, "the request needs an id of up to %d bytes", maxRequestIDBytes)
	}
	request.ID, request.Unrehearsed, request.Forced = rollout.ID, rollout.Unrehearsed, rollout.Force
	request.MayWithhold = s.Peers.Gate().Allows(version.WithheldSecrets)
	request.Set, err = s.Vault.Seal(name, rollout.Secrets)
	if err != nil {
		return request, errorf(Invalid, "%v", err)
	}
	return request, nil
}

// roll has a service's group carry out a request, and then tells every node.
func (s *Server) roll(ctx context.Context, service catalog.Service, rollout Rollout, request release.Request, progress func(operator.Progress)) (Deployed, error) {
	name := service.ID.Name
	request, err := s.seal(name, rollout, request)
	if err != nil {
		return Deployed{}, err
	}
	if err := s.chargeCatalog(ctx, service.Spec); err != nil {
		return Deployed{}, err
	}
	if owner, ok := s.Catalog.Tenant(service.Tenant); ok {
		// Other releases may have come and gone while this one's image was being sent.
		if latest, _ := s.Catalog.Service(name); request.Code != nil {
			if err := s.checkVacancies(ctx, latest, request.Code.Spec); err != nil {
				return Deployed{}, err
			}
		}
		request.DropOldImages = owner.ShortOfImageRoom(s.namedImages(owner.Name), time.Now())
	}
	outcome, err := s.Host.Deploy(ctx, name, request, progress)
	if err != nil {
		return Deployed{}, err
	}
	if id.IsInstance(name) { // It was only restarted, which no other node needs to know.
		service.Release, service.Spec.Stopped = outcome.Number, false
		return Deployed{Summary: s.summarize(service), Warnings: outcome.Warnings}, nil
	}
	service, unaware := s.spread(ctx, service, outcome.Number)
	now, _ := outcome.History.Find(outcome.Number)
	for _, host := range now.Spec.Claims() {
		switch lacks := request.Code != nil && !slices.Contains(service.Spec.Claims(), host); {
		case lacks && service.Release < now.Number: // The host is only reserved, and so leads nowhere.
			return Deployed{}, servingBut("release %d is serving, but not at %s until the catalog has recorded it. "+
				"Deploy again to see whether it has", now.Number, host)
		case lacks && service.Release == now.Number:
			return Deployed{}, errorf(Conflict, "release %d is serving, but not at %s, which had passed to another service; deploy a spec without that host, or any change once it is free", now.Number, host)
		}
	}
	matters := outcome.History.MayBeUndercut(now.Number)
	if matters && len(unaware) > 0 {
		return Deployed{}, servingBut("release %d is serving, but these nodes have not heard of it: %v. "+
			"One that is cut off may answer requests by the old spec until it has. "+
			"Deploy again to see whether all have heard", now.Number, unaware)
	}
	if request.Code != nil && (now.Number == 1 || len(now.Spec.Claims()) > 0) {
		err := checkClaimsSaved(s.Catalog, name, unaware)
		if err != nil {
			return Deployed{}, err
		}
	}
	// A change of secrets takes no host, and needs no catalog.
	if request.Code != nil || len(unaware) == 0 {
		if err := s.confirmHosts(ctx, service, now.Spec.Claims(), unaware); err != nil {
			return Deployed{}, err
		}
	}
	if matters {
		if err := s.Host.MarkHeard(ctx, name, now.Number); err != nil {
			s.Logger.Info("the next deploy will wait for all nodes too", "service", service.ID, "error", err)
		}
	}
	if hasInstances(service) {
		command := status.Command{OnlyPower: request.Power != "", Unchanged: outcome.Unchanged}
		warnings, err := instancesAPI{s}.awaitSweep(ctx, name, now, command, progress)
		if err != nil {
			return Deployed{}, err
		}
		outcome.Warnings = append(outcome.Warnings, warnings...)
	}
	if request.Code != nil {
		err := departure{&s.Config, service, now}.await(ctx, progress)
		if err != nil {
			return Deployed{}, err
		}
	}
	deployed := Deployed{Summary: s.summarize(service), Unchanged: outcome.Unchanged}
	deployed.Warnings = slices.Concat(outcome.Warnings, exposure{&s.Config}.warnings(ctx, &service))
	if len(now.Withheld) > 0 && request.Code != nil {
		deployed.Warnings = append(deployed.Warnings, fmt.Sprintf("No container gets these secrets, since only an "+
			"earlier spec refers to them: %s. `driftwell secrets unset` removes them.", strings.Join(now.Withheld, ", ")))
	}
	deployed.Release, deployed.Image, deployed.Stopped = now.Number, now.ImageDigest, now.Spec.Stopped
	return deployed, nil
}

// spread waits for the primary to publish a release, and gives that record to
// all nodes. It returns the record, and the nodes that may not have it.
func (s *Server) spread(ctx context.Context, service catalog.Service, number id.Release) (_ catalog.Service, unaware []id.Node) {
	waiting, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	var record catalog.Service
	var aware []id.Node
	if s.Catalog.Until(waiting, func() bool {
		record, _ = s.Catalog.Service(service.ID.Name)
		return record.ID == service.ID && record.Release >= number
	}) == nil {
		service, aware = record, s.announce(ctx, record)
	}
	return service, s.nodesOtherThan(aware)
}

func (s *Server) nodesOtherThan(some []id.Node) []id.Node {
	return slices.DeleteFunc(catalog.Names(s.Catalog.Nodes()), func(node id.Node) bool { return slices.Contains(some, node) })
}

// checkClaimsSaved fails unless half of the nodes have saved a service's record. A roll call relies on that to find
// that the catalog has lost it.
func checkClaimsSaved(mirror *catalog.Catalog, name string, unaware []id.Node) error {
	if 2*len(unaware) <= len(mirror.Nodes()) {
		return nil
	}
	return servingBut("%s is serving, but most nodes have not heard of it: %v. If the catalog were restored now, "+
		"it could give its name or hosts away. Deploy again when half of the nodes are up", name, unaware)
}

// confirmHosts fails if a node that has not heard of a deploy may lead one of its hosts to the service that had it before.
func (s *Server) confirmHosts(ctx context.Context, record catalog.Service, hosts []string, unaware []id.Node) error {
	name := record.ID.Name
	if len(unaware) == 0 {
		s.settleHosts(ctx, record)
		return nil
	}
	host, err := s.Catalog.Vacated(ctx, name, hosts)
	if err != nil {
		return fmt.Errorf("%s is serving, but it is not known whether all nodes lead its hosts to it; deploy again: %w", name, err)
	} else if host != "" {
		return servingBut("%s is serving, but these nodes have not heard of it: %v. "+
			"One that is cut off may lead %s to the service that had it before. "+
			"Deploy again to see whether all have heard", name, unaware, host)
	}
	return nil
}

// settleHosts is for a record that all nodes have. They are told of those that had its hosts before, or they might lead the hosts back there later.
func (s *Server) settleHosts(ctx context.Context, record catalog.Service) {
	former, err := s.Catalog.FormerHolders(ctx, record)
	for name, lost := range former {
		if other, _ := s.Catalog.Service(name); err == nil && len(s.nodesOtherThan(s.announce(ctx, other))) == 0 {
			other.Vacancies = lost
			err = s.Catalog.SettleHosts(ctx, other)
		}
	}
	if err = cmp.Or(err, s.Catalog.SettleHosts(ctx, record)); err != nil {
		s.Logger.Info("a later deploy may wait for all nodes needlessly", "service", record.ID, "error", err)
	}
}
