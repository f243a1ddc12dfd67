package admin_test

import (
	"io"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoImageGoesOutsideTheSitesWhileTheirNodesDrainOrAreDown(t *testing.T) {
	const confined = shop + "f: 0\nsites: [d]"
	f, outside := startSteady(t), []id.Node{"a", "b", "c"}
	testkit.Must(f.deploy(t.Context(), confined, "", nil))
	deployImage := func(digit string) error {
		request := admin.Deployment{Spec: confined, ImageDigest: "sha256:" + strings.Repeat(digit, 64)}
		image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
		_, err := f.client.Deploy(t.Context(), "shop", request, image, nil, func(operator.Progress) {})
		for _, name := range outside {
			if f.Nodes[name].Images.Has(request.ImageDigest) {
				t.Errorf("%s has been sent image %s", name, digit)
			}
		}
		return err
	}

	check(t, f.Nodes["a"].Catalog.SetDraining(t.Context(), "d", true))
	for _, node := range f.Nodes {
		await(t, "d is draining", func() bool { d, _ := node.Catalog.Node("d"); return d.Draining })
	}
	check(t, deployImage("2"))

	f.Nodes["d"].Kill()
	for _, observer := range outside {
		f.Network.Await(observer, "d", false)
	}
	wantError(t, deployImage("3"), admin.Unavailable, "the image may go only to a node at d")
}
