package member

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
)

func TestOnlyAGreedyTenantsCopyIsKeptOutAndOnlyUntilItFits(t *testing.T) {
	node := &Node{Config: Config{Logger: slog.Default(), Heap: fair.Share{Each: 100 << 20, All: 200 << 20}}}
	copyOf := func(tenant id.Tenant, mebibytes int64) *Member {
		m := New(node, catalog.Service{Tenant: tenant})
		m.heapBytes = mebibytes << 20
		return m
	}
	greedy, sibling := copyOf("mallory", 60), copyOf("mallory", 50)
	others := []*Member{copyOf("alice", 80), copyOf("", 500), sibling}
	node.ShareHeap(append(others, greedy))
	if err := greedy.noHeap.Load(); err == nil || !strings.Contains((*err).Error(), "its tenant had 110 MiB") {
		t.Errorf("the largest copy of the greedy tenant has %v", err)
	}
	for _, m := range others {
		if err := m.noHeap.Load(); err != nil {
			t.Errorf("a copy of tenant %q has %v", m.Sandbox.Tenant, *err)
		}
	}
	node.ShareHeap([]*Member{others[0], greedy})
	if greedy.noHeap.Load() != nil {
		t.Error("it is still kept out after its sibling has gone")
	}
}
