package e2e_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAGatewayCutOffFromThePrimaryAloneGoesThroughAnotherSite(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo", "sydney"))
	spec := rig.Quaystall().With(rig.Spec{"consistency": "linearizable", "sites": []string{"london", "newyork", "tokyo"}})
	service := c.Deploy(spec, "--primary", "london")
	service.AwaitRedundant()
	clients := service.Load(load.Config{Rate: 300})
	c.Must(clients.AwaitWrites(t.Context(), 50))

	// Sydney holds no part of the service, and Tokyo is a member.
	c.Must(c.Cut(t.Context(), "sydney-1", "london-1", false))
	c.Must(c.Cut(t.Context(), "london-1", "tokyo-1", true))
	for i := range 10 {
		node := []string{"sydney-1", "tokyo-1"}[i%2]
		for request, status := range map[string]int{bookStall: http.StatusCreated, readStall: http.StatusOK} {
			if answer := service.Send(node, request, aBooking, "Idempotency-Key", fmt.Sprint("relayed-", i)); answer.Status != status {
				t.Fatalf("%s at %s: %s: %s", request, node, answer.Outcome(), answer.Body)
			}
		}
	}
	if primary := service.Primary(); primary != "london-1" {
		t.Errorf("the primary moved to %s, so nothing was relayed", primary)
	}

	// The primary fails with relayed writes in flight.
	c.Must(c.Heal(t.Context()))
	c.Must(c.Cut(t.Context(), "sydney-1", "london-1", false))
	service.AwaitRedundant()
	c.Must(clients.AwaitWrites(t.Context(), 100))
	c.Must(c.PowerOff(t.Context(), "london-1"))
	c.Must(clients.AwaitWrites(t.Context(), 100))
	c.Must(c.Heal(t.Context()))
	clients.Check(check.Options{})
}
