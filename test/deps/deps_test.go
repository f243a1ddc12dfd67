// Package deps_test holds the product's packages to the layers in internal/README.md.
package deps_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/driftwell/driftwell/"

// rules name packages by prefix, and what they must not come to depend on. A
// forbidden name that ends in a space is that package alone.
var rules = []struct {
	packages, why string
	forbidden     []string
}{
	{"internal/state/", "state knows nothing of Raft or HTTP", []string{"internal/consensus", "internal/replica", "internal/exchange", "go.etcd.io/", "net/http"}},
	{"internal/consensus/", "consensus knows nothing of files or containers", []string{"internal/state", "internal/container", "internal/replica"}},
	{"internal/consensus/group", "the group does no I/O and reads no clock, so that it can be simulated", []string{"internal/peer", "internal/bootclock", "internal/consensus/driver"}},
	{"internal/state/delta", "the codec is pure", []string{"internal/state/volume", "internal/disk"}},
	{"internal/gateway/window", "the window is pure", []string{"internal/exchange", "internal/peer"}},
	{"internal/gateway/balance", "the balancer is pure", []string{"internal/exchange", "internal/peer"}},
	{"internal/control/mover", "the mover is pure", []string{"internal/consensus", "internal/replica", "internal/control/catalog", "net"}},
	{"internal/control/placement", "the planner is pure, so that it can be simulated", []string{"internal/consensus", "internal/replica", "internal/control/catalog", "net"}},
	{"internal/control/capacity", "accounts are pure, so that they can be simulated", []string{
		"internal/consensus", "internal/control/catalog", "net",
	}},
	{"internal/setup/plan", "the plan is pure, so that it can be simulated", []string{
		"internal/setup/", "internal/admin", "internal/control", "net ", "os/exec",
	}},
	{"internal/control/", "control says what should be, and knows members only by their answers", []string{"internal/replica", "internal/admin"}},
	{"internal/replica/", "a member's parts know nothing of the host that puts them together", []string{"internal/replica ", "internal/gateway", "internal/admin"}},
	{"internal/replica/lifecycle", "the lifecycle only decides, so that it can be simulated", []string{"internal/replica/", "internal/consensus", "internal/control", "internal/state", "internal/disk", "internal/peer"}},
	{"internal/replica/sandbox", "a sandbox knows nothing of the copy or the member that uses it", parts("store", "leader", "rollout", "reconcile", "member")},
	{"internal/replica/store", "a store is the same whether or not its member leads", parts("lifecycle", "leader", "rollout", "reconcile", "member")},
	{"internal/replica/leader", "a leader is told when to hand over or deploy, and does not know by whom", parts("rollout", "reconcile", "member")},
	{"internal/replica/rollout", "a deploy does not depend on the group's shape", parts("reconcile", "member")},
	{"internal/replica/reconcile", "the group's shape does not depend on deploys", parts("rollout", "member")},
	{"internal/replica/primary", "a primary knows its group only by an interface", []string{"internal/consensus", "internal/control"}},
	{"internal/replica/primary/", "its parts are pure, so that they can be simulated", []string{
		"internal/replica/primary ", "internal/replica/app", "internal/state/capture", "internal/container",
	}},
	{"internal/replica/primary/admit", "admission knows cuts only by their gate", parts("primary/commit", "ledger")},
	{"internal/replica/primary/visibility", "a verdict rests on facts alone", parts("primary/", "entry")},
	{"internal/replica/primary/drain", "a drain only names its steps", parts("primary/commit", "primary/visibility")},
	{"internal/replica/reader", "a reader is only shown committed versions", []string{"internal/consensus", "internal/control"}},
	{"internal/container", "a container knows nothing of what replicates it", []string{"internal/state", "internal/consensus", "internal/replica", "internal/control"}},
	{"internal/container/entrance", "each start of a container initializes all that it imports", []string{
		"internal/spec", "internal/container ", "internal/container/image", "github.com/prometheus/",
	}},
	{"internal/peer", "liveness is between nodes, and needs no catalog", []string{"internal/consensus", "internal/replica", "internal/control"}},
	{"internal/spec", "a spec is only a declaration", []string{"internal/state", "internal/consensus", "internal/replica", "internal/control", "internal/peer"}},
	{"internal/queue", "a holder is no member, and delivers as any client would", []string{"internal/gateway", "internal/control", "internal/replica", "internal/state"}},
	{"internal/gateway", "no request waits for the catalog, and members are only ever asked", []string{"internal/admin", "internal/control", "internal/replica", "go.etcd.io/"}},
	{"internal/", "the product knows no storage format, and no test", []string{"github.com/mattn/go-sqlite3", "test/", "examples/"}},
	{"cmd/", "faults come from outside the binary", []string{"internal/disk/crashdisk", "internal/testkit", "internal/control/controltest", "internal/peer/peertest", "internal/backup/backuptest", "test/"}},
	{"examples/", "a customer's app knows nothing of Driftwell", []string{"internal/", "test/"}},
	{"test/load", "the load generator sees only HTTP", []string{"internal/gateway", "internal/replica", "internal/exchange"}},
	{"test/check", "the checker sees only HTTP", []string{"internal/gateway", "internal/replica", "internal/exchange"}},
}

func TestTheCheckOfThePromisesSharesNoCode(t *testing.T) {
	const check = module + "test/promises"
	out, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", check+"/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, dep := range strings.Fields(string(out)) {
		if !strings.HasPrefix(dep, check) {
			t.Errorf("test/promises depends on %s, but it must not share the blind spots of what it checks", dep)
		}
	}
}

func parts(names ...string) (packages []string) {
	for _, name := range names {
		packages = append(packages, "internal/replica/"+name)
	}
	return packages
}

func TestImportsRunDownward(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	// The standard library has an "internal" of its own.
	listing := strings.NewReplacer(module, "", " internal/", " std/internal/").Replace(string(out))
	for _, rule := range rules {
		matched := false
		for line := range strings.Lines(listing) {
			fields := strings.Fields(line)
			if !strings.HasPrefix(fields[0], rule.packages) {
				continue
			}
			matched = true
			for _, prefix := range rule.forbidden {
				if i := slices.IndexFunc(fields[1:], func(dep string) bool { return strings.HasPrefix(dep+" ", prefix) }); i >= 0 {
					t.Errorf("%s depends on %s, but %s", fields[0], fields[1+i], rule.why)
				}
			}
		}
		if !matched {
			t.Errorf("no package begins with %s", rule.packages)
		}
	}
}
