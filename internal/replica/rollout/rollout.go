// Package rollout takes a service from one release to the next, on its leader:
//
//  1. The image goes to the members, and the release into the history as pending.
//     From then on any leader will finish the deploy.
//  2. The release is rehearsed on a private view, while the old one serves.
//  3. The old primary is drained and stopped, and the new one has a trial start. Its
//     first cut holds all that it wrote until it was healthy, and the history in which
//     it is current (I12). If there is no such cut, the old release goes on.
//
// It has no lasting goroutine but the caller's of [Rollout.Run].
package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// MethodStage gives a member a [StageRequest].
const MethodStage = "replica.stage"

const (
	// stageTimeout bounds the sending of an image to the members.
	stageTimeout = 15 * time.Minute
	// primaryTimeout bounds the wait for a primary, whether or not its app works. It may have to fetch its image.
	primaryTimeout = 2 * time.Minute
	// commitTimeout bounds a change to the catalog or the log.
	commitTimeout = 10 * time.Second
)

const errRetired = release.Refusal("the service has been stopped by a delete that has not finished, or by a restore; " +
	"delete it again, or restore it again, and then deploy")

// StageRequest asks a member to fetch the image of a release that is about to be deployed.
type StageRequest struct {
	Service id.Service
	Digest  string
	From    id.Node
}

// Catalog is the node's mirror of the catalog.
type Catalog interface {
	Service(name string) (catalog.Service, bool)
	PublishRelease(ctx context.Context, service id.Service, published catalog.Publication) error
	PublishGroup(ctx context.Context, service id.Service, primary id.Node, members []id.Node, voting catalog.Voting, serving catalog.Publication) error
}

// Config is what a Rollout works with.
type Config struct {
	leader.Parts
	Leader  *leader.Leader
	Catalog Catalog
	// Busy reports whether the service has enough requests for a cold start to matter.
	Busy func() bool
	// Engage keeps the member awake until done is called.
	Engage func() (done func())
	// CheckSpread returns why one lost disk could undo a commit, as after a recovery, or nil.
	CheckSpread func() error
	// CheckInstances returns why a release does not allow for the service's instances, or nil.
	CheckInstances func(release.Release) error
	// Now dates the releases, by the clock that their jobs go by.
	Now func() time.Time
}

// Rollout carries out one leader's deploys. It is safe for concurrent use.
type Rollout struct {
	cfg Config
	ctx context.Context

	// Requests, edits of the history and publications are each made one at a time. accepting is taken first.
	accepting, editing, publishing turn
	// intended is the history that a request is about to commit, if any.
	intended atomic.Pointer[release.History]
	phase    atomic.Pointer[string]
}

// turn is a lock that may be held across calls to other nodes.
type turn chan struct{}

func (t turn) take() (done func()) {
	t <- struct{}{}
	return func() { <-t }
}

// New returns a Rollout that lasts until ctx ends.
func New(ctx context.Context, cfg Config) *Rollout {
	return &Rollout{cfg: cfg, ctx: ctx, accepting: make(turn, 1), editing: make(turn, 1), publishing: make(turn, 1)}
}

func (r *Rollout) history() release.History { return r.cfg.Store.Releases().History }

// Phase says how far the pending release has come, if there is one.
func (r *Rollout) Phase() string {
	if phase := r.phase.Load(); phase != nil {
		return *phase
	}
	return ""
}

// Accept returns the release that grants a request, once it is in the committed history.
// imageAt is a node that has the image. It goes on even if whoever asked does not wait.
func (r *Rollout) Accept(request release.Request, imageAt id.Node) (release.Release, error) {
	defer r.accepting.take()()
	defer r.cfg.Engage()()
	if err := r.awaitTurn(request); err != nil {
		return release.Release{}, err
	}
	record, _ := r.cfg.Catalog.Service(r.cfg.Sandbox.Service.Name) // before Confirm, so that no later leader has written it
	// A deposed leader must not call a request unchanged, or refuse it, by an old history.
	if err := r.cfg.Leader.Confirm(r.ctx); err != nil {
		return release.Release{}, err
	}
	if r.cfg.Store.Retired() {
		return release.Release{}, errRetired
	}
	now, history := r.cfg.Now(), r.history()
	if current := history.Current().Number; record.ID == r.cfg.Sandbox.Service && current < record.Release {
		return release.Release{}, release.Refusal(status.WentBack(record.ID.Name, current, record.Release))
	}
	intended, next, err := history.Begin(request, now)
	if digest := history.Current().ImageDigest; err == nil && r.cfg.Sandbox.Misses(digest) {
		_, _ = r.cfg.Sandbox.Image(r.ctx, digest, imageAt) // The deploy may have brought it. Status goes on saying so if not.
	}
	if err != nil || len(intended) == len(history) {
		return next, err
	}
	// A release that allows other sites may be just what the group needs in order to grow. Any other waits for that.
	addsSites := history.Current().Spec.IsWidenedBy(next.Spec)
	if thin := r.cfg.CheckSpread(); thin != nil && !addsSites {
		return next, fmt.Errorf("no release was begun, since it would be on too few disks: %w", thin)
	}
	view := r.cfg.Store.Volume.View()
	err = errors.Join(r.checkQuota(next, view), r.cfg.CheckInstances(next))
	view.Close()
	if err != nil {
		return next, release.Refusal(err.Error())
	}

	// Publishing first claims the release's hosts, and keeps its image from being pruned.
	r.intended.Store(&intended)
	defer func() { r.intended.Store(nil); r.cfg.Changed.Broadcast() }()
	if request.Code != nil { // Any other has the hosts and the image that are serving, and needs no catalog.
		err = r.Publish(r.ctx)
	}
	if errors.Is(err, catalog.ErrConflict) {
		return next, release.Refusal(err.Error())
	} else if err != nil {
		return next, err
	}
	if err := r.stage(next, imageAt); err != nil {
		return next, err
	}
	err = r.edit(func(h release.History) (_ release.History, err error) {
		h, next, err = h.Begin(request, now)
		return h, err
	})
	if err == nil {
		r.cfg.Sandbox.Record("release-begun", fmt.Sprintf("release %d (%s) will run the image %s", next.Number, next.Reason, next.ImageDigest))
	}
	return next, err
}

// awaitTurn lets an instance finish another release first. A sweep would take the refusal for a failure.
func (r *Rollout) awaitTurn(request release.Request) error {
	if !id.IsInstance(r.cfg.Sandbox.Service.Name) {
		return nil
	}
	return r.cfg.Changed.Until(r.ctx, func() bool {
		pending, busy := r.history().Pending()
		return !busy || pending.Request == request.ID || r.cfg.Store.Retired()
	})
}

// AwaitServing is for a request that changes nothing. Its error is a [release.Refusal] if the app fails to start.
func (r *Rollout) AwaitServing(ctx context.Context) error {
	defer r.cfg.Engage()()
	waiting, cancel := context.WithTimeout(ctx, primaryTimeout)
	defer cancel()
	p, err := r.cfg.Leader.AwaitPrimary(waiting)
	if err != nil {
		return err
	}
	failure, err := p.AwaitHealthy(ctx)
	if err != nil || failure == nil {
		return err
	}
	return release.Refusef("release %d is deployed just so, but its app does not become healthy: %v; "+
		"`driftwell logs %s` shows what it printed", r.history().Current().Number, failure, r.cfg.Sandbox.Service.Name)
}

// checkQuota refuses a release that lowers the quota below the state. One that does not may be just what a full service needs.
func (r *Rollout) checkQuota(next release.Release, view *volume.View) error {
	old, quota := r.history().Current().Spec.Resources.DiskBytes, next.Spec.Resources.DiskBytes
	if old != 0 && quota >= old || view.Fits(quota) {
		return nil
	}
	used, _, files := view.Usage()
	return fmt.Errorf("the state takes %s, in %d files, which is more than resources.disk would allow", spec.FormatSize(used), files)
}

// MarkHeard commits [release.History.Hear].
func (r *Rollout) MarkHeard(number id.Release) error {
	defer r.cfg.Engage()()
	return r.edit(func(h release.History) (release.History, error) { return h.Hear(number), nil })
}

// Publish tells the catalog, and so the gateways, what the release history says.
func (r *Rollout) Publish(ctx context.Context) error {
	defer r.publishing.take()()
	service, intended, history := r.cfg.Sandbox.Service, r.intended.Load(), r.history()
	if intended != nil && newest(*intended) > newest(history) {
		history = *intended
	}
	published := Serving(history)
	// A change of secrets claims nothing, not even a host that has passed to another service.
	if pending, _ := history.Pending(); !pending.Equal(history.Current().Code) {
		published.ReservedHosts = pending.Spec.Claims()
		if pending.Spec.OnlyListsInstances(service.Name) {
			published.ReservedInstances = pending.Spec.Instances
		}
	}
	if record, _ := r.cfg.Catalog.Service(service.Name); record.Shows(published) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := r.cfg.Leader.Confirm(ctx); err != nil {
		return err
	}
	return r.cfg.Catalog.PublishRelease(ctx, service, published)
}

// PublishMembers publishes the group, and with it the release that is serving.
func (r *Rollout) PublishMembers(ctx context.Context, service id.Service, primary id.Node, members []id.Node, voting catalog.Voting) error {
	return r.cfg.Catalog.PublishGroup(ctx, service, primary, members, voting, Serving(r.history()))
}

// Serving describes a history's current release to the catalog.
func Serving(history release.History) catalog.Publication {
	current := history.Current()
	p := catalog.Publication{
		Release: current.Number, Spec: current.Spec, ImageDigest: current.ImageDigest,
		KeptImages: slices.DeleteFunc(history.Images(), func(digest string) bool { return digest == current.ImageDigest }),
	}
	if current.Spec.HasInstances() {
		p.Origin = current.Origin()
	}
	var last release.Release
	for _, r := range history {
		if r.State != release.Current && r.State != release.Superseded {
			continue
		}
		if last.Number != 0 && !r.Equal(last.Code) {
			deploy := catalog.Deploy{Release: r.Number, Hosts: r.Spec.Claims(), AnswersAlone: r.Spec.AnswersAlone()}
			p.Deploys = append(p.Deploys, deploy)
		}
		last = r
	}
	return p
}

func newest(h release.History) id.Release { return h[len(h)-1].Number }

// stage has every member that is up fetch the image. Witnesses count, so that the
// image survives the loss of f members whenever the history that names it does.
func (r *Rollout) stage(next release.Release, from id.Node) error {
	ctx, cancel := context.WithTimeout(r.ctx, stageTimeout)
	defer cancel()
	group, box := r.cfg.Group.Status(), r.cfg.Sandbox
	members := group.Nodes()
	var failures []error
	var full []id.Node
	copies, unable := 0, 0
	for i, reply := range peer.CallAll[struct{}](ctx, box.Peers, members, MethodStage, StageRequest{box.Service, next.ImageDigest, from}) {
		if reply.Err != nil {
			failures = append(failures, reply.Err)
		}
		if m := group.Members[i]; m.HasCopy && reply.Err == nil {
			copies++
		} else if m.HasCopy && m.Up && box.Peers.Alive(m.Node) {
			unable++
			if strings.Contains(reply.Err.Error(), image.ErrNoRoom.Error()) {
				full = append(full, m.Node)
			}
		}
	}
	// No other node could do better. But a sweep asks an instance again, and would take a refusal for a failure.
	if len(full) > 0 && copies <= next.Spec.F && !id.IsInstance(box.Service.Name) {
		return release.Refusef("the copies at %v have no room for the image, so the service could not fail over. They "+
			"are being replaced, if another node has room: deploy again once `driftwell status %s` no longer lists them, "+
			"or make room there", full, box.Service.Name)
	}
	if unable > 0 && copies <= next.Spec.F {
		return fmt.Errorf("only %d full copies could fetch the image, so the service could not fail over: %w", copies, errors.Join(failures...))
	}
	// Only a recovered group is so small. It may need other sites in order to grow, and nothing is acknowledged until it has.
	if len(members) <= next.Spec.F {
		if next.ImageDigest != r.history().Current().ImageDigest {
			return fmt.Errorf("until the service has %d members, a release must keep the image that it runs", next.Spec.F+1)
		}
		return errors.Join(failures...)
	}
	if holders := len(members) - len(failures); holders <= next.Spec.F {
		return fmt.Errorf("only %d members could fetch the image, and %d must: %w", holders, next.Spec.F+1, errors.Join(failures...))
	}
	return nil
}

// edit commits a change to the release history.
func (r *Rollout) edit(change func(release.History) (release.History, error)) error {
	ctx, end := context.WithCancelCause(r.ctx)
	defer end(nil)
	go func() { // Nothing commits after the tombstone.
		if r.cfg.Changed.Until(ctx, r.cfg.Store.Retired) == nil {
			end(errRetired)
		}
	}()
	defer r.cfg.Leader.HoldLaunches()()
	waiting, cancel := context.WithTimeout(ctx, primaryTimeout)
	defer cancel()
	p, err := r.cfg.Leader.AwaitPrimary(waiting)
	if err != nil {
		return fmt.Errorf("no primary is running here, and `driftwell events` says why: %w", err)
	}
	p.EndHungStart(ctx)
	defer r.editing.take()()
	return r.cfg.Leader.Amend(ctx, func(head *volume.View) error { return release.Edit(head, change) })
}
