package admin

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnInstanceMayGoBackToSitesThatItsServiceHasDropped(t *testing.T) {
	parse := func(more string) spec.Spec {
		const text = "name: shop\nimage: shop\nport: 80\nstate: /data\ninstances: {key: header X-Room}\n"
		return testkit.Must(spec.Parse("", []byte(text+more)))
	}
	parent := catalog.Service{State: catalog.Ready}
	parent.Spec = parse("")
	if err := checkInstance("ada", parse("sites: [a, b, c]\narchive: {}"), parent); err != nil {
		t.Error(err)
	}
	if err := checkInstance("ada", parse("sites: [a, b, c]\narchive: none"), parent); err == nil {
		t.Error("an instance may go without its service's archive")
	}
}
