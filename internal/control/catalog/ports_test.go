package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOneServiceHoldsAPublicPort(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	exposing := func(name string) spec.Spec {
		declared := declare(name)
		declared.Ports = []spec.Port{{Name: "db", Port: 1, Expose: spec.ExposeTCP, Public: 20000}}
		return declared
	}
	first, second := deploy(t, c, exposing("first")), deploy(t, c, declare("second"))
	_, err := c.Create(t.Context(), "", exposing("third"), "", "a")
	wantConflict(t, "a deploy with a port that is taken", err)
	pending := catalog.Publication{Release: 1, Spec: second.Spec, ReservedHosts: exposing("second").Claims()}
	wantConflict(t, "a release with a port that is taken", c.PublishRelease(t.Context(), second.ID, pending))

	// A recovery can bring back a release whose port has since passed on.
	serving := catalog.Publication{Release: 2, Spec: exposing("second")}
	testkit.Check(t, c.PublishRelease(t.Context(), second.ID, serving))
	if second, _ = c.Service("second"); len(second.Spec.Claims()) > 0 || !second.Shows(serving) {
		t.Errorf("the record has the ports %v, and counts as published: %v", second.Spec.Ports, second.Shows(serving))
	}

	testkit.Must(c.Delete(t.Context(), first.ID))
	third := deploy(t, c, exposing("third"))
	if holder, err := c.Lookup(spec.PortClaim(20000)); holder.ID != third.ID {
		t.Errorf("the port leads to %v, %v", holder.ID, err)
	}
}
