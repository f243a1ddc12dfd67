package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/id"
)

// purgeTimeout allows for large copies on slow disks. A node goes on erasing after it.
const purgeTimeout = time.Minute

// secureTimeout is longer than a node waits for its store.
const secureTimeout = 25 * time.Second

// purges serves `driftwell purge`, and ends each deletion.
type purges struct {
	*Config
	nodes *purge.Purger
}

func newPurges(cfg *Config) purges {
	keepers := map[purge.Kind]purge.Keeper{purge.Files: cfg.Host, purge.QueuedWrites: queuedWrites{cfg.Queue}}
	return purges{cfg, purge.New(cfg.Peers, keepers)}
}

func (p purges) list(r *http.Request) (purge.Report, error) {
	if !p.Catalog.Loaded() {
		return purge.Report{}, catalog.ErrNotLoaded
	}
	ctx, cancel := context.WithTimeout(r.Context(), peerTimeout)
	defer cancel()
	return p.nodes.List(ctx, catalog.Names(p.Catalog.Nodes()), r.FormValue("name")), nil
}

func (p purges) erase(r *http.Request, items []purge.Item) (purge.Report, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), purgeTimeout)
	defer cancel()
	report := p.nodes.Erase(ctx, items)
	for _, item := range report.Items {
		p.Events.Record(item.Name, "purged",
			fmt.Sprintf("%s erased the %s that %s had set aside", callerOf(ctx), item.Kind, item.Node))
	}
	return report, nil
}

// secureReplaced fails if a live node has a copy that a restore has replaced, with writes that it cannot archive now.
// A node that is down keeps such a copy through the deletion.
func (p purges) secureReplaced(ctx context.Context, service catalog.Service, live []id.Node) error {
	isOwed := slices.ContainsFunc(service.Endings, func(e catalog.Ending) bool {
		return !e.At.IsZero() && !e.Archived && e.Incarnation >= service.DeployedAs
	})
	mayBeOwed := isOwed || hasInstances(service) // An instance's restore shows only in its own record.
	if !mayBeOwed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, secureTimeout)
	defer cancel()
	owing, silent := p.nodes.Secure(ctx, live, service.ID)
	switch {
	case len(owing) > 0:
		return fmt.Errorf("on %s: %s", owing[0].Node, owing[0].Error)
	case len(silent) > 0 && isOwed:
		return fmt.Errorf("%s may have the only copy of the last writes before a restore, and did not answer (%s); "+
			"try again, or use --force to lose them", silent[0].Node, silent[0].Error)
	}
	return nil
}

// finishDeletion has the nodes that know of a service's deletion erase all that they have of it.
func (p purges) finishDeletion(ctx context.Context, deleted catalog.Service, aware []id.Node) {
	patience := peerTimeout
	if hasInstances(deleted) { // A node may have thousands to stop.
		patience = purgeTimeout
	}
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	items := p.nodes.List(listing, aware, deleted.ID.Name).OfDeleted(deleted.DeployedAs, deleted.ID)
	erasing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p.nodes.Erase(erasing, items) // Whatever is left, `driftwell purge` finds.
}

// queuedWrites is a queue as a [purge.Keeper].
type queuedWrites struct{ queue Queue }

func (q queuedWrites) Leftovers(_ context.Context, name string) (items []purge.Item, _ error) {
	all, err := q.queue.Leftovers()
	for service, left := range all {
		if name == "" || name == service.Name {
			items = append(items, purge.Item{
				Name: service.Name, Incarnation: service.Incarnation, Deleted: left.Deleted,
				Kind: purge.QueuedWrites, Bytes: left.Bytes, Writes: left.Waiting + left.Ended, Waiting: left.Waiting,
			})
		}
	}
	return items, err
}

func (q queuedWrites) Purge(item purge.Item) error { return q.queue.Purge(item.Service()) }

// Leftovers returns what nodes have set aside under a name, or under all if that is empty.
func (c *Client) Leftovers(ctx context.Context, name string) (purge.Report, error) {
	return ask[purge.Report](ctx, c, "GET", "/v1/leftovers?name="+url.QueryEscape(name), nil)
}

// Purge erases items that [Client.Leftovers] has returned, and reports those that are gone.
func (c *Client) Purge(ctx context.Context, items []purge.Item) (purge.Report, error) {
	return ask[purge.Report](ctx, c, "POST", "/v1/purges", items)
}
