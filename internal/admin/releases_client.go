package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
)

// Releases returns those that a service remembers, oldest first.
func (c *Client) Releases(ctx context.Context, name string) ([]Release, error) {
	return ask[[]Release](ctx, c, "GET", servicePath(name)+"/releases", nil)
}

// RollBack returns once an earlier release's image and spec are serving again.
func (c *Client) RollBack(ctx context.Context, name string, request Rollback, progress func(operator.Progress)) (Deployed, error) {
	request.ID = rand.Text()
	if request.To == 0 {
		releases, err := c.Releases(ctx, name)
		if err != nil {
			return Deployed{}, err
		}
		for _, r := range releases {
			if r.State == release.Current {
				request.From = r.Number
			}
		}
	}
	deployed, err := c.roll(ctx, name, "/rollbacks", request, progress)
	if request.To == 0 && isCode(err, Unavailable) && !strings.Contains(err.Error(), "--to") { // The last node did not get as far as the target.
		err = fmt.Errorf("%w. The rollback from release %d may have been recorded, so see `driftwell releases %s` before you repeat it, "+
			"since without --to it could undo itself", err, request.From, name)
	}
	return deployed, err
}

// ChangeSecrets returns once a release with the changed secrets is serving.
func (c *Client) ChangeSecrets(ctx context.Context, name string, request SecretsChange, progress func(operator.Progress)) (Deployed, error) {
	if len(request.Secrets) > 0 {
		if err := c.checkVouchedForSecrets(ctx); err != nil {
			return Deployed{}, err
		}
	}
	request.ID = rand.Text()
	return c.roll(ctx, name, "/secrets", request, progress)
}

// roll asks for a release that needs no image.
func (c *Client) roll(
	ctx context.Context, name, route string, request any, progress func(operator.Progress),
) (Deployed, error) {
	return c.rollWith(ctx, name, route, func(address, path string) (Deployed, error) {
		return follow[Deployed](ctx, c, address, path, request, progress)
	})
}

// rollWith has send ask for a release. The request has an ID, so it goes on at another node
// if one is lost, or is cut off from the primary.
func (c *Client) rollWith(
	ctx context.Context, name, route string, send func(address, path string) (Deployed, error),
) (Deployed, error) {
	return c.rollAmong(ctx, nil, name, route, send)
}

// rollAmong is [Client.rollWith] that asks only those nodes, if any are given.
func (c *Client) rollAmong(
	ctx context.Context, nodes []catalog.Node, name, route string, send func(address, path string) (Deployed, error),
) (Deployed, error) {
	giveAt := ticketed(ctx, c, servicePath(name), func(address string, ticket *operator.Ticket) (Deployed, error) {
		return send(address, showing(servicePath(name)+route, ticket))
	})
	nodes = slices.Clone(nodes)
	give := func(picked string) (Deployed, error) {
		if len(nodes) == 0 {
			return giveAt(picked)
		}
		i := max(0, slices.IndexFunc(nodes, func(n catalog.Node) bool { return c.addressOf(n) == picked }))
		next := nodes[i]
		nodes = append(slices.Delete(nodes, i, i+1), next) // After a failure, the others come first.
		return giveAt(c.addressOf(next))
	}
	var serving error // A later node that is cut off knows less.
	deployed, err := atEachNode(ctx, c, func(err error) bool {
		if described, ok := errors.AsType[*Error](err); ok && described.Serving && serving == nil {
			serving = err
		}
		return isCode(err, Unavailable)
	}, give)
	if serving != nil && isCode(err, Unavailable) {
		err = serving
	}
	return deployed, err
}
