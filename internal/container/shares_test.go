package container

import (
	"testing"

	"github.com/opencontainers/cgroups/fscommon"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATenantsTerminalsAreCountedTogether(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Terminals = fair.Share{Each: 10, All: 100} })
	neighbour := s.settle(of("alice", "terminals", "9", "echo", ":80"))
	config := of("mallory", "terminals", "4", "echo", ":80")
	first := s.settle(config)
	config.Sidecars = []Sidecar{sidecar("more", 0, "terminals", "4", "wait", "")}
	s.oneEnds("terminals at this node, where each may have 10", s.settle(config))
	s.wentOn(neighbour, first)
}

func TestTwoTenantsCannotTakeTheProcessesOfAll(t *testing.T) {
	if testkit.KnownBug(t, "none is left for a third") {
		return
	}
	s := newStreet(t, func(*Runtime) {})
	allowed := func(g cgroup.Group) uint64 {
		return testkit.Must(fscommon.GetCgroupParamUint(g.Dir("pids"), "pids.max"))
	}
	mallory, trudy := s.settle(holder("mallory", 0)), s.settle(holder("trudy", 0))
	const smallestApp = 8
	both, all := allowed(mallory.tenant.cgroup)+allowed(trudy.tenant.cgroup), allowed(s.tenants.cgroup)
	if both+smallestApp > all {
		t.Errorf("the kernel gives two tenants %d of %d processes, so none is left for a third", both, all)
	}
}

func TestATenantCannotPassItsShareOfSocketsBetweenTwoLooks(t *testing.T) {
	if testkit.KnownBug(t, "before the node looks") {
		return
	}
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Sockets = fair.Share{Each: mib, All: 2 * mib} })
	s.tenants.cancel()
	greedy := s.settle(of("mallory", "unaccepted", "20", "echo", ":80"))
	if bytes := greedy.unaccepted(1 << 30).bytes(); bytes > 4*mib {
		t.Errorf("before the node looks, its listeners can hold %s of a pool of 4 MiB", mebibytes(bytes))
	}
}
