package e2e_test

import (
	"testing"
	"time"
)

// The job's lock hides it, until the app that holds the lock is gone.
func TestAReaderShowsNoLockedJobThatTheNextPrimaryRollsBack(t *testing.T) {
	s := purseDeploy(t, purseSpec().WithEnv("SLOW_RECOVERY", "1"))
	purseStaysWhole(s, func() {
		s.Expect("200", "london-1", "POST /move?pause=1m&how=locked-job", "")
		time.Sleep(300 * time.Millisecond)
		s.Cluster.Run("move", s.Name, "--primary", "newyork")
	})
}
