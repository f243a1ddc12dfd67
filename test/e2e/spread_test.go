package e2e_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/rig"
)

func TestServicesAreSpreadOverTheNodesThatHaveRoom(t *testing.T) {
	t.Parallel()
	topology := rig.Sites(40*time.Millisecond, "a", "b", "c", "full")
	topology.RTTMillis["a"]["full"] = 2 // so that it is the first choice of a's primaries
	c := rig.Up(t, topology)
	nodes, err := c.Status(t.Context())
	c.Must(err)
	pid := nodes.Node("full-1").Pid
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	c.Must(err)
	limit := uint64(len(open) + 64)
	c.Must(unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))

	primaries := map[string]int{}
	for i := range 4 {
		s := c.Deploy(rig.Quaystall().With(rig.Spec{"name": fmt.Sprint("shop", i)}))
		reported := s.Await("a primary", func(s status.Service) bool { return s.Primary.Node != "" })
		primaries[string(reported.Primary.Node)]++
		if memberAt(reported, "full-1").Up {
			t.Errorf("a node at its limit of open files took a member: %+v", reported.Members)
		}
	}
	if len(primaries) != 3 || primaries["full-1"] > 0 {
		t.Errorf("the primaries are at %v", primaries)
	}
	if !slices.ContainsFunc(c.Events("shop0"), func(e event.Event) bool { return e.Kind == "declined" && e.Node == "full-1" }) {
		t.Error("no event says that the node declined")
	}
}
