package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

func hoardBesideANeighbour(t *testing.T, hoard func(hog *rig.Service)) {
	topology := rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo")
	for i := range topology.Sites {
		topology.Sites[i].Disk = "768MiB"
	}
	c := rig.Up(t, topology)
	neighbour := c.Tenant("alice").Deploy(rig.Hostile("blobs").With(rig.Spec{"readers": "none"}), "--primary", "london")
	neighbour.AwaitRedundant()
	hog := deployEverywhere(c.Tenant("mallory"), noticeboardSpec("hoard").With(rig.Spec{"consistency": "eventual"}))
	neighbour.Expect("200", "london-1", "POST /blobs/before?bytes=1000", "")

	hoard(hog)
	var failed []string
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		sent := time.Since(began)
		// While the hog's primary is being stopped, the neighbour may be told for some seconds that the disk is full.
		if answer := neighbour.Send("london-1", "POST /blobs/during?bytes=50000", ""); answer.Outcome() != "200" && answer.Outcome() != "503 full" {
			failed = append(failed, fmt.Sprintf("%s from %.0f to %.0f s", answer.Outcome(), sent.Seconds(), time.Since(began).Seconds()))
		}
	}
	if len(failed) > 0 {
		t.Errorf("%d of the neighbour's writes failed: first %s, and last %s", len(failed), failed[0], failed[len(failed)-1])
	}
	for _, e := range c.Events(neighbour.Name) {
		if e.Kind == "member-failed" {
			t.Errorf("the neighbour's member at %s failed: %s", e.Node, e.Message)
		}
	}
}
