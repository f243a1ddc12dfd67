package admin

// A restore from an archive, and a fork. Both first build the whole volume on this node, beside all that runs.

import (
	"cmp"
	"context"
	"crypto/rand"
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
)

// Restoration asks for a service that begins at a moment of the history of the name in the path.
type Restoration struct {
	Moment MomentRequest `json:"moment"`
	// Version is the one that the asker was told of. It is zero for the present.
	Version id.Version `json:"version"`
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

func (a archives) restore(r *http.Request, progress func(operator.Progress)) (Restored, error) {
	request, _, err := readJSON[Restoration](r)
	if err != nil {
		return Restored{}, err
	}
	x := &restoration{archives: a, Restoration: request, r: r, progress: progress}
	if err := x.check(r.Context()); err != nil {
		return Restored{}, err
	}
	if x.staged, err = a.Restorer.Stage(x.owner); err != nil {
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
	if x.moment, _, err = x.archives.moment(x.r, x.Moment); err != nil {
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
	if x.declared, x.owner, err = x.admit(ctx, *request); err != nil {
		return err
	}
	if self, _ := x.Catalog.Node(x.self); !x.declared.AllowsSite(self.Site) {
		return errorf(Invalid, "the spec of %s confines it to %s", x.declared.Name, join(x.declared.Sites))
	}
	if !x.Fork || x.WithSecrets {
		request.Secrets = restore.Overlay(m.Secrets(), request.Secrets)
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
	case !m.Answers() && !x.Force:
		return errNotStopped(m.Name, m.Silence)
	}
	return nil
}

func errNotStopped(name string, why error) error {
	return errorf(Unavailable, "the members of %s do not confirm that they have stopped, though they may yet (%v); "+
		"restore again, with --force if they are gone for good", name, why)
}

// prepare builds the volume, with the keys that have run since, and stores the image.
func (x *restoration) prepare(ctx context.Context) (err error) {
	if x.history, err = x.moment.Fill(ctx, x.staged, x.progress); err != nil {
		return err
	}
	if former := x.history.Current().Spec; !slices.Equal(former.Directories(), x.declared.Directories()) {
		return errorf(Invalid, "the state is in %s; restore it with those directories, and then deploy the new spec",
			former.Replicated())
	}
	if err := x.moment.ReadImage(ctx, func(pack io.Reader) error {
		return x.receiveImage(ctx, catalog.Service{Tenant: x.owner}, x.Deployment, pack)
	}); err != nil || x.Fork {
		return err
	}
	if x.ledger, err = x.Restorer.OpenLedger(x.staged, x.declared); err != nil {
		return err
	}
	err = x.carryKeys(ctx)
	if err != nil && (!x.Force || ctx.Err() != nil) {
		return fmt.Errorf("the keys that ran after that time cannot be read, and --force goes on without them: %w", err)
	} else if err != nil {
		x.warn("A retry of a later write may run again, since the later keys could not be read: %v.", err)
	}
	_, err = x.staged.Volume.Checkpoint() // now, and not while the service is stopped
	return err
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

// create gives the volume a name that is free, as a first deploy.
func (x *restoration) create(context.Context) (Deployed, error) {
	former := x.history.Current()
	first := release.Request{
		Reason: x.reason(), Code: x.Deployment.code(x.declared), EarlierCallers: x.history.Callers(),
		FormerHosts: slices.Concat([]string{former.Spec.Name}, former.Spec.Hosts, former.FormerHosts),
	}
	// No request may make an empty instance for a key before its own has been restored.
	first.Code.Spec.Stopped = x.declared.HasInstances()
	return x.deployFirst(x.r, x.Deployment, x.owner, first, x.progress,
		func(ctx context.Context, service catalog.Service) (founding.Material, error) {
			if x.Fork {
				return founding.Material{Staged: x.staged}, nil
			}
			return founding.Material{Staged: x.staged}, x.Catalog.RecordSources(ctx, service.ID, x.moment.Code.Sources)
		})
}

// replace stops the service, and has it go on from the volume. The old group commits a tombstone first, so its ledger
// then has every key that it will ever acknowledge. No step erases anything, and the command can be repeated after any.
func (x *restoration) replace(ctx context.Context) (Deployed, error) {
	old := x.moment.Record
	history, err := x.nextHistory()
	if err != nil {
		return Deployed{}, err
	}
	if err := cmp.Or(x.chargeCatalog(ctx, x.declared), x.reserveDisk(ctx, x.owner, old.ID, x.declared)); err != nil {
		return Deployed{}, err
	}
	if now, err := x.Catalog.FetchOnceOpen(ctx, old.ID.Name); err != nil {
		return Deployed{}, err
	} else if !now.Runs(old.ID) || x.moment.Answers() && now.Release > x.moment.Serving.Number {
		return Deployed{}, errReplaced(old.ID.Name)
	}

	// Half a restore would leave the service stopped, so the rest goes on if the client does not.
	x.progress(operator.Progress{Phase: "stopping the service"})
	steady := context.WithoutCancel(ctx)
	if err := x.stopOld(steady, old.ID); err != nil {
		return Deployed{}, err
	}
	x.stoppedAt = time.Now()
	if err = x.ledger.ExpireStamps(); err == nil {
		err = x.staged.Finish(history)
	}
	var record catalog.Service
	if err == nil {
		err = x.Restorer.Replace(ctx, old.ID, x.staged, func(replaced catalog.Service) {
			record = replaced
			x.Events.Record(old.ID.Name, "restored", fmt.Sprintf("%s restored the service to version %d, of %s",
				callerOf(ctx), x.moment.Version, archive.FormatTime(x.moment.Time)))
			x.announce(steady, record)
		}, x.progress)
	}
	if err != nil && record.ID.Incarnation == 0 {
		return Deployed{}, errStopped(old.ID.Name, err)
	} else if err != nil {
		return Deployed{}, fmt.Errorf("%s is restored, but see `driftwell status %[1]s`: %w", old.ID.Name, err)
	}
	// By now the record has the restored release.
	if published, err := x.Catalog.Fetch(steady, old.ID.Name); err == nil {
		if record = published; len(x.nodesOtherThan(x.announce(steady, record))) == 0 {
			x.settleHosts(steady, record)
		}
		for _, host := range x.declared.Claims() {
			if record.Release != 0 && !slices.Contains(record.Spec.Claims(), host) {
				x.warn("It is not served at %s, which has passed to another service.", host)
			}
		}
	}
	return Deployed{Summary: x.summarize(record)}, nil
}

func errStopped(name string, why error) error {
	if errors.Is(why, catalog.ErrConflict) { // Another command has overtaken this one.
		return errReplaced(name)
	}
	return fmt.Errorf("%s has stopped, and has lost nothing, but is not restored yet, so restore it again: %w", name, why)
}

// nextHistory returns the moment's release history, with one more release if the spec or the secrets are to differ.
func (x *restoration) nextHistory() (release.History, error) {
	request := release.Request{Reason: x.reason(), Code: x.Deployment.code(x.declared)}
	request, err := x.seal(x.declared.Name, x.Deployment.Rollout, request)
	if err != nil {
		return nil, err
	}
	// A pending release may be the very deploy that is being undone.
	history := x.history.Abandon("the service was restored to a time before it served")
	history, next, err := history.Begin(request, time.Now())
	return history.Promote(next.Number), err
}

// stopOld stops the group, and carries over the last of its keys.
func (x *restoration) stopOld(ctx context.Context, old id.Service) error {
	const keysTimeout = 10 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, keysTimeout)
	defer cancel()
	retiring, cancel := context.WithTimeout(ctx, retireTimeout)
	defer cancel()
	if _, err := x.Host.Retire(retiring, old); err != nil && !x.Force {
		return errNotStopped(old.Name, err)
	} else if err != nil {
		x.unarchived = true
		x.warn("The old members did not confirm that they have stopped. " +
			"A retry of a write that they took, and that never reached the archive, may run again.")
		return nil
	}
	err := x.moment.CarryLiveKeys(ctx, x.ledger)
	if err == nil {
		err = x.carryJobs(ctx, old)
	}
	if err != nil {
		if now, _ := x.Catalog.Service(old.Name); !now.Runs(old) {
			return errReplaced(old.Name)
		}
		return errStopped(old.Name, err)
	}
	// With its last cuts in the archive, the restore itself can be undone. The copies have them in any case.
	flushing, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	flushed := x.moment.Flush(flushing)
	x.unarchived = flushed.Timeline == "" || flushed.Problem != ""
	return nil
}

// Restore carries out a restore or a fork of the named service, from a moment that was chosen.
func (c *Client) Restore(
	ctx context.Context, name string, chosen Moment, request Restoration, progress func(operator.Progress),
) (Restored, error) {
	if err := c.checkVouched(ctx); err != nil {
		return Restored{}, err
	}
	request.Moment.At, request.Moment.Ago, request.Version = chosen.Asked, nil, chosen.Version
	request.Moment.Chosen = true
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
		if request.Replaces != 0 && node.Name == existing.Primary {
			site = cmp.Or(site, node.Site)
		}
	}
	sitesUp := declared.Voters()
	if request.Replaces != 0 { // Otherwise the loss of one site could leave half a restore stopped.
		sitesUp = max(1, 2*declared.F) // A new group takes writes once it has voters at that many.
	}
	founder, err := a.awaitFounder(r.Context(), declared, owner, site, sitesUp)
	founder = catalog.Node{Name: founder.Name, Site: founder.Site, Admin: founder.Admin}
	return plan{Founder: founder, Follows: &existing.ID.Incarnation}, err
}
