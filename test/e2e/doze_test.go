package e2e_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

func TestAnIdleAppDozesAndGoesOnWithItsProcesses(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	service := c.Deploy(rig.Quaystall().With(rig.Spec{"doze": "1s", "readers": "none"}), "--primary", "london")
	awaitDoze := func() (pids []int) {
		c.Eventually("the app to doze", func() error {
			if !service.AwaitRedundant().Dozing {
				return errors.New("it does not")
			}
			return nil
		})
		for _, node := range c.Nodes() {
			pids = append(pids, node.ContainerPids...)
		}
		return pids
	}
	first := awaitDoze()
	for name, use := range map[string]func(){
		"a write":   func() { service.Expect("201", "paris-1", "POST /stalls/1/bookings", aBooking) },
		"a read":    func() { service.Expect("200", "dublin-1", "GET /stalls/1", "") },
		"a command": func() { c.Run("exec", service.Name, "--", "/quaystall", "seed", "--data", "/tmp/x", "--size", "1MiB") },
		"a check":   func() { service.Verify() },
	} {
		use()
		if pids := awaitDoze(); len(first) == 0 || !slices.Equal(pids, first) {
			t.Errorf("the app had the processes %v, and after %s it has %v", first, name, pids)
		}
	}

	c.Run("move", service.Name, "--primary", "dublin")
	service.Expect("201", "dublin-1", "POST /stalls/1/bookings", aBooking)
	awaitDoze()
	c.Must(c.Stop(t.Context(), "dublin"))
	if stall := service.Expect("200", "paris-1", "GET /stalls/1", ""); !strings.Contains(stall.Body, "Ada") {
		t.Errorf("the bookings are not in %s", stall.Body)
	}
	c.Must(c.Start(t.Context(), "dublin"))
	awaitDoze()
	c.Run("delete", service.Name, "--yes")
}
