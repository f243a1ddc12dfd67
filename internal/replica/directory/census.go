package directory

// An instance has members at 2f+1 sites before it is ready, and each of those has its record on disk. So all but any
// f sites know of every instance that has ever answered.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

// MethodHeld gives any node a [HeldRequest], and returns [Held].
const MethodHeld = "instances.held"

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

// census is what the nodes have said so far.
type census struct {
	mu       sync.Mutex
	answered map[id.Node]bool
	// unconfirmed are the instances that may have served, though a node has not heard that they were made ready.
	unconfirmed map[id.Service]bool
}

// open returns once the directory is not sealed, or its context has ended.
func (d *Directory) open() {
	c := &census{answered: map[id.Node]bool{}, unconfirmed: map[id.Service]bool{}}
	for told := false; ; told = true {
		var h header
		err := d.peek(func(t table) (err error) { h, err = t.header(); return err })
		if err == nil && !d.isSealed(h) {
			return
		} else if err == nil {
			err = d.takeCensus(c)
		}
		if err == nil {
			d.cfg.Sandbox.Record("directory-opened", fmt.Sprintf("%d nodes have listed their instances", len(c.answered)))
			return
		}
		if !notify.Sleep(d.ctx, retryDelay) {
			return
		} else if !told {
			d.cfg.Sandbox.Record("directory-sealed", "no instance can be made: "+err.Error())
		}
	}
}

func (d *Directory) takeCensus(c *census) error {
	defer d.cfg.Engage()()
	if !d.cfg.Catalog.ListsNodesFor(d.parent.ID) {
		return errors.New("this node has no whole list of the others")
	}
	opening, nodes := d.stretch(), d.cfg.Catalog.Nodes()
	nodes = slices.DeleteFunc(nodes, func(n catalog.Node) bool { return c.answered[n.Name] })
	silent := map[id.Site]bool{}
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			err := d.mergeHoldings(node.Name, c)
			c.mu.Lock()
			defer c.mu.Unlock()
			if err != nil {
				silent[node.Site] = true
			} else {
				c.answered[node.Name] = true
			}
		})
	}
	if asking.Wait(); len(silent) > d.current().Spec.F {
		return fmt.Errorf("the nodes at %v have not listed theirs; start them, or revoke any that are gone for good",
			slices.Sorted(maps.Keys(silent)))
	}
	return d.amend(d.ctx, func(t table) error {
		for instance := range c.unconfirmed {
			if err := d.confirm(t, instance); err != nil {
				return err
			}
		}
		return t.editHeader(func(h *header) { h.OpenIn = opening })
	})
}

// confirm makes an instance ready if nothing later is known of its key. Otherwise it could be taken for a founding
// that never finished, and be abandoned.
func (d *Directory) confirm(t table, instance id.Service) error {
	known, err := t.get(instance.Name)
	if err != nil || known.ID != instance || known.State != catalog.Creating {
		return err
	}
	ready := known
	ready.State, ready.Revision = catalog.Ready, known.Revision+1
	_, err = d.settle(t, catalog.Proposal{Known: known, Next: &ready})
	return err
}

func (d *Directory) mergeHoldings(node id.Node, c *census) error {
	request := HeldRequest{Parent: id.Service{Name: d.parent.ID.Name, Incarnation: d.parent.DeployedAs}}
	for {
		ctx, cancel := context.WithTimeout(d.ctx, heldTimeout)
		held, err := peer.CallJSON[Held](ctx, d.cfg.Sandbox.Peers, node, MethodHeld, request)
		if cancel(); err != nil || len(held) == 0 {
			return err
		}
		request.After = held[len(held)-1].Record.ID.Name
		if err := d.amend(d.ctx, func(t table) error { return d.merge(t, held, c) }); err != nil {
			return err
		}
	}
}

func (d *Directory) merge(t table, held Held, c *census) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, holding := range held {
		if !d.owns(holding.Record) {
			return errForeign
		}
		if holding.MayHaveServed && holding.Record.State == catalog.Creating {
			c.unconfirmed[holding.Record.ID] = true
		}
		if _, err := d.settle(t, catalog.Proposal{Known: holding.Record}); err != nil {
			return err
		}
	}
	return nil
}
