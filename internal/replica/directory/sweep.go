package directory

// A release is first tried on the service's own state. Once it serves there, a sweep brings it to the instances: one
// at first, and more at once with each success. Each gives it a trial start, and keeps its old release if that fails.
// An instance that has kept its release is still stopped, started and restarted with its service.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// sweepPerNode is how many instances a sweep deploys to at once, for each of the cluster's nodes.
	sweepPerNode = 4
	// maxSweepPause is the longest between two passes for instances that could not be reached.
	maxSweepPause = 30 * time.Second
	// maxWarnings is how many of its instances' warnings a sweep passes on. It counts the rest.
	maxWarnings = 10
)

// Deploy has an instance carry out a request. Its error is an [*operator.AppError] if that has failed.
// For one that is being made, it only waits until the founding has ended, and abandons it if its founder has.
type Deploy func(ctx context.Context, instance catalog.Service, request release.Request) (warnings []string, _ error)

// replies is what instances have told this leader in one sweep. The next one asks again, and is told the same.
type replies struct {
	origin string
	// powered says of each change of power whether it succeeded.
	powered  map[string]bool
	warnings []string
	unlisted int
}

// repliesTo returns those in the sweep for a goal. The caller holds d.mu.
func (d *Directory) repliesTo(g goal) replies {
	if d.replies.origin != g.Origin {
		return replies{origin: g.Origin, powered: map[string]bool{}}
	}
	return d.replies
}

func (d *Directory) goal(t table) (goal, error) {
	h, err := t.header()
	return newGoal(d.cfg.Store.Releases().History, h.Sweep), err
}

// LeavesSomeOut reports whether any instances are to stay with another release than the service's.
func (d *Directory) LeavesSomeOut() (some bool) {
	_ = d.peek(func(t table) error { // The sweep reports any error.
		g, err := d.goal(t)
		some = g.leavesSomeOut()
		return err
	})
	return some
}

// Standing says how far the service's current release has come.
type Standing = status.Standing

// Standing looks at every row.
func (d *Directory) Standing(ctx context.Context) (s Standing, err error) {
	err = d.read(ctx, func(t table) error {
		seen, err := d.survey(t)
		if err != nil {
			return err
		}
		h, err := t.header()
		if s = seen.standing; err == nil {
			s.Owed, err = d.debts.count(t, h)
		}
		return err
	})
	return s, err
}

// survey is how all instances stand to a goal.
type survey struct {
	goal     goal
	standing Standing
	tasks    []task
	// founding has the keys of the instances that are being made with another release.
	founding []string
}

func (d *Directory) survey(t table) (survey, error) {
	h, err := t.header()
	if err != nil {
		return survey{}, err
	}
	g, publications := newGoal(d.cfg.Store.Releases().History, h.Sweep), map[string]catalog.Publication{}
	s := survey{goal: g, standing: Standing{Release: g.wanted.Number, Change: g.alike[0].Number, Sealed: d.isSealed(h)}}
	s.standing.Unproven, s.standing.Closed = d.whyUnproven(h), d.isClosed(h)
	d.mu.Lock()
	told, asking := d.repliesTo(g), d.asking.Load() > 0
	powered := maps.Clone(told.powered)
	d.mu.Unlock()
	err = t.scan(func(r row) (err error) {
		published, known := publications[r.publication]
		if !known && r.state != catalog.Deleted {
			published, err = t.publication(r)
			publications[r.publication] = published
		}
		if r.state == catalog.Ready {
			s.count(r.key, published, powered)
		} else if r.state == catalog.Creating && published.Origin != g.Origin {
			s.founding = append(s.founding, r.key)
		}
		return err
	})
	s.standing.Done = len(s.tasks)+len(s.founding) == 0 && !asking // A reply may still bring a warning.
	s.standing.Halted = g.Halted && s.standing.Done
	s.standing.Warnings = slices.Clone(told.warnings)
	if told.unlisted > 0 {
		more := fmt.Sprintf("%d more instances have such a warning, which `driftwell events` shows.", told.unlisted)
		s.standing.Warnings = append(s.standing.Warnings, more)
	}
	return s, err
}

func (s *survey) count(key string, published catalog.Publication, powered map[string]bool) {
	s.standing.Instances++
	if s.goal.isAlike(published.Origin) {
		s.standing.Current++
	} else if s.goal.Failed[key] {
		s.standing.Failed = append(s.standing.Failed, key)
	}
	next, due := s.goal.taskFor(key, published)
	switch succeeded, asked := powered[key]; {
	case !due, succeeded && next.request.Power == release.Restart: // No record shows a restart.
		s.standing.Settled++
	case next.onlyPower && asked && !succeeded:
		s.standing.Unstarted = append(s.standing.Unstarted, key)
		s.standing.Settled++
	default:
		s.tasks = append(s.tasks, next)
	}
}

// noteRelease has the sweep go on if a record that is about to be stored is behind it. The caller holds d.mu.
func (d *Directory) noteRelease(t table, stored id.Service, record catalog.Service) error {
	if record.State == catalog.Deleted || record.Origin == d.current().Request {
		return nil
	}
	key := id.KeyOf(record.ID.Name)
	g, err := d.goal(t)
	if err != nil {
		return err
	}
	if record.ID != stored { // What has failed on the key's last data may work on this.
		delete(d.replies.powered, key)
		if g.Failed[key] {
			delete(g.Failed, key)
			if err := t.editHeader(func(h *header) { delete(h.Sweep.Failed, key) }); err != nil {
				return err
			}
		}
	}
	if _, due := g.taskFor(key, record.Publication); !due || record.State == catalog.Creating {
		return nil
	}
	d.stragglers++
	if d.asking.Load() == 0 {
		d.cfg.Changed.Broadcast()
	}
	if !g.Done {
		return nil
	}
	return t.editHeader(func(h *header) { h.Sweep.Done = false })
}

func (d *Directory) countStragglers() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stragglers
}

func (d *Directory) keepSweeping() {
	var rest sweep
	var seen uint64
	_ = d.peek(func(t table) error { // After an error it makes a pass, which reports it.
		h, err := t.header()
		rest = h.Sweep
		return err
	})
	isDue := func() bool { return rest.Origin != d.current().Request || !rest.Done || seen != d.countStragglers() }
	for pause := retryDelay; d.ctx.Err() == nil && d.cfg.Changed.Until(d.ctx, isDue) == nil; {
		if rest.Done {
			d.onceDone = rest.Origin
		}
		done, wanted := d.cfg.Engage(), d.current().Request
		seen = d.countStragglers()
		var err error
		if rest, err = d.pass(seen); err != nil && d.ctx.Err() == nil {
			d.cfg.Sandbox.Logger.Debug("a pass over the instances was interrupted", "error", err)
		}
		if rest.Done || d.awaitOtherThan(wanted, pause) {
			pause = retryDelay
		} else {
			pause = min(2*pause, maxSweepPause)
		}
		done()
	}
}

// awaitOtherThan reports whether the service has got another release within some time.
func (d *Directory) awaitOtherThan(request string, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(d.ctx, within)
	defer cancel()
	return d.cfg.Changed.Until(ctx, func() bool { return d.current().Request != request }) == nil
}

// pass asks each instance for what is due, once. It finds the sweep done only if nothing was, and no record that is
// behind has been stored since there were that many stragglers. A sweep that was once done does not halt, since
// an instance that has been restored says nothing of the others.
func (d *Directory) pass(stragglers uint64) (ended sweep, _ error) {
	atOnce := max(1, sweepPerNode*len(d.cfg.Catalog.Nodes()))
	p := &pass{Directory: d, turns: make(chan struct{}, atOnce)}
	if err := d.amend(d.ctx, func(table) error { return nil }); err != nil { // Those stragglers are then committed.
		return sweep{}, err
	}
	if err := d.peek(func(t table) (err error) { p.seen, err = d.survey(t); return err }); err != nil {
		return sweep{}, err
	}
	g, s, tasks := p.seen.goal, &p.seen.standing, p.seen.tasks
	for _, key := range p.seen.founding {
		tasks = append(tasks, task{key: key})
	}
	var deploying sync.WaitGroup
	p.turns <- struct{}{}
	for _, next := range tasks {
		if !notify.Await(d.ctx, p.turns) || p.halted.Load() || d.current().Request != g.Origin {
			break
		}
		d.asking.Add(1)
		deploying.Go(func() { p.carryOut(next) })
	}
	deploying.Wait()
	if s.Current >= s.Instances {
		d.onceDone = g.Origin
	}
	err := d.amend(d.ctx, func(t table) error {
		ended = sweep{Origin: g.Origin, Failed: map[string]bool{}, Halted: g.Halted || p.halted.Load()}
		ended.Done = len(tasks) == 0 && d.stragglers == stragglers
		for _, key := range s.Failed {
			ended.Failed[key] = true
		}
		return t.editHeader(func(h *header) {
			h.Sweep = ended
			h.Sweep.Done = ended.Done && len(s.Unstarted) == 0 // The next leader must learn of those too.
		})
	})
	if err != nil {
		return sweep{}, err
	}
	if p.halted.Load() {
		d.cfg.Sandbox.Record("release-halted", fmt.Sprintf("release %d failed in %d instances, such as %s/%s, and runs in "+
			"%d of %d", g.wanted.Number, len(s.Failed), d.parent.ID.Name, s.Failed[0], s.Current, s.Instances))
	}
	return ended, nil
}

// pass is one that is under way.
type pass struct {
	*Directory
	// turns has one for each task that may begin.
	turns chan struct{}
	// halted is set if this pass has halted the sweep.
	halted atomic.Bool
	// seen is guarded by the Directory's mu.
	seen survey
}

// carryOut gives back two turns after a success, and one after a failure. A task that it cannot see to its end may
// still be running on a machine that is overloaded. For that it gives back none, unless the sweep would then stop.
func (p *pass) carryOut(next task) {
	var record catalog.Service
	var warnings []string
	name := id.InstanceOf(p.parent.ID.Name, next.key)
	err := p.peek(func(t table) error {
		h, err := t.header()
		if err != nil {
			return err
		}
		next.request = p.seen.goal.requestFor(next, h.Latecomers)
		record, err = t.get(name)
		return err
	})
	isAsSurveyed := next.awaitsFounding() == (record.State == catalog.Creating)
	if err == nil && isAsSurveyed {
		warnings, err = p.cfg.Deploy(p.ctx, record, next.request)
	}
	_, failed := errors.AsType[*operator.AppError](err)
	ended := err == nil || failed
	if ended && isAsSurveyed && !next.awaitsFounding() {
		p.note(next, failed, warnings)
	}
	if wasLast := p.asking.Add(-1) == 0; wasLast || ended {
		notify.Wake(p.turns)
	}
	if err == nil {
		notify.Wake(p.turns)
	}
}

func (p *pass) note(done task, failed bool, warnings []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.replies = p.repliesTo(p.seen.goal)
	if len(p.replies.warnings) < maxWarnings {
		isListed := func(warning string) bool { return slices.Contains(p.replies.warnings, warning) }
		p.replies.warnings = append(p.replies.warnings, slices.DeleteFunc(warnings, isListed)...)
	} else if len(warnings) > 0 {
		p.replies.unlisted++
	}
	switch s, wasDone := &p.seen.standing, p.onceDone == p.seen.goal.Origin; {
	case done.onlyPower:
		p.replies.powered[done.key] = !failed
	case !failed:
		s.Current++
	default:
		s.Failed = append(s.Failed, done.key)
		if p.seen.goal.halts(len(s.Failed), s.Current, wasDone) {
			p.halted.Store(true)
		}
	}
}
