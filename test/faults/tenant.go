package faults

import (
	"fmt"
	"regexp"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// signTorn is how a node logs the exit of a test app that found its state torn.
var signTorn = regexp.MustCompile(`.*status 70\b.*`)

// tenant is a service under load.
type tenant struct {
	service *rig.Service
	clients *rig.Load
	f       int
}

// verify returns an error while a copy cannot be read, for it may be the first to
// come upon damage, or meet a change of the group. Copies that differ end the test.
func (t tenant) verify() error {
	t.service.Await("no plan", func(status status.Service) bool { return status.Plan == mover.Plan{} })
	t.service.AwaitRedundant()
	verification, err := t.service.Compare()
	digests := map[string]bool{}
	for _, c := range verification.Copies {
		if c.Error == "" {
			digests[c.Digest] = true
		}
	}
	if len(digests) > 1 {
		t.service.Cluster.T.Fatalf("the copies differ: %+v", verification)
	}
	if err == nil && len(verification.Copies) <= t.f {
		err = fmt.Errorf("there are only %d copies", len(verification.Copies))
	}
	return err
}
