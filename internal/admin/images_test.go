package admin_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func numberedDeployment(n int) (name string, request admin.Deployment) {
	name = fmt.Sprint("shop", n)
	return name, admin.Deployment{Spec: strings.Replace(shop, "shop", name, 1), ImageDigest: fmt.Sprintf("sha256:%064d", n)}
}

func TestATenantsImagesAreCountedAcrossNodes(t *testing.T) {
	f, terms := start(t), tenant.DefaultTerms()
	terms.AllImagesBytes = 2 << 30 // which is two of the test's images
	alice, _ := f.asTenant("alice", terms)
	mallory, _ := f.asTenant("mallory", terms)
	sites := []id.Site{"a", "b", "c", "d"}
	outcomes := make([]error, len(sites))
	var racing sync.WaitGroup
	for i, site := range sites {
		racing.Go(func() {
			name, request := numberedDeployment(i)
			request.Primary = site
			image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
			_, outcomes[i] = mallory.client.Deploy(t.Context(), name, request, image, nil, func(operator.Progress) {})
		})
	}
	racing.Wait()
	deployed := 0
	for _, err := range outcomes {
		if err == nil {
			deployed++
		} else {
			wantError(t, err, admin.Forbidden, "the images of mallory may take 2GiB together")
		}
	}
	if deployed != 2 {
		t.Errorf("the deploys got %v", outcomes)
	}
	alice.mustDeploy("a")
}

func TestATenantsThirdUnpackWaitsAndANeighboursDoesNot(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	_, token := f.asTenant("mallory", tenant.DefaultTerms())
	transport := &http.Transport{TLSClientConfig: f.Config.TLS(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	const deploys = 3
	images, send := io.Pipe()
	var running sync.WaitGroup
	for i := range deploys {
		name, d := numberedDeployment(i)
		head := fmt.Sprintf(`{"id": "x", "spec": %q, "image_digest": %q, "image_bytes": 9}`, d.Spec, d.ImageDigest)
		request := testkit.Must(http.NewRequest("POST", "https://"+f.Config.Endpoints[0].Address+"/v1/deploys", io.MultiReader(strings.NewReader(head), images)))
		request.Header.Set("Authorization", "Bearer "+token.Secret)
		running.Go(func() {
			if response, err := transport.RoundTrip(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		})
		await(t, "the deploy has begun", func() bool { _, ok := f.Nodes["a"].Catalog.Service(name); return ok })
	}
	unpacking := &f.Nodes["a"].Images.Unpacking
	await(t, "two are being unpacked", func() bool { return unpacking.Load() >= 2 })
	alice.mustDeploy("a")
	if n := unpacking.Load(); n != 2 {
		t.Errorf("%d images are being unpacked", n)
	}
	check(t, send.Close())
	running.Wait()
}
