package e2e_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Libcontainer opens some of a container's own files while it sets it up. If one is a named pipe, the
// set-up lasts until its watchdog ends it, and holds one of the node's few turns to start a primary.
func TestAnImageThatHangsItsSetUpDelaysNoOtherTenant(t *testing.T) {
	for _, trial := range []struct {
		name, state string
		entries     []*tar.Header
	}{
		{"control", "/data", []*tar.Header{{Typeflag: tar.TypeReg, Name: "etc/passwd", Mode: 0o644}}},
		{"passwd", "/data", []*tar.Header{{Typeflag: tar.TypeFifo, Name: "etc/passwd", Mode: 0o644}}}, // which is read for an empty HOME
		{"state-over-dev", "/mnt", []*tar.Header{{Typeflag: tar.TypeFifo, Name: "dev/null", Mode: 0o666}, {Typeflag: tar.TypeSymlink, Name: "mnt", Linkname: "/dev"}}},
	} {
		t.Run(trial.name, func(t *testing.T) {
			c := prowlerUp(t)
			alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
			shop := alice.Deploy(prowlerSpec("shop").With(rig.Spec{"sleep": "1s"}))
			c.Eventually("the shop to sleep", func() error {
				if !bytes.Contains(alice.Run("events", "shop"), []byte("asleep")) {
					return errors.New("it is awake")
				}
				return nil
			})

			hanging := rig.Spec{"image": prowlerImageWith(c, trial.entries...), "state": trial.state}.WithEnv("HOME", "")
			var deploys sync.WaitGroup
			defer deploys.Wait()
			for i := range 2 { // one for each of the node's cores
				path := c.WriteSpec(prowlerSpec(fmt.Sprint("hang-", i)).With(hanging))
				deploys.Go(func() { _, _ = mallory.Try("deploy", path) }) // it may well be refused
			}
			time.Sleep(4 * time.Second)

			began := time.Now()
			answer := shop.Send(prowlerNode, "GET /", "")
			if took := time.Since(began); answer.Status != 200 || took > 8*time.Second {
				t.Errorf("another tenant's sleeping service answered %s after %v: %s", answer.Outcome(), took, answer.Body)
			}
		})
	}
}
