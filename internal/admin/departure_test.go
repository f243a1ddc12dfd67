package admin_test

import (
	"io"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestADeployReturnsOnlyOnceMembersHaveLeftTheSitesThatItGivesUp(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	f.Host.Edit(func(s *admintest.State) { s.Members = []id.Node{"a", "b", "d"} })
	f.publish("shop", nil, nil)
	hasLeft := false
	leave := func(p operator.Progress) {
		if strings.HasPrefix(p.Phase, "leaving the sites") {
			f.Host.Edit(func(s *admintest.State) { s.Members = []id.Node{"a", "b", "c"} })
			hasLeft = true
		}
	}
	request := admin.Deployment{Spec: shop + "sites: [a, b, c]", ImageDigest: digest}
	image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
	_, err := f.client.Deploy(t.Context(), "shop", request, image, nil, leave)
	if err != nil || !hasLeft {
		t.Errorf("the deploy gave %v, and that the member had left is %v", err, hasLeft)
	}
}

func TestADeployNamesTheNodesThatMayStillServeThePublic(t *testing.T) {
	for _, change := range []string{"private: true", "sites: [a, b, c]"} {
		t.Run(change, func(t *testing.T) {
			f := start(t)
			f.mustDeploy("a")
			f.Nodes["d"].Kill()
			f.Network.Await("a", "d", false)
			f.publish("shop", nil, nil)
			for range 2 { // A repeat changes nothing, and must say the same.
				err := f.deployNamed("shop", change)
				wantError(t, err, admin.Unavailable, "these nodes have not heard of it: [d]")
			}
		})
	}
}

func TestAFirstDeploySucceedsOnlyOnceHalfOfTheNodesHaveSavedIt(t *testing.T) {
	f := start(t)
	f.Config.Trusted = []id.Node{"a"}
	f.client = admin.NewClient(f.Config)
	defer f.client.Close()
	lose := func(node id.Node) {
		f.Nodes[node].Kill()
		f.Network.Await("a", node, false)
	}
	lose("d")
	lose("c")
	check(t, f.deployNamed("saved", "f: 0\nsites: [a]"))
	lose("b")
	wantError(t, f.deployNamed("unsaved", "f: 0\nsites: [a]"), admin.Unavailable, "most nodes have not heard")
}

func TestASiteThatIsGivenUpErasesTheServicesImages(t *testing.T) {
	if testkit.KnownBug(t, "still has the image") {
		return
	}
	f := start(t)
	f.mustDeploy("d")
	f.Host.Edit(func(s *admintest.State) { s.Members = []id.Node{"a", "b", "c"} })
	f.publish("shop", nil, nil)
	left := f.Nodes["d"]
	record, _ := left.Catalog.Service("shop")
	record.Spec.Sites, record.Revision = []id.Site{"a", "b", "c"}, record.Revision+1
	check(t, left.Catalog.Learn(record))

	const unused = "sha256:unused"
	check(t, left.Images.PutWithin(unused, strings.NewReader(packed), nil))
	record.Revision++
	check(t, left.Catalog.Learn(record)) // A change brings the sweep forward.
	await(t, "the node has swept its images", func() bool { return !left.Images.Has(unused) })
	if left.Images.Has(digest) {
		t.Error("the node still has the image")
	}
}
