package admin

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/upgrade"
)

// onUpgrade serves one of the methods of an [upgrade.Keeper].
func onUpgrade(c *catalog.Catalog, work func(context.Context, *catalog.Catalog) (upgrade.Status, error)) http.Handler {
	return answer(func(r *http.Request) (upgrade.Status, error) { return work(r.Context(), c) })
}

// Upgrade says how far an upgrade of the cluster has come.
func (c *Client) Upgrade(ctx context.Context) (upgrade.Status, error) {
	return ask[upgrade.Status](ctx, c, "GET", "/v1/upgrade", nil)
}

// FinishUpgrade raises the cluster's version, after which no node can go back to an older program.
func (c *Client) FinishUpgrade(ctx context.Context) (upgrade.Status, error) {
	return ask[upgrade.Status](ctx, c, "POST", "/v1/upgrade/finish", nil)
}
