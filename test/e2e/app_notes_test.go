package e2e_test

// Helpers of the found_operations tests.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

var opsImage = images.App{Name: "notes", Package: "./test/apps/notes", Args: []string{"app"}}

func opsSpec(more rig.Spec) rig.Spec {
	return rig.Spec{"name": "notes", "image": opsImage, "port": 8080, "state": "/data", "reads": []any{"GET /"}, "placement": "manual"}.With(more)
}

var opsQueued = rig.Spec{"writes": []rig.Spec{{"match": "POST /queued", "consistency": "eventual", "queue": "always"}}}

var opsEurope = []string{"london", "paris", "rome"}

// opsUp starts a cluster in which paris is nearest to london, and any further sites are near each other.
func opsUp(t *testing.T, further ...string) *rig.Cluster {
	topology := rig.Sites(30*time.Millisecond, slices.Concat(opsEurope, further)...)
	topology.RTTMillis["london"]["paris"], topology.RTTMillis["london"]["rome"], topology.RTTMillis["paris"]["rome"] = 2, 10, 10
	for i, a := range further {
		for _, b := range further[i+1:] {
			topology.RTTMillis[a][b] = 2
		}
	}
	return rig.UpWith(t, devcluster.Options{Topology: topology, Extra: devcluster.Extra{Flags: []string{"--request-deadline", "3s"}}})
}

// opsRoles returns the nodes of the primary, a backup and a witness.
func opsRoles(s *rig.Service) (primary, backup, witness string) {
	for _, m := range s.AwaitRedundant().Members {
		switch m.Role {
		case status.RolePrimary:
			primary = string(m.Node)
		case status.RoleBackup:
			backup = string(m.Node)
		case status.RoleWitness:
			witness = string(m.Node)
		}
	}
	return primary, backup, witness
}

// opsWithin reports whether holds comes true in that time.
func opsWithin(patience time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// opsAwait sends a request until it has that outcome.
func opsAwait(s *rig.Service, outcome, node, request, body string, headers ...string) (a rig.Answer) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually(request+" to give "+outcome, func() error {
		if a = s.Send(node, request, body, headers...); a.Outcome() != outcome {
			return fmt.Errorf("it gives %s: %s", a.Outcome(), a.Body)
		}
		return nil
	})
	return a
}

func opsNote(s *rig.Service, node, text string) {
	s.Cluster.T.Helper()
	opsAwait(s, "200", node, "POST /notes", text, "Idempotency-Key", text)
}

func opsNotes(s *rig.Service, node string) []string {
	s.Cluster.T.Helper()
	return strings.Fields(opsAwait(s, "200", node, "GET /notes", "").Body)
}

// opsCutOff parts some sites from Europe and the catalog, once they know of the service.
func opsCutOff(s *rig.Service, sites ...string) {
	c := s.Cluster
	for _, site := range sites {
		opsNotes(s, site+"-1")
	}
	for _, site := range sites {
		for _, other := range opsEurope {
			c.Must(c.Cut(c.T.Context(), site, other, false))
		}
	}
	c.Eventually("the sites to notice", func() error {
		for _, site := range sites {
			if up := int(c.Metrics(site + "-1").Sum("driftwell_peer_up")); up != len(sites)-1 {
				return fmt.Errorf("%s has %d peers", site, up)
			}
		}
		return nil
	})
}

func opsListing(s *rig.Service) (listing queue.Listing) {
	s.Cluster.T.Helper()
	s.Cluster.Must(s.Cluster.At("london-1").TryJSON(&listing, "queue", s.Name))
	return listing
}

// opsAwaitSettledQueue waits until all nodes answer, and nothing waits.
func opsAwaitSettledQueue(s *rig.Service) (listing queue.Listing) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("the queue to settle", func() error {
		if listing = opsListing(s); len(listing.Unreachable)+len(listing.Waiting) > 0 {
			return fmt.Errorf("%d wait, and %v do not answer", len(listing.Waiting), listing.Unreachable)
		}
		return nil
	})
	return listing
}
