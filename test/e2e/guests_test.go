package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/node/rewind"
	"github.com/driftwell/driftwell/test/rig"
)

func TestOnlyANodeThatTrustsItsClockServesBoundedReadsItself(t *testing.T) {
	t.Parallel()
	if rewind.IsImpossible(os.DirFS("/")) {
		t.Skip("every node on a physical machine trusts its clock")
	}
	c := upImpatient(t)
	c.Must(c.Stop(t.Context(), "tokyo-1"))
	c.Must(c.StartWith(t.Context(), "tokyo-1", devcluster.Extra{Flags: []string{"--trust-clock=false"}}))
	s := deployEverywhere(c, withEveryLevel(rig.Quaystall().With(rig.Spec{"readers": "live"}), time.Minute))
	bounded := at(s, consistency.BoundedStaleness)
	token := bookOnce(s, "london-1", "first")
	awaitLocalRead(bounded, "newyork-1", "", 1)
	awaitLocalRead(at(s, consistency.Session), "tokyo-1", token, 1)

	for range 10 {
		c.Eventually("a read at the guest", func() error {
			answer := bounded.Send("tokyo-1", readStall, "")
			if answer.Header.Get("Driftwell-Served-By") == "tokyo" {
				t.Fatal("a guest with no second machine has timed a bound by its own clock")
			}
			if answer.Status != http.StatusOK {
				return fmt.Errorf("%s: %s", answer.Outcome(), answer.Body)
			}
			return nil
		})
	}
}

func TestALoneGuestConfirmsEachReplyUnderHoldSync(t *testing.T) {
	t.Parallel()
	if rewind.IsImpossible(os.DirFS("/")) {
		t.Skip("every node on a physical machine trusts its clock")
	}
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "newyork", "tokyo"))
	c.Must(c.Stop(t.Context(), "london-1"))
	c.Must(c.StartWith(t.Context(), "london-1", devcluster.Extra{Flags: []string{"--trust-clock=false"}}))
	c.Run("nodes", "--wait")
	port := rig.Spec{"name": "lines", "port": 7000, "hold": "sync"}
	notes := jotterSpec("notes").With(rig.Spec{"ports": []rig.Spec{port}}).WithEnv("SYNC", "fsync")
	c.Deploy(notes, "--primary", "london").AwaitRedundant()
	address := c.At("london-1").Proxy("notes", "lines")
	var client jotterClient
	c.Eventually("notes and reads on one connection", func() error {
		client = dialJotter(c, address)
		for _, line := range []string{"add", "count", "add", "whence"} {
			if _, err := client.say(line); err != nil {
				return err
			}
		}
		return nil
	})

	c.Must(c.Isolate(t.Context(), "london-1", false))
	if reply, err := client.say("whence"); err == nil { // which syncs nothing
		t.Errorf("a guest without a quorum replied %q, by its own clock", reply)
	}
}
