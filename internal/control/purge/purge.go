// Package purge finds and erases what nodes keep only because nobody has told them that it may go.
//
// A node that reads of a deletion erases only what it knows to have come before that. The rest needs a command, which
// has two steps. The node first stops serving, and lists what it has. It is then told to erase exactly that. So an
// order that arrives late erases no write that was acknowledged after its command had ended.
//
// The package starts no goroutine that outlives a call.
package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	methodList  = "purge.list"
	methodErase = "purge.erase"
)

// Kind says what an [Item] is.
type Kind string

// The kinds.
const (
	// Files are a member's copy, its log, or both.
	Files        Kind = "files"
	QueuedWrites Kind = "queued-writes"
)

// Item is one thing that a node keeps.
type Item struct {
	Node        id.Node        `json:"node"`
	Name        string         `json:"name"`
	Incarnation id.Incarnation `json:"incarnation"`
	// Parent, for an instance, is the first incarnation of its service.
	Parent id.Incarnation `json:"parent,omitempty"`
	// Deleted is false for what a recovery, or a choice between two histories, has left behind.
	Deleted bool `json:"deleted"`
	Kind    Kind `json:"kind"`
	// Path is the directory of [Files] on the node.
	Path  string `json:"path,omitempty"`
	Bytes int64  `json:"bytes"`
	// Writes counts [QueuedWrites], and Waiting those of them that have not ended.
	Writes  int `json:"writes,omitempty"`
	Waiting int `json:"waiting,omitempty"`
	// Force has [Files] erased even if they have writes that are owed to the archive.
	Force bool `json:"force,omitempty"`
}

// Service returns the incarnation that the item is of.
func (i Item) Service() id.Service { return id.Service{Name: i.Name, Incarnation: i.Incarnation} }

// Report is what some nodes have listed, or have erased.
type Report struct {
	Items []Item `json:"items"`
	// Failures are the nodes that may have more.
	Failures []Failure `json:"failures"`
}

// Failure says why a node did not list or erase all that it has.
type Failure struct {
	Node  id.Node `json:"node"`
	Error string  `json:"error"`
}

// Keeper is the part of a node that has items of one kind.
type Keeper interface {
	// Leftovers lists those under a name, or under all if that is empty. They take no more writes once it returns.
	Leftovers(ctx context.Context, name string) ([]Item, error)
	// Purge erases an item that it has listed. It succeeds if that is gone already.
	Purge(Item) error
}

// Purger lists and erases items at any node, and answers for its own.
type Purger struct {
	peers   *peer.Mesh
	keepers map[Kind]Keeper
}

// New returns a Purger that listens to its peers.
func New(peers *peer.Mesh, keepers map[Kind]Keeper) *Purger {
	p := &Purger{peers, keepers}
	peer.HandleJSON(peers, methodList, p.listOwn)
	peer.HandleJSON(peers, methodErase, p.eraseOwn)
	peer.HandleJSON(peers, methodSecure, p.secureOwn)
	return p
}

// listing is a node's answer. One keeper's failure must not hide what another has.
type listing struct {
	Items []Item `json:"items"`
	Error string `json:"error,omitempty"`
}

func (p *Purger) listOwn(ctx context.Context, _ id.Node, name string) (own listing, _ error) {
	for _, keeper := range p.keepers {
		if items, err := keeper.Leftovers(ctx, name); err != nil {
			own.Error = err.Error()
		} else {
			own.Items = append(own.Items, items...)
		}
	}
	return own, nil
}

// eraseOwn passes over the items of other nodes.
func (p *Purger) eraseOwn(_ context.Context, _ id.Node, items []Item) (_ struct{}, err error) {
	for _, item := range items {
		if item.Node != p.peers.Self() {
			continue
		}
		if keeper := p.keepers[item.Kind]; keeper != nil {
			err = errors.Join(err, keeper.Purge(item))
		} else {
			err = errors.Join(err, fmt.Errorf("it keeps nothing of the kind %q", item.Kind))
		}
	}
	return struct{}{}, err
}

// List asks some nodes what they keep under a name, or under all if that is empty.
func (p *Purger) List(ctx context.Context, nodes []id.Node, name string) Report {
	report := Report{Items: []Item{}, Failures: []Failure{}}
	for _, r := range peer.CallAll[listing](ctx, p.peers, nodes, methodList, name) {
		if r.Err != nil {
			report.fail(r.Node, r.Err)
		} else if r.Value.Error != "" {
			report.fail(r.Node, errors.New(r.Value.Error))
		}
		for _, item := range r.Value.Items {
			item.Node = r.Node
			report.Items = append(report.Items, item)
		}
	}
	slices.SortFunc(report.Items, func(a, b Item) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Incarnation, b.Incarnation),
			cmp.Compare(a.Node, b.Node), cmp.Compare(a.Path, b.Path))
	})
	return report
}

// Erase has items that [Purger.List] has returned erased, and reports those that are gone. It is safe to repeat.
func (p *Purger) Erase(ctx context.Context, items []Item) Report {
	byNode := map[id.Node][]Item{}
	for _, item := range items {
		byNode[item.Node] = append(byNode[item.Node], item)
	}
	report := Report{Items: append([]Item{}, items...), Failures: []Failure{}}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for node, own := range byNode {
		calls.Go(func() {
			if _, err := peer.CallJSON[struct{}](ctx, p.peers, node, methodErase, own); err != nil {
				mu.Lock()
				defer mu.Unlock()
				report.fail(node, err)
				report.Items = slices.DeleteFunc(report.Items, func(item Item) bool { return item.Node == node })
			}
		})
	}
	calls.Wait()
	return report
}

func (r *Report) fail(node id.Node, err error) {
	r.Failures = append(r.Failures, Failure{node, err.Error()})
}

// OfDeleted returns the items of the service that was deployed as first, and has been deleted as last. They include
// the queued writes of earlier ones that it has shown as orphaned.
func (r Report) OfDeleted(first id.Incarnation, last id.Service) []Item {
	return slices.DeleteFunc(slices.Clone(r.Items), func(item Item) bool {
		if id.IsInstance(item.Name) && id.ParentOf(item.Name) == last.Name {
			return item.Parent != first || !item.Deleted
		}
		orphaned := item.Kind == QueuedWrites && item.Waiting == 0
		ofService := (first <= item.Incarnation || orphaned) && item.Incarnation <= last.Incarnation
		return item.Name != last.Name || !ofService || !item.Deleted
	})
}
