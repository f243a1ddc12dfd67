// Package directory keeps the records of a service's instances, on the leader of the service's own group.
//
// A record changes only by a compare-and-swap that commits in that group's log. An instance takes requests only once
// its record is ready, and of the gateways that race for a key only one makes it so. Hence one history answers (I14).
//
// A group that has restarted, or has been recovered or restored, may have lost records. Its directory is then sealed:
// it makes no instance and denies none, until a census has found those that the nodes hold.
package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/state/volume"
)

var (
	errRetired = errors.New("the service has been stopped by a delete or a restore")
	errForeign = errors.New("the instance is of another service")
	errStale   = errors.New("the service has had a later release than the one with which the instance would begin")
)

// Catalog is the node's mirror of the catalog.
type Catalog interface {
	Service(name string) (catalog.Service, bool)
	Nodes
	ListsNodesFor(id.Service) bool
}

// Nodes is the part of a mirror that lists the cluster's nodes.
type Nodes interface {
	Nodes() []catalog.Node
	RevokedNodes() []catalog.Node
}

// Config is what a Directory works with.
type Config struct {
	leader.Parts
	Leader  *leader.Leader
	Catalog Catalog
	// Use wakes the member as a request would, and Engage keeps it awake until done is called.
	Use    func()
	Engage func() (done func())
	// CheckSpread returns why one lost disk could undo a commit, as after a recovery, or nil.
	CheckSpread func() error
	Deploy      Deploy
}

// Directory lasts as long as one leader. It is safe for concurrent use.
type Directory struct {
	cfg Config
	ctx context.Context
	// parent is the service's record, of which only what never changes is used.
	parent catalog.Service

	// asking counts the tasks of a sweep that are under way.
	asking atomic.Int64
	// onceDone is the origin of the last sweep to have reached every instance. It changes only between passes.
	onceDone string
	census   census
	debts    debts
	// These wake the goroutines that see to claims, and to the list of disks.
	claimed, disksMayDiffer chan struct{}

	// mu makes edits of the head one at a time, and guards the rest.
	mu sync.Mutex
	// live counts the rows that are not tombstones, in the head of counted.
	live    int
	counted *primary.Primary
	claims  map[string]*claim
	// stragglers counts the times that a record has been stored with another release than the last sweep's.
	stragglers uint64
	replies    replies
}

// New returns a Directory that lasts until ctx ends.
func New(ctx context.Context, cfg Config) *Directory {
	parent, _ := cfg.Catalog.Service(cfg.Sandbox.Service.Name)
	return &Directory{
		cfg: cfg, ctx: ctx, parent: parent, claims: map[string]*claim{},
		census:  census{answered: map[id.Node]bool{}, unconfirmed: map[id.Service]map[id.Node]bool{}},
		claimed: make(chan struct{}, 1), disksMayDiffer: make(chan struct{}, 1),
	}
}

// Run takes any census that is due, and brings each release to the instances, until its context ends.
func (d *Directory) Run() {
	var parts sync.WaitGroup
	parts.Go(func() {
		d.open()
		if d.ctx.Err() == nil {
			d.keepDisks()
		}
	})
	parts.Go(d.watchClaims)
	parts.Go(d.keepSweeping)
	parts.Wait()
}

func (d *Directory) current() release.Release { return d.cfg.Store.Releases().Current }

func (d *Directory) check() error {
	if d.cfg.Store.Retired() || !d.parent.Runs(d.cfg.Sandbox.Service) {
		return errRetired
	}
	return d.cfg.CheckSpread()
}

// peek shows the last version that this member knows to be committed.
func (d *Directory) peek(look func(table) error) error {
	view := d.cfg.Store.Volume.View()
	defer view.Close()
	return look(table{view, d.parent})
}

// read shows all that had committed when it was called (I9).
func (d *Directory) read(ctx context.Context, look func(table) error) error {
	if err := d.cfg.Leader.Confirm(ctx); err != nil {
		return err
	}
	if err := d.check(); err != nil {
		return err
	}
	return d.peek(look)
}

// amend returns nil once all that edit has seen and done is committed. edit holds d.mu.
func (d *Directory) amend(ctx context.Context, edit func(table) error) error {
	if err := d.check(); err != nil {
		return err
	}
	defer d.cfg.Engage()()
	d.cfg.Use()
	p, err := d.cfg.Leader.AwaitPrimary(ctx)
	if err != nil {
		return err
	}
	return p.Amend(ctx, func(head *volume.View) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		t := table{head, d.parent}
		if d.counted != p { // The last primary's edits may have been dropped.
			d.live, d.counted = 0, nil
			count := func(r row) error { d.live += weight(r.state); d.noteState(r.key, r.state); return nil }
			if err := t.scan(count); err != nil {
				return err
			}
			d.counted = p
		}
		return edit(t)
	})
}

// weight is what a record counts towards the spec's limit.
func weight(state catalog.State) int {
	if state == catalog.Deleted {
		return 0
	}
	return 1
}

// Settle answers a proposal. One that changes nothing needs no running app.
func (d *Directory) Settle(ctx context.Context, p catalog.Proposal) (outcome catalog.Outcome, err error) {
	if !d.owns(p.Known) || p.Next != nil && (!d.owns(*p.Next) || p.Next.ID.Name != p.Known.ID.Name) {
		return outcome, errForeign
	}
	if p.Next == nil {
		err = d.read(ctx, func(t table) (err error) {
			_, outcome, err = d.consider(t, p, false)
			return err
		})
		if err != nil || !outcome.Lacked {
			return outcome, err
		}
	}
	err = d.amend(ctx, func(t table) (err error) {
		outcome, err = d.settle(t, p)
		return err
	})
	return outcome, err
}

func (d *Directory) owns(s catalog.Service) bool {
	return s.Parent == d.parent.DeployedAs && id.IsInstance(s.ID.Name) && id.ParentOf(s.ID.Name) == d.parent.ID.Name
}

func (d *Directory) consider(t table, p catalog.Proposal, full bool) (catalog.Service, catalog.Outcome, error) {
	h, headerErr := t.header()
	stored, err := t.get(p.Known.ID.Name)
	isOwed, debtsErr := d.debts.includes(t, h, stored)
	outcome := p.Settle(stored, catalog.DirectoryState{Sealed: d.isSealed(h), Unproven: h.Unproven || isOwed, Full: full})
	if outcome.Swapped && d.isClosed(h) && addsGroup(p.Known, outcome.Record) {
		return stored, catalog.Outcome{}, errClosed
	}
	return stored, outcome, errors.Join(headerErr, err, debtsErr)
}

// settle changes the head. The caller holds d.mu.
func (d *Directory) settle(t table, p catalog.Proposal) (catalog.Outcome, error) {
	stored, outcome, err := d.consider(t, p, d.live >= d.most())
	if err != nil || !outcome.Swapped && !outcome.Lacked {
		return outcome, err
	}
	// The command that replaced that release may have ended, since no row kept it waiting.
	if isClaim := outcome.Swapped && p.Known.State == catalog.Deleted; isClaim && d.isSuperseded(outcome.Record) {
		return catalog.Outcome{}, errStale
	}
	if err := t.noteLatecomer(d.cfg.Store.Releases().History, stored, outcome.Record); err != nil {
		return outcome, err
	}
	if err := d.noteRelease(t, stored.ID, outcome.Record); err != nil {
		return outcome, err
	}
	if err := t.put(outcome.Record); err != nil {
		return outcome, err
	}
	d.live += weight(outcome.Record.State) - weight(stored.State)
	d.noteState(id.KeyOf(stored.ID.Name), outcome.Record.State)
	return outcome, nil
}

// most returns how many instances there may be. A lower limit holds from when its release is pending, and a higher one
// only as far as the catalog has granted it.
func (d *Directory) most() int {
	releases := d.cfg.Store.Releases()
	record, _ := d.cfg.Catalog.Service(d.parent.ID.Name)
	most := min(releases.Current.Spec.Instances.Max, record.Brief().MaxInstances)
	if pending, busy := releases.History.Pending(); busy {
		return min(pending.Spec.Instances.Max, most)
	}
	return most
}

// CheckMax refuses a release that lowers `instances.max` below the count, since tenants' limits go by the former.
func (d *Directory) CheckMax(next release.Release) error {
	most, count := next.Spec.Instances.Max, 0
	if most >= d.current().Spec.Instances.Max {
		return nil
	}
	err := d.peek(func(t table) error { return t.scan(func(r row) error { count += weight(r.state); return nil }) })
	if err == nil && count > most {
		err = fmt.Errorf("the service has %d instances, so instances.max cannot be lowered to %d; delete some first",
			count, most)
	}
	return err
}

func (d *Directory) isSuperseded(claim catalog.Service) bool {
	return claim.State == catalog.Creating && slices.ContainsFunc(d.cfg.Store.Releases().History,
		func(r release.Release) bool { return r.State == release.Superseded && r.Request == claim.Origin })
}

// Release returns the one with which a new instance begins, with its sealed secrets.
func (d *Directory) Release(ctx context.Context) (release.Release, error) {
	err := d.read(ctx, func(table) error { return nil })
	return d.current(), err
}

// Page is a part of the list of instances.
type Page struct {
	Records []catalog.Service
	// Next is where the following page begins, or [Buckets] after the last.
	Next int
	// Complete says that every instance of the page's keys which can take a write is listed as ready.
	Complete bool
	// Closed says that a deletion has begun to stop them, and Emptied that it has stopped them all.
	Closed  bool `json:",omitempty"`
	Emptied bool `json:",omitempty"`
}

// pageRecords keeps a page well within a message between nodes.
const pageRecords = 4096

// List returns some of the instances that are not deleted, with only their hints and releases, in no useful order.
// The first page is from zero. A retired directory still answers, since its deletion must find the instances.
func (d *Directory) List(ctx context.Context, from int) (page Page, err error) {
	if err := errors.Join(d.cfg.Leader.Confirm(ctx), d.cfg.CheckSpread()); err != nil {
		return page, err
	}
	err = d.peek(func(t table) error {
		h, err := t.header()
		if err != nil {
			return err
		}
		page.Complete, page.Closed, page.Emptied = !d.isSealed(h) || d.isEmptied(h), d.isClosed(h), d.isEmptied(h)
		for page.Next = max(from, 0); page.Next < Buckets && len(page.Records) < pageRecords; page.Next++ {
			rows, err := t.rows(page.Next)
			for _, r := range rows {
				if r.state != catalog.Deleted && err == nil {
					var record catalog.Service
					record, err = t.decode(r)
					page.Complete = page.Complete && (r.state == catalog.Ready || !h.Unproven)
					page.Records = append(page.Records, catalog.Service{
						ID: record.ID, State: record.State, Primary: record.Primary, Members: record.Members,
						Publication: catalog.Publication{Release: record.Release, Origin: record.Origin},
					})
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return page, err
}

// Belief is what a node's mirror says of an instance, as far as that decides whether its members run, and by what spec.
type Belief struct {
	ID      id.Service
	State   catalog.State
	Release id.Release
}

// BeliefOf returns that part of a record.
func BeliefOf(s catalog.Service) Belief { return Belief{s.ID, s.State, s.Release} }

// Doubt returns the names of the instances of which the directory says otherwise.
func (d *Directory) Doubt(ctx context.Context, beliefs []Belief) (names []string, err error) {
	notify.Wake(d.disksMayDiffer) // Nodes ask whenever the list of nodes has changed.
	err = d.read(ctx, func(t table) error {
		for _, belief := range beliefs {
			stored, err := t.get(belief.ID.Name)
			if err != nil {
				return err
			}
			if BeliefOf(stored) != belief || stored.Contested() || stored.Voting.Forked {
				names = append(names, belief.ID.Name)
			}
		}
		return nil
	})
	return names, err
}
