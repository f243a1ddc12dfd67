package admin_test

import (
	"net/http"
	"testing"
)

func TestANodeOfThePreviousReleaseNamesNoAbsentMemberOfTheCatalog(t *testing.T) {
	f := start(t).through(func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if r.URL.Path == "/v1/catalog/absent" {
			r = r.Clone(r.Context())
			r.URL.Path = "/v1/catalog/no-such-route"
		}
		return next.RoundTrip(r)
	})
	if absent, err := f.client.AbsentCatalogMembers(t.Context()); err != nil || len(absent) > 0 {
		t.Errorf("got %v, %v", absent, err)
	}
}
