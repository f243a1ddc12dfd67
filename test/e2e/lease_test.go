package e2e_test

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func upWithLeases(t *testing.T) *rig.Cluster {
	return rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo").WithLeases(),
		Extra:    devcluster.Extra{Flags: []string{"--request-deadline", "3s"}},
	})
}

func leasedReads(s *rig.Service, node string) float64 {
	return s.Cluster.Metrics(node)[`driftwell_lease_reads_total{outcome="confirmed"}`]
}

// awaitLeases returns the primary and the other node at its site, just after their leases have confirmed a read.
func awaitLeases(s *rig.Service) (primary, second string) {
	s.Cluster.Eventually("leases to confirm a read", func() error {
		primary = s.Primary()
		before := leasedReads(s, primary)
		s.Send(primary, readStall, "")
		s.Send(primary, readStall, "")
		if leasedReads(s, primary) == before {
			return errors.New("the voters have confirmed it")
		}
		return nil
	})
	site, number := primary[:len(primary)-1], primary[len(primary)-1:]
	return primary, site + map[string]string{"1": "2", "2": "1"}[number]
}

func TestALeasedSiteThatIsPausedAndCutOffAnswersNothingStale(t *testing.T) {
	t.Parallel()
	c := upWithLeases(t)
	s := c.Deploy(rig.Quaystall(), "--primary", "london")
	bookOnce(s, "london-1", "first")

	primary, second := awaitLeases(s)
	c.Must(c.Pause(t.Context(), second))
	before := leasedReads(s, primary)
	s.Expect("200", primary, readStall, "")
	if leasedReads(s, primary) != before {
		t.Error("the primary's own lease has confirmed a read")
	}
	c.Must(c.Resume(t.Context(), second))

	// Both machines wake to a queue of reads, still in touch with each other and with nobody else.
	primary, second = awaitLeases(s)
	c.Must(c.Pause(t.Context(), "london"))
	c.Must(c.Isolate(t.Context(), "london", false))
	bookOnce(s, "tokyo-1", "second")
	var reads []func() rig.Answer
	for range 25 {
		reads = append(reads, sendAhead(s, primary, readStall, ""), sendAhead(s, second, readStall, ""))
	}
	c.Must(c.Resume(t.Context(), "london"))
	for _, await := range reads {
		if answer := await(); answer.Status != http.StatusServiceUnavailable {
			t.Fatalf("got %s, want a refusal: %s", answer.Outcome(), answer.Body)
		}
	}
}

func TestLeasedReadsAreLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	c := upWithLeases(t)
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"readers": "live"}), "--primary", "london")
	run := s.Load(load.Config{Rate: 200, Mix: restlessMix})
	nemesis := faults.New(s, run, rand.Uint64())
	for _, fault := range []faults.Fault{faults.Pause, faults.Isolate, faults.Mute} {
		awaitLeases(s)
		nemesis.Alone(fault, status.RolePrimary)
	}
	awaitLeases(s)
	nemesis.Alone(faults.Move, status.RoleBackup)
	awaitLeases(s)
	run.Check(check.Options{})
}
