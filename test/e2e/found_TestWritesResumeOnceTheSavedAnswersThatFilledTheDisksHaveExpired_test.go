package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// The ledger forgets only in a cut that records a write, and a full disk lets no write in.
func TestWritesResumeOnceTheSavedAnswersThatFilledTheDisksHaveExpired(t *testing.T) {
	t.Parallel()
	topology := threeSites()
	for i := range topology.Sites {
		topology.Sites[i].Disk = "600MiB"
	}
	c := rig.Up(t, topology)
	spec := tillSpec().With(rig.Spec{"idempotency": rig.Spec{"answers": "30s"}})
	delete(spec, "reads") // "Whatever matches nothing is a write, which is always safe."
	s := c.Deploy(spec, "--primary", "london")
	// The first answers expire after 38 s. Until then, any room that a checkpoint gives back is filled again.
	began, served, pictures := time.Now(), time.Now(), 0
	for time.Since(served) < 70*time.Second {
		if s.Send("london-1", "GET /picture", "").Status != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
		} else if served, pictures = time.Now(), pictures+1; served.Sub(began) > 38*time.Second {
			return
		}
	}
	t.Errorf("%d pictures were fetched. The state is empty and their answers have expired, but a write still gets %s%s",
		pictures, s.Send("london-1", "POST /order?name=a", "").Body, c.Run("status", s.Name))
}
