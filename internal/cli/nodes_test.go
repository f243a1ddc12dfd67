package cli

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNodesWarnsIfOutboundRulesDiffer(t *testing.T) {
	x, y := netip.MustParsePrefix("11.0.0.0/24"), netip.MustParsePrefix("12.0.0.0/24")
	node := func(name id.Node, deny ...netip.Prefix) admin.NodeStatus {
		return admin.NodeStatus{Node: catalog.Node{Name: name, OutboundRules: outbound.Rules{Deny: deny}.Digest()}}
	}
	notes := func(nodes ...admin.NodeStatus) string {
		var cmd cobra.Command
		var said strings.Builder
		cmd.SetOut(new(strings.Builder))
		cmd.SetErr(&said)
		testkit.Check(t, printNodes(&cmd, nodes))
		return said.String()
	}
	if said := notes(node("a", x, y), node("b", y, x), admin.NodeStatus{Node: catalog.Node{Name: "old"}}); said != "" {
		t.Errorf("with equal rules: %s", said)
	}
	if said := notes(node("a", x, y), node("b", y, x), node("c")); !strings.Contains(said, "a, b; c.") {
		t.Errorf("with other rules: %s", said)
	}
}
