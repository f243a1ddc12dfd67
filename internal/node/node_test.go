package node

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func TestOnlyANodeInTouchDeniesAService(t *testing.T) {
	cluster := controltest.NewCluster(t, 1)
	a := catalog.Open(cluster.Config(catalog.Node{Name: "a", Site: "london"}))
	inTouch := true
	d := directory{a.Mirror, "a", func(id.Node) bool { return inTouch }}
	denies := func() bool {
		_, err := d.Lookup("shop")
		return errors.Is(err, gateway.ErrUnknownService)
	}
	if denies() || d.Sites() != nil {
		t.Error("a node that has not read the catalog claims to know the cluster")
	}
	testkit.Run(t, a.Run)
	testkit.Run(t, catalog.Open(cluster.Config(catalog.Node{Name: "b", Site: "paris"})).Run)
	testkit.Await(t, "a knows b", func() bool { return len(d.Sites()) == 2 })
	if !denies() {
		t.Error("a node in touch does not deny an unknown service")
	}
	if inTouch = false; denies() {
		t.Error("a node that is cut off denies a service")
	}
}
