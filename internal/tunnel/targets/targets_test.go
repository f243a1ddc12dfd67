package targets_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/tunnel/targets"
)

type records map[string]catalog.Service

func (r records) Service(name string) (catalog.Service, bool) {
	record, known := r[name]
	return record, known
}

func TestAnAppReachesOnlyThePortsThatItUsesOfItsOwnTenant(t *testing.T) {
	billing := catalog.Service{State: catalog.Ready, Tenant: "acme"}
	billing.Spec = spec.Spec{Port: 8080, Ports: []spec.Port{{Name: "db", Port: 5432}, {Name: "admin", Port: 9000}}}
	uses := []spec.Use{{Service: "billing", Port: "db"}, {Service: "billing", Port: spec.HTTPPortName}}
	for _, c := range []struct {
		tenant id.Tenant
		number int
		want   string
	}{
		{"acme", 5432, "db"}, {"acme", 8080, "http"}, {"acme", 80, "http"},
		{"acme", 9000, "add billing.admin to `uses`"}, {"acme", 22, "no port 22"},
		{"other", 5432, "no service named"}, {"", 5432, "no service named"},
	} {
		target, err := targets.Used(records{"billing": billing}, c.tenant, uses, "billing", c.number)()
		got := target.Port.Name
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) || target.ThroughGateway != (c.want == "http") {
			t.Errorf("%q at port %d gets %+v, %v", c.tenant, c.number, target, err)
		}
	}
}

// claims gives one error for every name that it lacks.
type claims struct {
	known map[string]*catalog.Service
	other error
}

func (claims) Domain() string { return "apps.example" }

func (c claims) LookupShared(host string) (*catalog.Service, error) {
	if record := c.known[host]; record != nil {
		return record, nil
	}
	return new(catalog.Service), c.other
}

func TestATLSPortIsFoundThoughTheMirrorCanDenyNoName(t *testing.T) {
	const text = "name: shop\nimage: x\nport: 80\nports: [{name: db, port: 5432, expose: tls}]\n"
	shop := new(catalog.Service)
	shop.Spec = testkit.Must(spec.Parse("", []byte(text)))
	for _, other := range []error{catalog.ErrUnknownService, catalog.ErrSealed, catalog.ErrNotLoaded} {
		mirror := claims{map[string]*catalog.Service{"shop.apps.example": shop}, other}
		if target, err := targets.AtHost(mirror, "db.shop.apps.example")(); err != nil || target.Port.Name != "db" {
			t.Errorf("where other names give %q, got %+v and %v", other, target.Port, err)
		}
		for _, host := range []string{"www.shop.apps.example", "db.other.apps.example"} {
			_, err := targets.AtHost(mirror, host)()
			if err == nil || targets.IsDenial(err) != errors.Is(other, catalog.ErrUnknownService) {
				t.Errorf("where other names give %q, %s gives %v", other, host, err)
			}
		}
	}
}
