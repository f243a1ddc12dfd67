package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/upgrade"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

// onUpgrade serves one of the methods of an [upgrade.Keeper].
func onUpgrade(c *catalog.Catalog, work func(context.Context, *catalog.Catalog) (upgrade.Status, error)) http.Handler {
	return answer(func(r *http.Request) (upgrade.Status, error) { return work(r.Context(), c) })
}

// Upgrade says how far an upgrade of the cluster has come.
func (c *Client) Upgrade(ctx context.Context) (upgrade.Status, error) {
	s, err := ask[upgrade.Status](ctx, c, "GET", "/v1/upgrade", nil)
	if err != nil || s.Newest >= version.Newest {
		return s, err
	}
	// The node that answered has yet to be upgraded, but it knows which others have been.
	s = upgrade.Status{Version: s.Version, Newest: version.Newest, Older: []id.Node{}, Unaware: []id.Node{}}
	nodes, err := c.Nodes(ctx)
	for _, node := range nodes {
		if node.Protocol < version.Newest {
			s.Older = append(s.Older, node.Name)
		}
	}
	return s, err
}

// FinishUpgrade raises the cluster's version, after which no node can go back to an older program.
func (c *Client) FinishUpgrade(ctx context.Context) (upgrade.Status, error) {
	s, err := ask[upgrade.Status](ctx, c, "POST", "/v1/upgrade/finish", nil)
	if isCode(err, Unavailable) { // as when only older nodes answer
		if s, _ := c.Upgrade(ctx); s.Objection() != nil {
			return s, errorf(Conflict, "%v", s.Objection())
		}
	}
	return s, err
}
