package admin

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// Usage is what tenants have used in a period, at all the nodes that answered.
type Usage struct {
	usage.Period
	Tenants []TenantUsage `json:"tenants"`
	// Missing has the nodes whose part is left out. For an operator, it says why.
	Missing map[id.Node]string `json:"missing,omitempty"`
}

// TenantUsage has an empty Tenant for the operator's own services.
type TenantUsage struct {
	Tenant id.Tenant `json:"tenant"`
	usage.Totals
}

func sumUsage(nodes *catalog.Catalog, peers *peer.Mesh) func(*http.Request) (Usage, error) {
	return func(r *http.Request) (Usage, error) {
		period, caller := usage.Period{From: r.FormValue("from"), To: r.FormValue("to")}, callerOf(r.Context())
		if err := period.Check(); err != nil {
			return Usage{}, errorf(Invalid, "%v", err)
		}
		if !nodes.Loaded() {
			return Usage{}, catalog.ErrNotLoaded
		}
		ctx, cancel := context.WithTimeout(r.Context(), peerTimeout)
		defer cancel()
		result, sum := Usage{period, []TenantUsage{}, map[id.Node]string{}}, usage.ByTenant{}
		for _, reply := range peer.CallAll[usage.ByTenant](ctx, peers, catalog.Names(nodes.Nodes()), usage.Method, period) {
			switch {
			case reply.Err == nil:
				sum.AddAll(reply.Value)
			case caller.Operator:
				result.Missing[reply.Node] = reply.Err.Error()
			default:
				result.Missing[reply.Node] = "it did not answer"
			}
		}
		for _, tenant := range slices.Sorted(maps.Keys(sum)) {
			if caller.is(tenant) {
				result.Tenants = append(result.Tenants, TenantUsage{tenant, sum[tenant]})
			}
		}
		return result, nil
	}
}

// Usage returns what the caller's tenant has used, or for an operator every tenant.
func (c *Client) Usage(ctx context.Context, period usage.Period) (Usage, error) {
	return ask[Usage](ctx, c, "GET", "/v1/usage?"+url.Values{"from": {period.From}, "to": {period.To}}.Encode(), nil)
}
