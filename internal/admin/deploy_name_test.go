package admin

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestADeployWaitsForOneThatIsBeingUndone(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, next := new(Server), make(chan error, 1)
		hold := func() { _, _, err := s.holdName(t.Context(), "shop"); next <- err }
		first, release, _ := s.holdName(t.Context(), "shop")
		hold()
		if err := <-next; !errors.Is(err, errDeploying) {
			t.Errorf("beside a running deploy, got %v", err)
		}
		first.hasFailed.Store(true)
		go hold()
		synctest.Wait()
		release()
		if err := <-next; err != nil {
			t.Errorf("after a failed one, got %v", err)
		}
	})
}
