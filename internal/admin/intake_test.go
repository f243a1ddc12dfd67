package admin_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/testkit"
)

// deployWatched deploys the test's image, and calls seen if the deploy goes through a phase.
func (f fixture) deployWatched(name string, site id.Site, phase string, seen func()) (admin.Deployed, error) {
	request := admin.Deployment{Spec: strings.Replace(shop, "shop", name, 1), ImageDigest: digest, Primary: site}
	image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
	return f.client.Deploy(f.t.Context(), name, request, image, nil, func(p operator.Progress) {
		if p.Phase == phase {
			seen()
		}
	})
}

func TestABurstOfDeploysTakesTurnsAndNoneFails(t *testing.T) {
	f := startSteady(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	oneWaits, sawWait := context.WithCancel(t.Context())
	defer sawWait()
	f.Host.Edit(func(s *admintest.State) {
		s.Creating = func(context.Context) error { <-oneWaits.Done(); return nil }
	})
	var deploys sync.WaitGroup
	for i := range 20 { // more than a token may have running at one node
		deploys.Go(func() {
			if _, err := alice.deployWatched(fmt.Sprint("shop", i), "b", "waiting for other deploys", sawWait); err != nil {
				t.Error(err)
			}
		})
	}
	deploys.Wait()
}

func TestAnImageIsSentOnlyIfTheNodeLacksItOrTheTenantHasNeverSentIt(t *testing.T) {
	f := startSteady(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	bob, _ := f.asTenant("bob", tenant.DefaultTerms())
	for i, step := range []struct {
		by    fixture
		at    id.Site
		sends bool
	}{{alice, "a", true}, {alice, "a", false}, {f, "a", false}, {bob, "a", true}, {alice, "b", true}, {f, "c", true}} {
		sent, sawSending := context.WithCancel(t.Context())
		deployed, err := step.by.deployWatched(fmt.Sprint("shop", i), step.at, "sending the image", sawSending)
		check(t, err)
		if (sent.Err() != nil) != step.sends {
			t.Errorf("deploy %d: sending the image should be %t", i, step.sends)
		}
		for _, node := range f.Nodes {
			await(t, "the image is counted", func() bool {
				record, _ := node.Catalog.Tenant(deployed.Tenant)
				return deployed.Tenant == "" || record.HasImage(digest)
			})
		}
	}
}

func TestKnowingADigestGivesNoTenantAnothersImage(t *testing.T) {
	f := startSteady(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	mallory, token := f.asTenant("mallory", tenant.DefaultTerms())
	alice.mustDeploy("a")
	own, first := numberedDeployment(1)
	_, unused := numberedDeployment(2)
	image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
	_, err := mallory.client.Deploy(t.Context(), own, first, image, nil, func(operator.Progress) {})
	check(t, err)
	for path, text := range map[string]string{"/v1/deploys": unused.Spec, "/v1/services/shop1/releases": first.Spec} {
		try := func(digest string) string {
			body := fmt.Sprintf(`{"id": "x", "spec": %q, "image_digest": %q, "reuse_image": true}`, text, digest)
			return f.postRaw(token.Secret, path, body)
		}
		// Nor may the reply show that the node has the image.
		if got, absent := try(digest), try(unused.ImageDigest); !strings.Contains(got, "needs-image") || got != absent {
			t.Errorf("%s: another's image gives %s, and an absent one %s", path, got, absent)
		}
	}
}

func TestPlansThatAreNotYetCarriedOutSpreadOverTheNodes(t *testing.T) {
	f, plans := startSteady(t), map[string]bool{}
	for i := range len(f.Nodes) {
		_, request := numberedDeployment(i)
		plans[f.postRaw(f.Config.Token, "/v1/plans", fmt.Sprintf(`{"spec": %q}`, request.Spec))] = true
	}
	if len(plans) != len(f.Nodes) {
		t.Errorf("the plans are %v", plans)
	}
}

// Such a node has the fewest primaries, since they have left it.
func TestNoFirstDeployIsPlannedAtAFullDisk(t *testing.T) {
	f := startSteady(t)
	for name := range f.Nodes {
		peer.HandleJSON(f.Network.Mesh(name), "replica.vitals", func(context.Context, id.Node, struct{}) (any, error) {
			free := placement.Resources{DiskBytes: 50 << 20}
			if name == "c" {
				free.DiskBytes = 1 << 40
			}
			return map[string]any{"Free": free}, nil
		})
	}
	_, request := numberedDeployment(1)
	plan := f.postRaw(f.Config.Token, "/v1/plans", fmt.Sprintf(`{"spec": %q}`, request.Spec))
	if !strings.Contains(plan, `"name":"c"`) {
		t.Errorf("the plan is %s", plan)
	}
}

// postRaw returns the first node's reply to a body.
func (f fixture) postRaw(token, path, body string) string {
	transport := &http.Transport{TLSClientConfig: f.Config.TLS(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	url := "https://" + f.Config.Endpoints[0].Address + path
	request := testkit.Must(http.NewRequest("POST", url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response := testkit.Must(transport.RoundTrip(request))
	defer func() { _ = response.Body.Close() }()
	return string(testkit.Must(io.ReadAll(response.Body)))
}

// The node that took the image may have been lost since, with the only copy.
func TestAnImageThatOnlyAPendingReleaseNamesIsSentAgain(t *testing.T) {
	f := startSteady(t)
	f.mustDeploy("a")
	_, next := numberedDeployment(2)
	record := testkit.Must(f.Nodes["a"].Catalog.Fetch(t.Context(), "shop"))
	record.KeptImages, next.Spec = []string{next.ImageDigest}, shop
	check(t, f.Nodes["a"].Catalog.PublishRelease(t.Context(), record.ID, record.Publication))
	for _, node := range f.Nodes {
		check(t, node.Catalog.CatchUp(t.Context()))
	}
	image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
	testkit.Must(f.client.Deploy(t.Context(), "shop", next, image, nil, func(operator.Progress) {}))
	for _, node := range f.Nodes {
		if node.Images.Has(next.ImageDigest) {
			return
		}
	}
	t.Error("no node has the image")
}
