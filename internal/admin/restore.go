package admin

// A restore from an archive, and a fork. Both first build the whole volume on this node, beside all that runs.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

// Restoration asks for a service that begins at a moment of the history of the name in the path.
type Restoration struct {
	Moment MomentRequest `json:"moment"`
	// Version is the one that the asker was told of. It is zero for the present.
	Version id.Version `json:"version"`
	// Shown sums up the [Moment.Spec] that the asker was told of, with the safeguards that the service had then.
	// If it is empty, the deployment's own spec must have the present ones.
	Shown string `json:"shown,omitempty"`
	// Deployment has the new service's spec, and so its name, and any secrets that it is to be given.
	Deployment Deployment `json:"deployment"`
	// Replaces is, for a restore in place, the incarnation that is to be set aside.
	Replaces id.Incarnation `json:"replaces,omitempty"`
	// Fork makes a service that has nothing to do with the first one's clients: it does not know their session tokens,
	// nor the keys that ran after the moment. It gets the first one's secrets only WithSecrets.
	Fork        bool `json:"fork,omitempty"`
	WithSecrets bool `json:"with_secrets,omitempty"`
	// Force goes on if the replaced group does not confirm that it has stopped, or the later keys cannot be read.
	Force bool `json:"force,omitempty"`
	// Blank is for one of [Moment.LaterKeys]. It gets a new instance, which knows only the keys that ran.
	Blank bool `json:"blank,omitempty"`
}

// Restored is the result of a restore or a fork.
type Restored struct {
	Deployed
	From Moment `json:"from"`
	// StoppedAt is, for a restore in place, when the replaced service stopped. A restore to that time undoes this one.
	StoppedAt time.Time `json:"stopped_at,omitzero"`
	// Unarchived is set if the archive may not reach that time, so that it cannot undo this.
	Unarchived bool `json:"unarchived,omitempty"`
	// Warning says which keys or hosts the service lacks.
	Warning string `json:"warning,omitempty"`
}

// restoration is one that is under way.
type restoration struct {
	archives
	Restoration
	r        *http.Request
	progress func(operator.Progress)

	givenSecrets map[string]string
	imageBytes   int64

	moment     *restore.Moment
	declared   spec.Spec
	owner      id.Tenant
	staged     *founding.Staged
	history    release.History
	ledger     *ledger.Ledger
	warnings   []string
	stoppedAt  time.Time
	unarchived bool
}

func (x *restoration) warn(format string, args ...any) {
	x.warnings = append(x.warnings, fmt.Sprintf(format, args...))
}

func (x *restoration) warnPassed(claim string) {
	x.warn("It is not served at %s, which has passed to another service.", claim)
}

func (a archives) restore(r *http.Request, progress func(operator.Progress)) (Restored, error) {
	request, _, err := readJSON[Restoration](r)
	if err != nil {
		return Restored{}, err
	}
	// A history takes an ID that it knows for a repeat, and would go on with a spec that has not been admitted.
	request.Deployment.ID = rand.Text()
	x := &restoration{archives: a, Restoration: request, r: r, progress: progress}
	x.givenSecrets = request.Deployment.Secrets
	if x.Blank {
		return x.makeBlank(r.Context())
	}
	if err := x.check(r.Context()); err != nil {
		return Restored{}, err
	}
	x.staged, err = a.Restorer.Stage(x.owner)
	if err != nil {
		return Restored{}, err
	}
	defer x.staged.Discard()
	defer a.holdImage(x.Deployment.ImageDigest)()
	if err := x.prepare(r.Context()); err != nil {
		return Restored{}, fmt.Errorf("nothing was changed: %w", err)
	}
	finish := x.replace
	if x.Replaces == 0 {
		finish = x.create
	}
	deployed, err := finish(r.Context())
	warning := strings.Join(x.warnings, " ")
	return Restored{deployed, x.describe(x.moment, x.Moment.At), x.stoppedAt, x.unarchived, warning}, err
}

// check refuses all that it can before any work is done.
func (x *restoration) check(ctx context.Context) (err error) {
	x.moment, _, err = x.archives.moment(x.r, x.Moment)
	if err != nil {
		return err
	}
	m, request := x.moment, &x.Deployment
	if m.Plan == nil && (!x.Fork || x.Replaces != 0) {
		return errorf(Invalid, "a restore needs a time")
	}
	if m.Version != x.Version || m.Code.ImageDigest != request.ImageDigest {
		return errorf(Conflict, "the history of %s has changed since this command was given; give it again", m.Name)
	}
	request.Tenant, request.ImageBytes = cmp.Or(request.Tenant, m.Code.Tenant), math.MaxInt64
	request.Import, request.Restore = false, false
	x.declared, x.owner, err = x.admit(ctx, *request)
	if err != nil {
		return err
	}
	if self, _ := x.Catalog.Node(x.self); !x.declared.AllowsSite(self.Site) {
		return errorf(Invalid, "the spec of %s confines it to %s", x.declared.Name, join(x.declared.Sites))
	}
	if err := x.checkShown(); err != nil {
		return err
	}
	if !x.Fork || x.WithSecrets {
		request.Secrets = restore.Overlay(m.Secrets(), x.givenSecrets)
	}
	replaced := id.Service{Name: request.target(x.declared), Incarnation: x.Replaces}
	then, _ := spec.Parse("", []byte(m.Spec)) // It has been deployed.
	fromDirectory := then.OnlyListsInstances(m.Name)
	toDirectory := x.declared.HasInstances() && request.Key == ""
	switch {
	case fromDirectory && (!toDirectory || x.Fork || replaced.Name != m.Name):
		return errDataInInstances(m.Name)
	case toDirectory && !fromDirectory:
		return errDataInInstances(replaced.Name)
	case x.Replaces == 0:
		if existing, _ := x.Catalog.Service(replaced.Name); existing.Runs(existing.ID) && existing.ID.Incarnation != 0 {
			return errorf(Conflict, "a service named %q already exists", replaced.Name)
		}
	case m.Record.Contested():
		return errorf(Conflict, "%v", catalog.ErrContested)
	case x.Fork || m.Record.ID != replaced || m.Record.State != catalog.Ready:
		return errReplaced(replaced.Name)
	case hasInstances(m.Record) != toDirectory:
		return errorf(Conflict, "%s cannot gain or lose `instances` in place, and at that time the name was of a "+
			"service of the other kind; delete it first, or restore the data under another name", m.Name)
	case toDirectory && m.Answers() && x.Instances.IsClosed(ctx, m.Name):
		return errorf(Conflict, "a delete has begun to stop the instances of %s, and this would not start them; finish "+
			"it with `driftwell delete %[1]s`, and a restore then brings them all back", m.Name)
	case !m.Answers() && !m.IsStranded && !x.Force:
		return errNotStopped(m.Name, m.Silence)
	}
	return nil
}

// checkShown refuses a spec that was drawn up before a deploy changed `private`, `sites` or `archive`.
func (x *restoration) checkShown() error {
	m := x.moment
	isCurrent := x.Shown == sumOf(m.Spec)
	if x.Shown == "" {
		guarded, err := m.WithSafeguards(x.Deployment.Spec)
		if err != nil {
			return err
		}
		isCurrent = guarded == x.Deployment.Spec || x.Deployment.target(x.declared) != m.Name
	}
	if !isCurrent {
		return errorf(Conflict, "nothing was changed: `private`, `sites` or `archive` of %s has changed since this "+
			"command was given; give it again", m.Name)
	}
	return nil
}

func sumOf(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func errNotStopped(name string, why error) error {
	return errorf(Unavailable, "the members of %s do not confirm that they have stopped, though they may yet (%v); "+
		"restore again, with --force if they are gone for good", name, why)
}

// prepare builds the volume, with the keys that have run since, and stores the image.
func (x *restoration) prepare(ctx context.Context) (err error) {
	x.history, err = x.moment.Fill(ctx, x.staged, x.progress)
	if err != nil {
		return err
	}
	if former := x.history.Current().Spec; !x.declared.MountsAs(former) {
		return errorf(Invalid, "the state is in %s; restore it with those directories, and then deploy the new spec",
			former.Replicated())
	}
	if err := x.moment.ReadImage(ctx, func(pack io.Reader) error {
		meter := &operator.Meter{Report: func(p operator.Progress) { x.imageBytes = p.Done }}
		return x.receiveImage(ctx, catalog.Service{Tenant: x.owner}, x.Deployment, io.TeeReader(pack, meter))
	}); err != nil {
		return err
	}
	if err := x.checkFiles(x.Deployment, x.declared); err != nil || x.Fork {
		return err
	}
	x.ledger, err = founding.OpenLedger(x.staged.Head, x.declared)
	if err != nil {
		return err
	}
	if err := x.excuseKeys(ctx, x.carryKeys(ctx)); err != nil {
		return err
	}
	_, err = x.staged.Volume.Checkpoint() // now, and not while the service is stopped
	return err
}

// excuseKeys turns a failure to read the later keys into a warning, if the restore is forced.
func (x *restoration) excuseKeys(ctx context.Context, err error) error {
	if err != nil && (!x.Force || ctx.Err() != nil) {
		return fmt.Errorf("the keys that ran after that time cannot be read, and --force goes on without them: %w", err)
	} else if err != nil {
		x.warn("A retry of a later write may run again, since the later keys could not be read: %v.", err)
	}
	return nil
}

// carryKeys also looks in this cluster's archive, if the moment is from another's and the name has been used here.
func (x *restoration) carryKeys(ctx context.Context) error {
	err := x.moment.CarryKeys(ctx, x.ledger, x.progress)
	former, _ := x.Catalog.Service(x.Deployment.target(x.declared))
	wasHere := former.ID.Incarnation != 0 && former.ID.Name == x.moment.Name
	if !wasHere || x.moment.Archive.Key == x.Restorer.Stores.Key {
		return err
	}
	here, openErr := x.moment.ContinuedBy(former, x.declared.Archive, x.Deployment.Secrets)
	if openErr != nil {
		return errors.Join(err, openErr)
	}
	return errors.Join(err, here.CarryKeys(ctx, x.ledger, x.progress))
}

func (x *restoration) reason() string {
	verb := "restore"
	if x.Fork {
		verb = "fork"
	}
	return fmt.Sprintf("%s of %s at %s", verb, x.moment.Name, archive.FormatTime(x.moment.Time))
}

// heed is [Server.heedMarks] for the moment.
func (x *restoration) heed(next *release.Request) (warnings []string, _ error) {
	return x.heedMarks(next, operator.MarksOf(x.moment.Name, x.history), x.Deployment.target(x.declared), x.Force)
}

// create gives the volume a name that is free, as a first deploy.
func (x *restoration) create(context.Context) (Deployed, error) {
	former := x.history.Current()
	first := release.Request{
		Reason: x.reason(), Code: x.Deployment.code(x.declared), EarlierCallers: x.history.Callers(),
		FormerHosts: slices.Concat([]string{former.Spec.Name}, former.Spec.Hosts, former.FormerHosts),
		Confined:    former.ConfinedWith(x.moment.LatestConfined()),
	}
	// No request may make an empty instance for a key before its own has been restored.
	first.Code.Spec.Stopped = x.declared.HasInstances()
	x.Deployment.Force = x.Force
	warnings, err := x.heed(&first)
	if err != nil {
		return Deployed{}, err
	}
	x.warnings = append(x.warnings, warnings...)
	if !x.Fork && x.Deployment.Key == "" && x.declared.Name == former.Spec.Name {
		for _, claim := range x.declared.Claims() {
			if slices.Contains(former.Spec.Claims(), claim) && x.Catalog.LeadsElsewhere(claim, x.declared.Name) {
				x.Deployment.lostClaims = append(x.Deployment.lostClaims, claim)
				x.warnPassed(claim)
			}
		}
	}
	return x.deployFirst(x.r, x.Deployment, x.owner, first, x.progress,
		func(ctx context.Context, service catalog.Service) (founding.Material, error) {
			if x.Fork {
				return founding.Material{Staged: x.staged}, nil
			}
			err := cmp.Or(x.ledger.ForgetExpired(), x.Catalog.RecordSources(ctx, service.ID, x.moment.Sources()))
			return founding.Material{Staged: x.staged}, err
		})
}

// Restore carries out a restore or a fork of the named service, from a moment that was chosen.
func (c *Client) Restore(
	ctx context.Context, name string, chosen Moment, request Restoration, progress func(operator.Progress),
) (Restored, error) {
	if err := c.checkVouchedForSecrets(ctx); err != nil {
		return Restored{}, err
	}
	request.Moment.At, request.Moment.Ago, request.Version = chosen.Asked, nil, chosen.Version
	request.Moment.Chosen, request.Shown = true, sumOf(chosen.Spec)
	deployment := &request.Deployment
	deployment.ID, deployment.ImageDigest = rand.Text(), chosen.ImageDigest
	deployment.Tenant = cmp.Or(deployment.Tenant, chosen.Tenant)
	planned, err := ask[plan](ctx, c, "POST", servicePath(name)+"/restorations/plans", request)
	if err != nil {
		return Restored{}, err
	}
	deployment.Follows = planned.Follows
	path := servicePath(name) + "/restorations"
	restored, err := follow[Restored](ctx, c, c.addressOf(planned.Founder), path, request, progress)
	if isLost(err) || err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w; no data is lost, and `driftwell events` shows whether the command must be given again", err)
	}
	return restored, err
}

// planRestoration chooses the node that is to carry one out. A service that is replaced keeps its site if it can.
func (a archives) planRestoration(r *http.Request, request Restoration) (plan, error) {
	declared, owner, err := a.admit(r.Context(), request.Deployment)
	if err != nil {
		return plan{}, err
	}
	var existing catalog.Service
	if err := settle(r.Context(), errDeploying, func() (err error) {
		existing, err = a.clearStale(r.Context(), request.Deployment.target(declared))
		return err
	}); err != nil {
		return plan{}, err
	}
	site := request.Deployment.Primary
	for _, node := range a.alive(usable(declared, a.Catalog.Nodes())) {
		// In the middle of an upgrade, only an upgraded node carries out a restore.
		if request.Replaces != 0 && node.Name == existing.Primary && node.Protocol >= version.Newest {
			site = cmp.Or(site, node.Site)
		}
	}
	sitesUp := declared.Voters()
	if request.Replaces != 0 { // Otherwise the loss of one site could leave half a restore stopped.
		sitesUp = sitesToServe(declared.F)
	}
	founder, err := a.awaitFounder(r.Context(), declared, owner, site, sitesUp)
	founder = catalog.Node{Name: founder.Name, Site: founder.Site, Admin: founder.Admin}
	return plan{Founder: founder, Follows: &existing.ID.Incarnation}, err
}
