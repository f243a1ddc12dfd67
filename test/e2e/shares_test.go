package e2e_test

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// Package container tests the shares with small ones. This shows that a deployed service is put in its tenant's.
func TestATenantsAppRunsWithinThatTenantsShare(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	mallory := c.Tenant("mallory", "--memory", "128MiB")
	hog := mallory.Deploy(rig.Hostile(apps.Neighbour), "--primary", "london")
	hog.Send(streetNode, "POST /mischief/memory", "")
	c.Eventually("mallory to be told of its share", func() error {
		if told := mallory.Run("events", hog.Name); !bytes.Contains(told, []byte("that its tenant's containers share at this node")) {
			return fmt.Errorf("its events are %s", told)
		}
		return nil
	})
}

// An import must stop at the disk's reserves, as the image before it does.
// Otherwise it can take the disk below the point at which all writes are refused, and stay there for as long as its sender goes on.
func TestAnImportStopsNoOtherTenantsWrites(t *testing.T) {
	t.Parallel()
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

// A service gives way earlier by a quarter of its size, even if it is not growing. Small services must not grow past the point at which a larger one is refused.
func TestATenantThatFillsTheDiskStopsNoOtherTenantsWrites(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	c := prowlerUp(t)
	alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
	data, random := t.TempDir(), make([]byte, 400*mib)
	_, _ = rand.Read(random)
	c.Must(os.WriteFile(filepath.Join(data, "stock"), random, 0o644))
	shop := alice.Deploy(prowlerSpec("shop").With(rig.Spec{"resources": rig.Spec{"disk": "1GiB"}}), "--import", data)
	var small []*rig.Service
	for i := range 6 {
		small = append(small, mallory.Deploy(prowlerSpec(fmt.Sprint("small-", i))))
	}
	c.Must(c.FillDisk(t.Context(), prowlerNode, 480*mib))
	shop.Expect("200", prowlerNode, "POST /open/1", "") // the control

	for refused, round := 0, 0; refused < len(small) && round < 14; round++ {
		refused = 0
		for _, s := range small {
			if s.Send(prowlerNode, "POST /grow", "").Status != 200 {
				refused++
			}
		}
		time.Sleep(1200 * time.Millisecond) // for the node to see each tenant's size
	}
	var answer rig.Answer
	if !prowlerWithin(15*time.Second, func() bool { answer = shop.Send(prowlerNode, "POST /open/1", ""); return answer.Status == 200 }) {
		t.Errorf("a tenant that added nothing gets %s, with %d MiB free: %s", answer.Outcome(), c.Sample().Nodes[prowlerNode].FreeDiskBytes/mib, answer.Body)
	}
}

// importEach deploys a service for each size in MiB. Any may be refused.
func importEach(c *rig.Cluster, sizes ...int) (deployed int) {
	for i, size := range sizes {
		data, random := c.T.TempDir(), make([]byte, size<<20)
		_, _ = rand.Read(random)
		c.Must(os.WriteFile(filepath.Join(data, "stock"), random, 0o644))
		spec := prowlerSpec(fmt.Sprint("hog-", i)).With(rig.Spec{"resources": rig.Spec{"disk": "256MiB"}})
		if _, err := c.Try("deploy", c.WriteSpec(spec), "--import", data); err == nil {
			deployed++
		}
	}
	return deployed
}

// Each fits in the node's memory, and reaches the disk only once it is whole.
func TestSmallImportsStopNoOtherTenantsWrites(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	c := prowlerUp(t)
	shop, mallory := c.Tenant("alice").Deploy(prowlerSpec("shop")), c.Tenant("mallory")
	c.Must(c.FillDisk(t.Context(), prowlerNode, 480*mib))
	if importEach(mallory, 40, 60, 60, 60, 60) == 0 {
		t.Error("an import was refused though there was room")
	}
	if answer := shop.Send(prowlerNode, "POST /open/1", ""); answer.Status != 200 {
		t.Errorf("another tenant's write got %s, with %d MiB free: %s", answer.Outcome(), c.Sample().Nodes[prowlerNode].FreeDiskBytes/mib, answer.Body)
	}
}

// An image or an import must leave a quarter of the last room that a disk has for them.
func TestATenantThatFillsTheDiskLeavesRoomForAnothersDeploy(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	c := prowlerUp(t)
	alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
	c.Must(c.FillDisk(t.Context(), prowlerNode, 640*mib))
	alice.Deploy(rig.Hostile("journal").With(rig.Spec{"f": 0})) // the control
	if importEach(mallory, 176, 160, 112, 48, 24) == 0 {        // about the most that it may
		t.Error("every import was refused though there was room")
	}
	if _, err := alice.Try("deploy", c.WriteSpec(rig.Quaystall().With(rig.Spec{"f": 0}))); err != nil {
		t.Errorf("alice cannot deploy: %q", err)
	}
}

func TestATenantsImageLeavesRoomForAnothersDeploy(t *testing.T) {
	t.Parallel()
	const mib, fileBytes = 1 << 20, 200 << 20 // it would fit above the reserve
	c := prowlerUp(t)
	alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
	c.Must(c.FillDisk(t.Context(), prowlerNode, 640*mib))
	large := imageWith(c, bytes.Repeat([]byte("x"), fileBytes), tar.Header{Name: "large", Mode: 0o644, Size: fileBytes})
	refused(mallory, "no room for the image", "deploy", c.WriteSpec(rig.Hostile("journal").With(rig.Spec{"f": 0, "image": large})))
	alice.Deploy(rig.Quaystall().With(rig.Spec{"f": 0}))
}
