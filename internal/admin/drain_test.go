package admin_test

import (
	"context"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// strangersQueue holds writes of a service that the catalog lacks.
type strangersQueue struct{ admin.Queue }

func (strangersQueue) DepthsAt(context.Context, id.Node) (map[string]queue.Depth, error) {
	return map[string]queue.Depth{"stranger": {Bytes: 1}}, nil
}

func TestADrainDoesNotCallTheNodeWithTheLastCopyEmpty(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// has names what is on the disk of d, which is no member.
		has                       string
		recovered, noPrimary, off bool
		refusal, aside            string
	}{
		"the founder of a recovery was lost":   {has: "first", recovered: true, noPrimary: true, refusal: "log of shop"},
		"a recovery is not yet redundant":      {has: "first", recovered: true, refusal: "log of shop"},
		"a member that does not run":           {has: "first", noPrimary: true, refusal: "log of shop"},
		"a copy that the catalog lacks":        {has: "stranger", refusal: "log of stranger"},
		"queued writes that the catalog lacks": {has: "queue", refusal: "queued writes of stranger"},
		"set aside, and the catalog lacks it":  {has: "aside", aside: "stranger"},
		"off, and the founder was lost":        {off: true, recovered: true, noPrimary: true, refusal: "cannot say whether it has a copy of shop"},
		"off after a recovery":                 {off: true, recovered: true, refusal: "no members left"},
		"control, the group has dropped it":    {has: "first"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSteady(t)
			f.mustDeploy("b")
			record, stranger := testkit.Must(f.Nodes["b"].Catalog.Fetch(t.Context(), "shop")), []id.Service{{Name: "stranger", Incarnation: 1}}
			f.Host.Edit(func(s *admintest.State) {
				s.InPlace = map[string][]id.Service{"first": {record.ID}, "stranger": stranger}[test.has]
				s.Aside = map[string][]id.Service{"aside": stranger}[test.has]
				if test.noPrimary {
					s.Primary = ""
				}
			})
			if test.recovered {
				record = testkit.Must(f.Nodes["b"].Catalog.Reincarnate(t.Context(), record.ID, "b"))
			}
			for _, node := range f.Nodes {
				check(t, node.Catalog.Learn(record))
				if test.has == "queue" {
					node.Server.Queue = strangersQueue{node.Server.Queue}
				}
			}
			if test.off {
				f.Nodes["d"].Kill()
			}
			drained, err := f.client.Drain(t.Context(), "d", func(operator.Progress) {})
			if test.refusal != "" {
				wantError(t, err, admin.Conflict, test.refusal)
			} else if err != nil || drained.SetAside != test.aside {
				t.Errorf("the drain gives %+v, %v", drained, err)
			}
		})
	}
}

func TestADrainReachesNodesThatHaveLostTheCatalog(t *testing.T) {
	f := start(t)
	f.Nodes["c"].LoseCatalog()
	f.Nodes["d"].LoseCatalog()
	f.Config.Endpoints = f.Config.Endpoints[:1]
	client := admin.NewClient(f.Config)
	defer client.Close()
	wantDraining := func(want bool) {
		t.Helper()
		for name, node := range f.Nodes {
			if d, _ := node.Catalog.Node("d"); d.Draining != want {
				t.Errorf("the command has returned, and at %s draining is %t", name, d.Draining)
			}
		}
	}
	testkit.Must(client.Drain(t.Context(), "d", func(operator.Progress) {}))
	wantDraining(true)
	check(t, client.Undrain(t.Context(), "d"))
	wantDraining(false)
}

func TestADrainFailsIfALiveNodeCannotBeToldOfIt(t *testing.T) {
	f := start(t)
	f.Network.Mesh("c").Handle("admin.learn-drain", func(context.Context, id.Node, []byte) ([]byte, error) { return []byte("false"), nil })
	_, err := f.client.Drain(t.Context(), "d", func(operator.Progress) {})
	wantError(t, err, admin.Conflict, "have not heard of that: [c]")
}

// drainWithLostRecord drains d, which is off. It has the only copy of a service that is in some mirrors, and not in
// the catalog. The drain is interrupted if it comes to wait for that service, and then gives what it waits for.
func drainWithLostRecord(t *testing.T, mirrors ...id.Node) (waitsFor string, err error) {
	f := start(t)
	declared := spec.Default()
	declared.Name = "stranger"
	record := catalog.Service{ID: id.Service{Name: "stranger", Incarnation: 1}, Revision: 2, State: catalog.Ready, Members: []id.Node{"d"}}
	record.Release, record.Spec = 1, declared
	f.Nodes["d"].Kill()
	f.Etcd.Stop(0)
	for _, node := range mirrors {
		check(t, f.Nodes[node].Catalog.Learn(record))
	}
	f.sealWithout("d")
	f.Config.Endpoints = f.Config.Endpoints[:1]
	client := admin.NewClient(f.Config)
	defer client.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err = client.Drain(ctx, "d", func(p operator.Progress) {
		if strings.Contains(p.Phase, "stranger") {
			waitsFor = p.Phase
			interrupt()
		}
	})
	return waitsFor, err
}

func TestADrainOfADeadNodeHeedsRecordsThatOnlyOtherNodesHave(t *testing.T) {
	if waitsFor, err := drainWithLostRecord(t, "c", "d"); err == nil || waitsFor != "waiting for stranger to leave" {
		t.Errorf("it waits for %q, and gives %v", waitsFor, err)
	}
}

func TestADrainOfADeadNodeHeedsARecordThatOnlyThatNodeHas(t *testing.T) {
	_, err := drainWithLostRecord(t, "d")
	wantError(t, err, admin.Conflict, "cannot say what else it has")
}

func TestADrainDoesNotCallANodeEmptyThatIsTooOldToSay(t *testing.T) {
	f := start(t)
	f.Network.Mesh("d").Handle("admin.kept", func(context.Context, id.Node, []byte) ([]byte, error) { return nil, peer.ErrUnhandled })
	_, err := f.client.Drain(t.Context(), "d", func(operator.Progress) {})
	wantError(t, err, admin.Conflict, "cannot say what else it has")
}
