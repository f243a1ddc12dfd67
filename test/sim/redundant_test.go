package sim

import (
	"testing"
	"time"
)

func TestAGroupOutlivesItsLeaderFromTheFirstMomentAtWhichItIsCalledRedundant(t *testing.T) {
	t.Parallel()
	s := newNearScene(t, 1)
	s.backup.powerOff()
	s.until("miss a voter", func() bool { return !s.staffed() })
	s.backup.boot()
	for deadline := s.now + patience; !s.redundant(); s.wait(100 * time.Microsecond) {
		if s.now > deadline {
			t.Fatal("the group was not repaired")
		}
	}
	s.cutOff(s.primary)
	s.primary.powerOff()
	s.until("lead without the primary", func() bool { return s.backup.leading != 0 })
}
