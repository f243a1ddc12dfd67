package e2e_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// withInstances deploys the notes with an instance for each host.
func withInstances(c *rig.Cluster, settings rig.Spec) *rig.Service {
	return c.Deploy(instancesSpec(settings), "--primary", "london")
}

func instancesSpec(settings rig.Spec) rig.Spec {
	return opsSpec(rig.Spec{"instances": rig.Spec{"key": "host"}.With(settings)})
}

// atKey is a service as the clients of one key see it.
func atKey(s *rig.Service, key string) *rig.Service {
	return &rig.Service{Cluster: s.Cluster, Name: key + "." + s.Name + ".localhost"}
}

// instance is one as commands name it.
func instance(s *rig.Service, key string) *rig.Service {
	return &rig.Service{Cluster: s.Cluster, Name: s.Name + "/" + key}
}

func TestEachKeyHasOneInstanceHoweverManyGatewaysRace(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo", "riga")
	s := withInstances(c, nil)
	s.Expect("400 bad-request", "paris-1", "GET /notes", "")
	atKey(s, "k0").Expect("404 unknown-instance", "paris-1", "GET /notes", "")

	var nodes []string
	var racing sync.WaitGroup
	const keys = 4
	for _, node := range c.Nodes() {
		nodes = append(nodes, node.Name)
		for key := range keys {
			racing.Go(func() { opsNote(atKey(s, fmt.Sprint("k", key)), node.Name, node.Name) })
		}
	}
	racing.Wait()
	slices.Sort(nodes)
	for key := range keys {
		for _, node := range nodes {
			got := slices.Sorted(slices.Values(opsNotes(atKey(s, fmt.Sprint("k", key)), node)))
			if !slices.Equal(got, nodes) {
				t.Errorf("at %s, key %d has the notes %v", node, key, got)
			}
		}
	}

	c.Run("move", "notes/k0", "--primary", "riga")
	instance(s, "k0").Verify()
	c.Run("delete", "notes/k0")
	for _, node := range nodes {
		atKey(s, "k0").Expect("404 unknown-instance", node, "GET /notes", "")
	}
	opsNote(atKey(s, "k0"), "oslo-1", "anew")
	expectNotes(atKey(s, "k0"), "anew")
}
