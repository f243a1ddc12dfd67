package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/test/rig"
)

// Without readers, the primary's own container serves every level, and asks no voter for the weak ones. Here it wakes
// to a queue of requests, and hears from nobody that it was replaced.
func TestAReplacedPrimaryWithoutReadersShowsOnlyWhatEachLevelAllows(t *testing.T) {
	t.Parallel()
	// A write runs in the replaced primary's container and never commits. Reads that follow it wait for that commit,
	// so only the case without one shows whether they would be answered.
	for name, writes := range map[string]int{"idle": 0, "writing": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const replaced, staleness = "london-1", time.Millisecond
			c := upImpatient(t)
			spec := rig.Quaystall().With(rig.Spec{"readers": "none"})
			s := c.Deploy(withEveryLevel(spec, staleness), "--primary", "london")
			s.AwaitRedundant()
			old := bookOnce(s, replaced, "first")
			awaitLocalRead(at(s, consistency.Linearizable), replaced, "", 1)
			c.Must(c.Pause(t.Context(), replaced))
			c.Must(c.Isolate(t.Context(), replaced, false))
			later := bookOnce(s, "tokyo-1", "second")

			type read struct {
				level    consistency.Level
				token    string
				mayBeOld bool
				await    func() rig.Answer
			}
			var reads []read
			for round := range 10 {
				if round < writes {
					sendAhead(s, replaced, bookStall, "")
				}
				for _, r := range []read{
					{level: consistency.Linearizable, token: old},
					{level: consistency.BoundedStaleness, token: old},
					{level: consistency.Session, token: later},
					{level: consistency.Session, token: old, mayBeOld: true},
					{level: consistency.Eventual, token: later, mayBeOld: true},
				} {
					r.await = sendAhead(at(s, r.level), replaced, readStall, r.token)
					reads = append(reads, r)
				}
			}
			c.Must(c.Resume(t.Context(), replaced))
			answered := 0
			for _, r := range reads {
				switch answer := r.await(); {
				case answer.Status == http.StatusServiceUnavailable:
				case r.mayBeOld && answer.Status == http.StatusOK && bookingsIn(c, answer) == 1:
					answered++
				default:
					t.Errorf("a %s read got %s: %s", r.level, answer.Outcome(), answer.Body)
				}
			}
			t.Logf("the replaced primary answered %d of %d reads", answered, len(reads))
		})
	}
}
