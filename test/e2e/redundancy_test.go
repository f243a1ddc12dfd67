package e2e_test

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// On narrow links the backlog takes far longer to copy than the service's own state.
func TestAServiceIsNotRedundantWhileAQueuedWriteIsAtOneSite(t *testing.T) {
	t.Parallel()
	const writes = 40
	topology := rig.Sites(4*time.Millisecond, opsEurope...)
	topology.LinkMbit = 20
	c := rig.Up(t, topology)
	s := c.Deploy(opsSpec(opsQueued), "--primary", "london")
	c.Run("stop", s.Name)
	for i := range writes {
		opsAwait(s, "202", "paris-1", "POST /queued", strings.Repeat("x", 1<<20), "Idempotency-Key", fmt.Sprint(i))
	}
	c.Must(c.Wipe(t.Context(), "paris-1"))
	c.Must(c.Start(t.Context(), "paris-1"))
	c.Run("nodes", "--wait")
	waiting := opsListing(s).Waiting
	isExposed := func(r queue.Listed) bool { return len(r.Holders) < 2 }
	if len(waiting) != writes || slices.ContainsFunc(waiting, isExposed) {
		t.Errorf("the operator may go on to the next disk, though these are the writes: %+v", waiting)
	}
}

func TestNodesWaitsForEveryMemberOfTheCatalog(t *testing.T) {
	t.Parallel()
	c, ctx := opsUp(t), t.Context()
	c.Must(c.Kill(ctx, "catalog-2"))
	wait := c.Command(ctx, "nodes", "--wait")
	notes := bufio.NewScanner(testkit.Must(wait.StderrPipe()))
	c.Must(wait.Start())
	for !strings.Contains(notes.Text(), "Waiting for the catalog's member at catalog-2") {
		if !notes.Scan() {
			t.Fatalf("it has returned with %v", wait.Wait())
		}
	}
	c.Must(c.Start(ctx, "catalog-2"))
	for notes.Scan() {
		t.Log(notes.Text())
	}
	c.Must(wait.Wait())
}
