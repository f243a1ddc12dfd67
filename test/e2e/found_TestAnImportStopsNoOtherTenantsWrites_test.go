package e2e_test

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/test/rig"
)

// An image stops at the disk's reserves, and the import that follows it in the same call does not.
// It can take the disk below the point at which all writes are refused, and stay there for as long as its sender goes on.
func TestAnImportStopsNoOtherTenantsWrites(t *testing.T) {
	const mib = 1 << 20
	for name, importBytes := range map[string]int64{"control": 100 * mib, "large": 440 * mib} {
		t.Run(name, func(t *testing.T) {
			c := prowlerUp(t)
			shop, mallory := c.Tenant("alice").Deploy(prowlerSpec("shop")), c.Tenant("mallory")
			c.Must(c.FillDisk(t.Context(), prowlerNode, 600*mib))

			archive, err := prowlerApp.Archive(t.Context())
			c.Must(err)
			var pack bytes.Buffer
			digest, err := image.Pack(t.Context(), archive, nil, &pack)
			c.Must(err)
			text, err := os.ReadFile(c.WriteSpec(prowlerSpec("big").With(rig.Spec{"resources": rig.Spec{"disk": "2GiB"}})))
			c.Must(err)
			client := admin.NewClient(mallory.ClientConfig())
			defer client.Close()
			state, sender := io.Pipe()
			var deploy sync.WaitGroup
			defer deploy.Wait()
			defer sender.CloseWithError(errors.New("the test is over"))
			deploy.Go(func() {
				packed := io.NewSectionReader(bytes.NewReader(pack.Bytes()), 0, int64(pack.Len()))
				_, err := client.Deploy(t.Context(), "big", admin.Deployment{Spec: string(text), ImageDigest: digest}, packed, state, func(operator.Progress) {})
				state.CloseWithError(err)
			})
			w := tar.NewWriter(sender)
			if w.WriteHeader(&tar.Header{Name: "stock", Mode: 0o644, Size: 1 << 30}) == nil {
				_, _ = io.CopyN(w, rand.Reader, importBytes) // it may be refused
			}
			time.Sleep(2 * time.Second)

			if answer := shop.Send(prowlerNode, "POST /open/1", ""); answer.Status != 200 {
				t.Errorf("another tenant's write got %s, with %d MiB free: %s", answer.Outcome(), c.Sample().Nodes[prowlerNode].FreeDiskBytes/mib, answer.Body)
			}
		})
	}
}
