package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

func TestALocationNeverSaysThatAWriteWhichRanStillWaits(t *testing.T) {
	c := opsUp(t, "tokyo")
	s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"idempotency": rig.Spec{"keys": "4s"}}), "--primary", "london")
	ask := "GET " + opsAwait(s, "202", "london-1", "POST /queued", "ran", "Idempotency-Key", "ran").Header.Get("Location")
	opsAwait(s, "200", "london-1", ask, "")
	opsAgeLedger(s)
	s.Expect("409 in-doubt", "london-1", ask, "")
	c.Must(c.Kill(t.Context(), "tokyo-1")) // which never held it
	if a := s.Send("london-1", ask, ""); a.Status == 202 {
		t.Errorf("the write has run, and its Location says %s", a.Body)
	}
}
