package admin

import (
	"net/http"
	"time"
)

// Transport returns where the client keeps its transport.
func (c *Client) Transport() *http.RoundTripper { return &c.trust.Load().http.Transport }

// RoutesFor returns the patterns of the routes for operators alone, for a
// service's owner, for one tenant, and for all.
func RoutesFor() (operator, owner, tenant, all []string) {
	lists := map[audience]*[]string{operators: &operator, owners: &owner, ownTenant: &tenant, allTenants: &all, public: &all}
	for pattern, route := range (&Server{Config: Config{Host: struct{ Host }{}}}).routes() {
		*lists[route.audience] = append(*lists[route.audience], pattern)
	}
	return operator, owner, tenant, all
}

var RollWith = (*Client).rollWith

// ForgetSurvey does what half a minute would.
func (c *Client) ForgetSurvey() { c.surveyed = time.Time{} }
