package directory

// A release is first tried on the service's own state. Once it serves there, a sweep brings it to the instances: one
// at first, and more at once with each success. Each gives it a trial start, and keeps its old release if that fails.

import (
	"context"
	"errors"
	"fmt"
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
	// A sweep halts once more than one instance in failureShare has failed, or more than maxFailures have.
	failureShare, maxFailures = 100, 1000
	// maxSweepPause is the longest between two passes for instances that could not be reached.
	maxSweepPause = 30 * time.Second
)

// Deploy takes an instance to a release. Its error is an [*operator.AppError] if that has failed.
type Deploy func(ctx context.Context, instance catalog.Service, request release.Request) error

// sweep is what is stored of the latest one.
type sweep struct {
	// Origin is the request that began its release.
	Origin string `json:"origin"`
	// Failed has the keys of the instances that could not run it.
	Failed map[string]bool `json:"failed,omitempty"`
	Halted bool            `json:"halted,omitempty"`
	// Done says that every other instance runs it.
	Done bool `json:"done,omitempty"`
}

// of returns the sweep of a release.
func (s sweep) of(r release.Release) sweep {
	if s.Origin != r.Request {
		return sweep{Origin: r.Request}
	}
	return s
}

// Standing says how far the service's current release has come.
type Standing = status.Standing

// Standing looks at every row.
func (d *Directory) Standing(ctx context.Context) (s Standing, err error) {
	err = d.read(ctx, func(t table) (err error) {
		s, _, err = d.survey(t, d.current())
		return err
	})
	return s, err
}

// survey also returns the keys of the instances that have yet to try a release.
func (d *Directory) survey(t table, wanted release.Release) (s Standing, behind []string, _ error) {
	h, err := t.header()
	if err != nil {
		return s, nil, err
	}
	last, origins := h.Sweep.of(wanted), map[string]string{}
	s = Standing{Release: wanted.Number, Halted: last.Halted, Sealed: d.isSealed(h)}
	err = t.scan(func(r row) error {
		if r.state != catalog.Ready {
			return nil
		}
		if _, known := origins[r.publication]; !known {
			published, err := t.publication(r)
			if origins[r.publication] = published.Origin; err != nil {
				return err
			}
		}
		switch s.Instances++; {
		case origins[r.publication] == wanted.Request:
			s.Current++
		case last.Failed[r.key]:
			s.Failed = append(s.Failed, r.key)
		default:
			behind = append(behind, r.key)
		}
		return nil
	})
	s.Done = len(behind) == 0
	return s, behind, err
}

// noteRelease has the sweep go on if a record that is about to be stored is behind it. The caller holds d.mu.
func (d *Directory) noteRelease(t table, record catalog.Service) error {
	if record.State != catalog.Ready || record.Origin == d.current().Request {
		return nil
	}
	h, err := t.header()
	if err != nil || h.Sweep.of(d.current()).Failed[id.KeyOf(record.ID.Name)] {
		return err
	}
	if d.stragglers++; !h.Sweep.Done {
		return nil
	}
	d.cfg.Changed.Broadcast()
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
	isDue := func() bool {
		last := rest.of(d.current())
		return !last.Halted && (!last.Done || seen != d.countStragglers())
	}
	for pause := retryDelay; d.ctx.Err() == nil && d.cfg.Changed.Until(d.ctx, isDue) == nil; {
		done := d.cfg.Engage()
		seen = d.countStragglers()
		var err error
		if rest, err = d.pass(d.current(), seen); err != nil && d.ctx.Err() == nil {
			d.cfg.Sandbox.Logger.Debug("a pass over the instances was interrupted", "error", err)
		}
		if rest.Done || rest.Halted {
			pause = retryDelay
		} else if notify.Sleep(d.ctx, pause) {
			pause = min(2*pause, maxSweepPause)
		}
		done()
	}
}

// pass tries each instance that is behind, once. It finds the sweep done only if none was, nor has been stored since
// there were that many stragglers.
func (d *Directory) pass(wanted release.Release, stragglers uint64) (ended sweep, _ error) {
	atOnce := max(1, sweepPerNode*len(d.cfg.Catalog.Nodes()))
	p := &pass{Directory: d, wanted: wanted, turns: make(chan struct{}, atOnce)}
	var behind []string
	if err := d.amend(d.ctx, func(table) error { return nil }); err != nil { // Those stragglers are then committed.
		return sweep{}, err
	}
	err := d.peek(func(t table) (err error) { p.standing, behind, err = d.survey(t, wanted); return err })
	if err != nil {
		return sweep{}, err
	}
	var deploying sync.WaitGroup
	p.turns <- struct{}{}
	for _, key := range behind {
		if !notify.Await(d.ctx, p.turns) || p.isHalted() || d.current().Request != wanted.Request {
			break
		}
		deploying.Go(func() { p.deploy(key) })
	}
	deploying.Wait()
	err = d.amend(d.ctx, func(t table) error {
		return t.editHeader(func(h *header) {
			h.Sweep = sweep{Origin: wanted.Request, Failed: map[string]bool{}, Halted: p.isHalted()}
			h.Sweep.Done = len(behind) == 0 && d.stragglers == stragglers
			for _, key := range p.standing.Failed {
				h.Sweep.Failed[key] = true
			}
			ended = h.Sweep
		})
	})
	if err != nil {
		return sweep{}, err
	}
	if s := p.standing; ended.Halted {
		d.cfg.Sandbox.Record("release-halted", fmt.Sprintf("release %d failed in %d instances, such as %s/%s, and runs in "+
			"%d of %d", wanted.Number, len(s.Failed), d.parent.ID.Name, s.Failed[0], s.Current, s.Instances))
	}
	return ended, nil
}

// pass is one that is under way.
type pass struct {
	*Directory
	wanted release.Release
	// turns has one for each deploy that may begin.
	turns   chan struct{}
	running atomic.Int64

	counting sync.Mutex
	standing Standing
}

func (p *pass) isHalted() bool {
	p.counting.Lock()
	defer p.counting.Unlock()
	return p.standing.Halted
}

// deploy gives back two turns after a success, and one after a failure. One that it cannot see to its end may still be
// running on a machine that is overloaded. For that it gives back none, unless the sweep would then stop.
func (p *pass) deploy(key string) {
	p.running.Add(1)
	var record catalog.Service
	err := p.peek(func(t table) (err error) { record, err = t.get(id.InstanceOf(p.parent.ID.Name, key)); return err })
	if err == nil {
		err = p.cfg.Deploy(p.ctx, record, release.Inherit(p.wanted))
	}
	_, failed := errors.AsType[*operator.AppError](err)
	if wasLast := p.running.Add(-1) == 0; wasLast || err == nil || failed {
		defer notify.Wake(p.turns)
	}
	p.counting.Lock()
	defer p.counting.Unlock()
	switch s := &p.standing; {
	case err == nil:
		s.Current++
		notify.Wake(p.turns)
	case failed:
		s.Failed = append(s.Failed, key)
		tooCommon := !p.wanted.Forced && len(s.Failed)*failureShare > s.Current+len(s.Failed)
		s.Halted = s.Halted || tooCommon || len(s.Failed) > maxFailures
	}
}
