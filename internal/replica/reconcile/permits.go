package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	permitTimeout = 4 * time.Second
	permitRenewal = catalog.PermitTTL / 4
	// An urgent copy of less than smallCopyBytes takes about as long as asking for a permit.
	smallCopyBytes = 16 << 20
)

// permits holds the catalog's permit for each of a group's copies in transit (I11).
type permits struct {
	cfg *Config

	// crowded is [mover.Group.Crowded].
	crowded atomic.Pointer[[]id.Node]

	// hopeless lists the members that lack a copy, and have no room for one or are unfit.
	hopeless atomic.Pointer[[]id.Node]

	// refusedAt is when a copy last had to wait.
	refusedAt atomic.Pointer[time.Time]

	mu   sync.Mutex
	held map[id.Node]heldPermit
}

type heldPermit struct {
	placement.Permit
	// at is when it was last asked for. begun is set once the copy has been seen.
	at    time.Time
	begun bool
}

// obtain returns nil if a copy may begin. Only the planner's copies
// wait for a catalog that cannot be reached.
func (p *permits) obtain(ctx context.Context, permit placement.Permit) error {
	to, urgent := permit.Node, permit.Urgent
	if urgent && p.small() {
		return nil
	}
	p.mu.Lock()
	held, known := p.held[to]
	p.mu.Unlock()
	if known && !held.begun && time.Since(held.at) < permitRenewal {
		return nil // the planner has just obtained it, and asking again may cross an ocean several times
	}
	// The permits that are kept for repairs go to the services that are in use.
	permit.Urgent = urgent && p.cfg.Awake()
	permit = p.describe(ctx, permit)
	err := p.grant(ctx, permit)
	if err != nil && (!urgent || errors.Is(err, catalog.ErrConflict)) {
		p.refusedAt.Store(new(time.Now()))
		return fmt.Errorf("no permit for a copy at %s: %w", to, err)
	}
	p.refusedAt.Store(nil)
	p.mu.Lock()
	p.held[to] = heldPermit{Permit: permit, at: time.Now()}
	p.mu.Unlock()
	p.cfg.Changed.Broadcast()
	return nil
}

// AwaitsPermit reports whether a copy is waiting for other services' copies to end.
func (r *Reconciler) AwaitsPermit() bool {
	refusedAt := r.permits.refusedAt.Load()
	return refusedAt != nil && time.Since(*refusedAt) < catalog.PermitTTL
}

// waive reports whether a copy is to begin though its permit was refused. A service that is down waits for no other's
// copy. It first tries each other node, so it comes back to one only if no link is free.
func (p *permits) waive(to id.Node) bool {
	isDown, crowded := p.need()
	if !isDown || slices.Contains(crowded, to) {
		return isDown
	}
	p.crowded.Store(new(append(slices.Clone(crowded), to)))
	return false
}

func (p *permits) need() (isDown bool, crowded []id.Node) {
	if !p.cfg.IsDown() {
		return false, nil
	}
	return true, *cmp.Or(p.crowded.Load(), new([]id.Node))
}

func (p *permits) holdsAny() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.held) > 0
}

func (p *permits) small() bool { return p.cfg.Store.Stats().StateBytes < smallCopyBytes }

// describe fills in the service and the source. It expects the copy to come from the nearest backup, as the member will choose.
func (p *permits) describe(ctx context.Context, permit placement.Permit) placement.Permit {
	permit.Service, permit.From = p.cfg.Service, p.cfg.Site
	var sources []id.Site
	for _, m := range p.cfg.Group.Status().Members {
		if m.Node != p.cfg.Self && m.Node != permit.Replaces && m.Kind == driver.Full && m.HasCopy && m.Up {
			sources = append(sources, m.Site)
		}
	}
	if len(sources) > 0 {
		permit.From = p.cfg.Topology(ctx).Network.Nearest(permit.To, sources)
	}
	return permit
}

func (p *permits) grant(ctx context.Context, permit placement.Permit) error {
	if !p.cfg.Catalog.Connected() {
		return catalog.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, permitTimeout)
	defer cancel()
	return p.cfg.Catalog.Grant(ctx, permit)
}

// keep renews permits while their copies last, and then releases them. It takes
// over those of an earlier leader. A copy that has begun goes on even if its
// permit cannot be renewed.
func (p *permits) keep(ctx context.Context) {
	for ctx.Err() == nil {
		changed := p.cfg.Changed.Wait()
		var poll <-chan time.Time
		if p.update(ctx) {
			poll = time.After(awakePoll)
		}
		select {
		case <-changed:
		case <-poll:
		case <-ctx.Done():
		}
	}
}

// noteSurvey is told of each look at the group.
func (p *permits) noteSurvey(g mover.Group) {
	var hopeless []id.Node
	for _, n := range g.Nodes {
		if n.Full && !n.HasCopy && (n.NoRoom || n.Unfit != "") {
			hopeless = append(hopeless, n.Name)
		}
	}
	p.hopeless.Store(&hopeless)
}

// inTransit returns the members whose copies need permits. One that has failed may have to stay a full member until
// there is another copy, so it must not keep the permit that the other needs.
func (p *permits) inTransit(members []driver.MemberStatus) []driver.MemberStatus {
	hopeless := *cmp.Or(p.hopeless.Load(), new([]id.Node))
	return slices.DeleteFunc(members, func(m driver.MemberStatus) bool {
		return m.Kind != driver.Full || m.HasCopy || !m.Up || slices.Contains(hopeless, m.Node)
	})
}

// update reports whether any permits were held.
func (p *permits) update(ctx context.Context) bool {
	copying := p.inTransit(p.cfg.Group.Status().Members)
	p.mu.Lock()
	for _, m := range copying {
		held, known := p.held[m.Node]
		if !known && p.small() {
			continue
		}
		if !known {
			// It is first asked for at the renewal, by when a member that only seemed to lack a copy has said so.
			held = heldPermit{Permit: placement.Permit{Node: m.Node, To: m.Site}, at: time.Now()}
		}
		held.begun = true
		p.held[m.Node] = held
	}
	all := slices.Collect(maps.Values(p.held))
	p.mu.Unlock()

	for _, held := range all {
		goesOn := slices.ContainsFunc(copying, func(m driver.MemberStatus) bool { return m.Node == held.Node })
		switch due := time.Since(held.at) >= permitRenewal; {
		case goesOn && due:
			p.renew(ctx, held)
		case !goesOn && (held.begun || due):
			p.release(ctx, held)
		}
	}
	return len(all) > 0
}

func (p *permits) renew(ctx context.Context, held heldPermit) {
	held.Urgent = true
	held.Permit, held.at = p.describe(ctx, held.Permit), time.Now()
	if err := p.grant(ctx, held.Permit); err != nil && ctx.Err() == nil {
		p.cfg.Logger.Info("a copy goes on without its permit", "to", held.Node, "error", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held[held.Node] = held
}

// giveUp releases the permit of a copy that will not begin after all, if it has one.
func (p *permits) giveUp(ctx context.Context, to id.Node) {
	p.mu.Lock()
	held, known := p.held[to]
	p.mu.Unlock()
	if known {
		p.release(ctx, held)
	}
}

func (p *permits) release(ctx context.Context, held heldPermit) {
	p.mu.Lock()
	delete(p.held, held.Node)
	p.mu.Unlock()
	if held.From != "" && p.cfg.Catalog.Connected() {
		ctx, cancel := context.WithTimeout(ctx, permitTimeout)
		defer cancel()
		_ = p.cfg.Catalog.Release(ctx, held.Permit) // it runs out by itself otherwise
	}
}
