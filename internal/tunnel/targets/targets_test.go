package targets_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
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
