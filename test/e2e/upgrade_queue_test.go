//go:build upgrade

package e2e_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// The ledger has forgotten keys, so a write runs only if its stamp means the same to both programs.
func TestQueuedWritesCrossAnUpgradeInEachDirection(t *testing.T) {
	asia := []string{"tokyo", "seoul"}
	c := upOn(t, previousProgram(), 20*time.Millisecond, slices.Concat(opsEurope, asia)...)
	s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"idempotency": rig.Spec{"keys": "40s"}}), "--primary", "london")
	opsAgeLedger(s)
	restart := func(sites ...string) {
		for _, site := range sites {
			c.Must(c.Stop(t.Context(), site+"-1"))
			c.Must(c.Start(t.Context(), site+"-1"))
		}
	}
	var sent []string
	queueAt := func(sites ...string) {
		for _, site := range sites {
			note := fmt.Sprintf("note-%02d", len(sent))
			opsAwait(s, "202", site+"-1", "POST /queued", note, "Idempotency-Key", note)
			sent = append(sent, note)
		}
	}
	expectDelivered := func() {
		if ended := opsAwaitSettledQueue(s).Ended; len(ended) > 0 {
			t.Fatalf("these writes have ended: %+v", ended)
		}
		notes := opsNotes(s, "london-1")
		slices.Sort(notes)
		if !slices.Equal(notes, sent) {
			t.Fatalf("the app has %v, and was sent %v", notes, sent)
		}
	}

	// The new program delivers what the old one stored, to an old primary.
	opsCutOff(s, asia...)
	queueAt(asia...)
	c.install(newProgram())
	restart(asia...)
	c.Must(c.Heal(t.Context()))
	expectDelivered()
	queueAt("tokyo", "paris")
	expectDelivered()

	// Old gateways and new ones have a new primary.
	restart("london")
	c.Run("move", s.Name, "--primary", "london")
	queueAt("tokyo", "rome", "london")
	expectDelivered()

	// The old program delivers what the new one stored.
	opsCutOff(s, asia...)
	queueAt(asia...)
	c.install(previousProgram())
	restart(asia...)
	c.Must(c.Heal(t.Context()))
	expectDelivered()
	// Both have restarted, and can take no write while cut off until they have a stamp again. A 202 shows that they do.
	queueAt(asia...)
	expectDelivered()

	// The queue goes on through the end of the upgrade.
	opsCutOff(s, asia...)
	queueAt(asia...)
	c.install(newProgram())
	restart("paris", "rome")
	restart(asia...)
	c.Must(c.Heal(t.Context()))
	c.Run("nodes", "--wait")
	c.finishUpgrade()
	queueAt("tokyo", "rome")
	expectDelivered()
}

// The service is down, so the write is on one disk in the old program's form, with that program's date.
func TestAQueuedWriteOutlivesAnUpgradeByAFullStop(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, c mixedCluster) {
		if c.runsUnnumbered() {
			t.Skip("this program has no queues")
		}
		alone := rig.Spec{"f": 0, "idempotency": rig.Spec{"keys": "40s"}}
		s := c.Deploy(opsSpec(opsQueued).With(alone), "--primary", "london")
		opsAgeLedger(s)
		c.Must(c.Stop(t.Context(), "london-1"))
		accepted := opsAwait(s, "202", "paris-1", "POST /queued", "stored", "Idempotency-Key", "stored")
		c.Must(c.Stop(t.Context(), "paris-1"))
		c.stopAllAndUpgrade()
		opsAwait(s, "200", "rome-1", "GET "+accepted.Header.Get("Location"), "")
		if notes := opsNotes(s, "london-1"); !slices.Equal(notes, []string{"stored"}) {
			t.Errorf("the app has %v", notes)
		}
	})
}
