package directory

// An instance has members at 2f+1 sites before it is ready, and each of those has its record on disk. So all but any
// f sites know of every instance that can still answer, and the seal lifts once they have listed theirs.
//
// That does not show a key to be unused, since its other members may have lost their disks, or be on old ones. So the
// directory stays unproven, and neither denies nor makes an instance for a client, until every node has answered. If
// disks have been lost at 2f+1 sites, no answer is proof, and it waits for an operator.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// MethodHeld gives any node a [HeldRequest], and returns [Held].
	MethodHeld = "instances.held"
	// MethodSave gives a member of an instance its record, and returns once that is on its disk.
	MethodSave = "instances.save"
)

var errNoList = errors.New("this node has no whole list of the others")

const (
	heldTimeout = 30 * time.Second
	retryDelay  = time.Second
)

// HeldRequest asks a node which of a service's instances it has files of.
type HeldRequest struct {
	// Parent has the service's first incarnation.
	Parent id.Service
	// After is the last name of the previous page.
	After string
	// Disk, if set, is the one that the asker takes the node to have. A node with another refuses.
	Disk string `json:",omitempty"`
}

// Held is one page of the answer, by name. An empty one is the last.
type Held []Holding

// Holding is a node's record of an instance.
type Holding struct {
	Record catalog.Service
	// MayHaveServed is set by a member, unless it knows that the founding never finished.
	MayHaveServed bool
}

// stretch is a part of a group's life in which it can have lost nothing. Members that have all restarted, perhaps
// from old disks, commit that before anything else (I8).
type stretch struct {
	Incarnation id.Incarnation `json:"incarnation"`
	Restarts    uint64         `json:"restarts"`
}

func (d *Directory) stretch() stretch {
	return stretch{d.parent.ID.Incarnation, d.cfg.Group.Status().Configuration.Restarts.Count}
}

func (d *Directory) isSealed(h header) bool {
	now := d.stretch()
	return now != h.OpenIn && now != stretch{Incarnation: d.parent.DeployedAs}
}

// isIntact reports whether a sealed directory had every row, and no restart since can have undone a commit. Even a
// failover commits a restart, if the new leader's process has had one.
func (d *Directory) isIntact(h header) bool {
	group := d.cfg.Group.Status().Configuration
	known, since := group.Restarts.Last, group.Restarts.Count-h.OpenIn.Restarts
	if h.Unproven || !d.hasOnlyRestarted(h) || since > uint64(len(known)) {
		return false
	}
	isDoubtful := func(r lineage.Restart) bool { return r.Nonce == group.LastDoubtfulRestart() }
	return !slices.ContainsFunc(known[len(known)-int(since):], isDoubtful)
}

// hasOnlyRestarted reports whether the directory was last open in this incarnation.
func (d *Directory) hasOnlyRestarted(h header) bool {
	return cmp.Or(h.OpenIn.Incarnation, d.parent.DeployedAs) == d.parent.ID.Incarnation
}

// census is what the nodes have said so far.
type census struct {
	mu       sync.Mutex
	answered map[id.Node]bool
	// unconfirmed has the nodes that hold an instance which may have served, and have not heard that it was made ready.
	unconfirmed map[id.Service]map[id.Node]bool
	// gap says why the answers so far are no proof that a key is unused.
	gap string
}

// whyUnproven returns nothing if the directory has every row.
func (d *Directory) whyUnproven(h header) string {
	if !h.Unproven {
		return ""
	}
	d.census.mu.Lock()
	defer d.census.mu.Unlock()
	return cmp.Or(d.census.gap, "not every node has listed its instances yet")
}

// open returns once the directory has every row, or its context has ended.
func (d *Directory) open() {
	for told := false; ; told = true {
		var h header
		err := d.peek(func(t table) (err error) { h, err = t.header(); return err })
		if err == nil && !d.isSealed(h) && !h.Unproven {
			return
		} else if err == nil {
			err = d.takeCensus(h)
		}
		if err == nil {
			d.cfg.Sandbox.Record("directory-opened", "it lists every instance")
			return
		}
		if !notify.Sleep(d.ctx, retryDelay) {
			return
		} else if !told {
			d.cfg.Sandbox.Record("directory-sealed", "no instance can be made: "+err.Error())
		}
	}
}

// takeCensus asks the nodes that have not answered yet, and opens the directory as far as the answers allow.
func (d *Directory) takeCensus(h header) error {
	defer d.cfg.Engage()()
	if !d.cfg.Catalog.ListsNodesFor(d.parent.ID) {
		return errNoList
	}
	opening, silent := d.stretch(), d.askNodes()
	var lost []id.Site
	if err := d.peek(func(t table) (err error) { lost, err = d.lostSites(t, h); return err }); err != nil {
		return err
	}
	var gap error
	switch declared := d.current().Spec; {
	case len(silent) <= declared.F && d.isIntact(h):
		// It has lost no commit, so a row that is not ready has never served. Such a group may be too small to go on.
		d.census.mu.Lock()
		clear(d.census.unconfirmed)
		d.census.mu.Unlock()
		return d.endCensus(d.ctx, opening)
	case len(silent) > 0:
		gap = fmt.Errorf("the nodes at %v have not listed their instances; "+
			"start them, or revoke any that are gone for good", silent)
	case len(lost) >= declared.Voters():
		gap = fmt.Errorf("nodes at %v are new, wiped or revoked since the state to which the directory has gone back, "+
			"and may have held all the members of a later instance", lost)
	default:
		return d.endCensus(d.ctx, opening)
	}
	d.census.mu.Lock()
	d.census.gap = gap.Error()
	d.census.mu.Unlock()
	if len(silent) > d.current().Spec.F || !d.isSealed(h) {
		return gap
	}
	return errors.Join(gap, d.amend(d.ctx, func(t table) error {
		if stored, err := t.disks(); err == nil && stored == nil && len(lost) > 0 {
			if err := t.write(disksName, []byte("{}")); err != nil { // so that it is not taken for a mere restart later
				return err
			}
		}
		return t.editHeader(func(h *header) { h.OpenIn, h.Unproven = opening, true })
	}))
}

// askNodes returns the sites at which some node has still not answered.
func (d *Directory) askNodes() []id.Site {
	c, silent := &d.census, map[id.Site]bool{}
	var asking sync.WaitGroup
	hasAnswered := func(n catalog.Node) bool { return c.answered[n.Name] }
	for _, node := range slices.DeleteFunc(d.cfg.Catalog.Nodes(), hasAnswered) {
		asking.Go(func() {
			err := d.mergeHoldings(node)
			c.mu.Lock()
			defer c.mu.Unlock()
			if err != nil {
				silent[node.Site] = true
			} else {
				c.answered[node.Name] = true
			}
		})
	}
	asking.Wait()
	return slices.Sorted(maps.Keys(silent))
}

// AcceptLoss takes an operator's word that the keys which the census has not found may begin empty. If there are
// none, that is said of those which a restore has yet to bring back.
func (d *Directory) AcceptLoss(ctx context.Context) error {
	var h header
	opening := d.stretch()
	switch err := d.read(ctx, func(t table) (err error) { h, err = t.header(); return err }); {
	case err != nil:
		return err
	case d.isSealed(h):
		return errIncomplete
	case !h.Unproven:
		return d.amend(ctx, func(t table) error { return t.editHeader(func(h *header) { h.ForgoesOwed = true }) })
	}
	return d.endCensus(ctx, opening)
}

// endCensus makes ready each instance that may have served, if nothing later is known of its key. Otherwise it could
// be taken for a founding that never finished, and be abandoned. The directory then counts as having every row.
func (d *Directory) endCensus(ctx context.Context, opening stretch) error {
	holders := map[id.Service][]id.Node{}
	d.census.mu.Lock()
	for instance, nodes := range d.census.unconfirmed {
		holders[instance] = slices.Collect(maps.Keys(nodes))
	}
	d.census.mu.Unlock()
	var promotions []catalog.Proposal
	for instance, nodes := range holders {
		var known catalog.Service
		if err := d.peek(func(t table) (err error) { known, err = t.get(instance.Name); return err }); err != nil {
			return err
		}
		if known.ID != instance || known.State != catalog.Creating {
			continue
		}
		ready := known
		ready.State, ready.Revision = catalog.Ready, known.Revision+1
		if err := d.saveAt(ctx, nodes, ready); err != nil {
			return err
		}
		promotions = append(promotions, catalog.Proposal{Known: ready})
	}
	return d.amend(ctx, func(t table) error {
		for _, promotion := range promotions {
			if _, err := d.settle(t, promotion); err != nil {
				return err
			}
		}
		return t.editHeader(func(h *header) { h.OpenIn, h.Unproven = opening, false })
	})
}

// saveAt puts a promotion on the members' disks. The directory may have abandoned that founding in a history which it
// has lost, and could go back to that. The instance would have answered by then, and only its members could say so.
func (d *Directory) saveAt(ctx context.Context, holders []id.Node, ready catalog.Service) error {
	ctx, cancel := context.WithTimeout(ctx, heldTimeout)
	defer cancel()
	listed := catalog.Names(d.cfg.Catalog.Nodes())
	holders = slices.DeleteFunc(holders, func(node id.Node) bool { return !slices.Contains(listed, node) })
	var failures []error
	for _, reply := range peer.CallAll[struct{}](ctx, d.cfg.Sandbox.Peers, holders, MethodSave, ready) {
		if reply.Err != nil {
			failures = append(failures, reply.Err)
		}
	}
	if len(failures) > 0 && len(holders)-len(failures) <= ready.Spec.F {
		return fmt.Errorf("save the record of %s: %w", ready.ID.Name, errors.Join(failures...))
	}
	return nil
}

func (d *Directory) mergeHoldings(node catalog.Node) error {
	request := HeldRequest{Parent: id.Service{Name: d.parent.ID.Name, Incarnation: d.parent.DeployedAs}, Disk: node.Disk}
	for {
		ctx, cancel := context.WithTimeout(d.ctx, heldTimeout)
		held, err := peer.CallJSON[Held](ctx, d.cfg.Sandbox.Peers, node.Name, MethodHeld, request)
		cancel()
		if err != nil || len(held) == 0 {
			return err
		}
		request.After = held[len(held)-1].Record.ID.Name
		if err := d.amend(d.ctx, func(t table) error { return d.merge(t, node.Name, held) }); err != nil {
			return err
		}
	}
}

func (d *Directory) merge(t table, from id.Node, held Held) error {
	c := &d.census
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, holding := range held {
		if !d.owns(holding.Record) {
			return errForeign
		}
		if holding.MayHaveServed && holding.Record.State == catalog.Creating {
			if c.unconfirmed[holding.Record.ID] == nil {
				c.unconfirmed[holding.Record.ID] = map[id.Node]bool{}
			}
			c.unconfirmed[holding.Record.ID][from] = true
		}
		if _, err := d.settle(t, catalog.Proposal{Known: holding.Record}); err != nil {
			return err
		}
	}
	return nil
}
