package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// maxReleaseAttempts ends a release that takes down each primary that tries it.
	maxReleaseAttempts = 5
	// stageTimeout bounds the sending of an image to the members.
	stageTimeout = 15 * time.Minute
)

// The phases of a deploy, as its progress names them.
const (
	phaseRehearsing = "rehearsing on a private copy of the state"
	phaseSwitching  = "starting the new release"
)

// releaser takes a primary's service from one release to the next:
//
//  1. The image goes to the members, and the release into the book as pending.
//     From then on any primary will finish the deploy.
//  2. The release is rehearsed on a private view, while the old one serves.
//  3. The old primary is drained and stopped, and the new one starts on probation.
//     Its first cut holds all that it wrote until it was healthy, and the book in
//     which it is current (I12). If there is no such cut, the old release goes on.
type releaser struct {
	tenure *tenure
	member *member
	host   *Host

	// accepting is held for each request, so that they are taken in turn.
	accepting sync.Mutex
	// editing is held for each change to the book.
	editing sync.Mutex
	phase   atomic.Pointer[string]

	publishing sync.Mutex
	// intended is the book that a request is about to commit, if any.
	intended release.History
}

func newReleaser(t *tenure) *releaser {
	return &releaser{tenure: t, member: t.member, host: t.member.host}
}

func (r *releaser) book() release.History { return r.tenure.store.edition.Load().book }

// accept returns the release that grants a request, once it is in the committed
// book. It goes on if the caller does not wait.
func (r *releaser) accept(request release.Request, imageAt id.Node) (release.Release, error) {
	r.accepting.Lock()
	defer r.accepting.Unlock()
	defer r.member.engage()()
	ctx, now := r.tenure.ctx, time.Now()
	// A deposed primary must not call a request unchanged, or refuse it, by an old book.
	if err := r.tenure.Confirm(ctx); err != nil {
		return release.Release{}, err
	}
	book := r.book()
	intended, next, err := book.Begin(request, now)
	if err != nil || len(intended) == len(book) {
		return next, err
	}
	if err := r.checkRoom(next.Spec); err != nil {
		return next, err
	}
	defer r.intend(nil)
	if err := r.reserve(ctx, intended); err != nil {
		return next, err
	}
	if err := r.stage(ctx, next, imageAt); err != nil {
		return next, err
	}
	err = r.edit(ctx, func(b release.History) (_ release.History, err error) {
		b, next, err = b.Begin(request, now)
		return b, err
	})
	if err == nil {
		r.member.record("release-begun", fmt.Sprintf("release %d (%s) will run the image %s", next.Number, next.Reason, next.ImageDigest))
	}
	return next, err
}

func (r *releaser) checkRoom(next spec.Spec) error {
	if used, quota := r.tenure.store.volume.Stats().StateBytes, next.Resources.DiskBytes; quota > 0 && used > quota {
		return release.Refusef("the state takes %s, which is more than resources.disk would allow", spec.FormatSize(used))
	}
	return nil
}

// reserve claims the next release's hosts, and keeps its image from being pruned.
func (r *releaser) reserve(ctx context.Context, intended release.History) error {
	r.intend(intended)
	err := r.publish(ctx)
	if errors.Is(err, catalog.ErrConflict) {
		return release.Refusal(err.Error())
	}
	return err
}

func (r *releaser) intend(book release.History) {
	r.publishing.Lock()
	defer r.publishing.Unlock()
	r.intended = book
	r.tenure.store.released.Broadcast()
}

// publish tells the catalog, and so the gateways, what the book says.
func (r *releaser) publish(ctx context.Context) error {
	r.publishing.Lock()
	defer r.publishing.Unlock()
	book := r.book()
	if len(r.intended) > 0 && r.intended[len(r.intended)-1].Number > book[len(book)-1].Number {
		book = r.intended
	}
	current := book.Current()
	pending, _ := book.Pending()
	published := catalog.Publication{
		Release: current.Number, Spec: current.Spec, ImageDigest: current.ImageDigest, ReservedHosts: pending.Spec.Hosts,
		KeptImages: slices.DeleteFunc(book.Images(), func(digest string) bool { return digest == current.ImageDigest }),
	}
	if record, _ := r.host.Catalog.Service(r.member.id.Name); record.Shows(published) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := r.tenure.Confirm(ctx); err != nil {
		return err
	}
	return r.host.Catalog.PublishRelease(ctx, r.member.id, published)
}

// stage has every member that is up fetch the image. Witnesses count, so that
// the image survives the loss of f members whenever the book that names it does.
func (r *releaser) stage(ctx context.Context, next release.Release, from id.Node) error {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	members := r.tenure.stay.group().Status().Nodes()
	var failures []error
	for _, reply := range peer.CallAll[struct{}](ctx, r.host.Peers, members, methodStage, stageRequest{r.member.id, next.ImageDigest, from}) {
		if reply.Err != nil {
			failures = append(failures, reply.Err)
		}
	}
	if holders := len(members) - len(failures); holders <= next.Spec.F {
		return fmt.Errorf("only %d members could fetch the image, and %d must: %w", holders, next.Spec.F+1, errors.Join(failures...))
	}
	return nil
}

// edit commits a change to the book. After an error it may still commit, but
// not later than the start of the next primary, whose book the next edit sees.
func (r *releaser) edit(ctx context.Context, change func(release.History) (release.History, error)) error {
	r.editing.Lock()
	defer r.editing.Unlock()
	p, err := r.awaitPrimary(ctx)
	if err != nil {
		return err
	}
	return p.Amend(ctx, func(head *volume.View) error { return release.Edit(head, change) })
}

// awaitPrimary passes over one that has ended.
func (r *releaser) awaitPrimary(ctx context.Context) (p *primary.Primary, err error) {
	err = r.tenure.await(ctx, func() bool {
		r.member.use(1)
		p = r.tenure.current()
		return p != nil && p.Err() == nil
	})
	return p, err
}

// run carries out each pending release, whichever primary accepted it.
func (r *releaser) run(ctx context.Context) {
	var last error
	busy := func() bool { _, ok := r.book().Pending(); return ok }
	for ctx.Err() == nil && r.tenure.awaitRelease(ctx, busy) == nil {
		pending, ok := r.book().Pending()
		if !ok { // an earlier attempt's cut has just committed
			continue
		}
		if last = r.conclude(ctx, pending, last); last != nil && ctx.Err() == nil {
			r.member.logger.Info("an attempt at a release was interrupted", "release", pending.Number, "error", last)
			notify.Sleep(ctx, stepRetry)
		}
	}
}

// conclude makes one attempt at a release, and returns nil if the book then has
// it as current or as failed. last is how the attempt before ended, if that is known.
func (r *releaser) conclude(ctx context.Context, pending release.Release, last error) error {
	defer r.phase.Store(nil)
	defer r.member.engage()()
	var err error
	if pending.Attempts < maxReleaseAttempts {
		err = r.attempt(ctx, pending)
	} else {
		err = &operator.AppError{Err: errors.Join(fmt.Errorf("it was interrupted %d times", pending.Attempts), last)}
	}
	failure, failed := errors.AsType[*operator.AppError](err)
	if !failed || ctx.Err() != nil {
		return err
	}
	if err := r.edit(ctx, func(b release.History) (release.History, error) {
		return b.Fail(pending.Number, failure.Error(), failure.Output), nil
	}); err != nil {
		return err
	}
	if ended, _ := r.book().Find(pending.Number); ended.State == release.Failed {
		r.member.record("release-failed", fmt.Sprintf("release %d failed, so release %d goes on: %v", pending.Number, r.book().Current().Number, failure))
	}
	return nil
}

// attempt returns an [*operator.AppError] if the release itself is at fault.
func (r *releaser) attempt(ctx context.Context, pending release.Release) error {
	if err := r.edit(ctx, func(b release.History) (release.History, error) { return b.Attempt(pending.Number), nil }); err != nil {
		return err
	}
	if now, ok := r.book().Pending(); !ok || now.Number != pending.Number {
		return nil // the last attempt's cut committed after all
	}
	if !pending.Unrehearsed {
		r.enter(phaseRehearsing, "release-rehearsing", pending)
		if err := r.rehearse(ctx, pending); err != nil {
			return err
		}
	}
	r.enter(phaseSwitching, "release-switching", pending)
	if err := r.switchTo(ctx, pending); err != nil {
		return err
	}
	r.member.record("released", fmt.Sprintf("release %d (%s) is serving", pending.Number, pending.Reason))
	return nil
}

func (r *releaser) enter(phase, event string, pending release.Release) {
	r.phase.Store(&phase)
	r.member.record(event, fmt.Sprintf("release %d: %s", pending.Number, phase))
}
