//go:build examples

package examples_test

import (
	"context"
	"errors"
	"flag"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

var faultRounds = flag.Int("fault-rounds", 1, "how often the record of transactions meets each kind of fault")

// recordedDatabase is an example whose clients can keep a [record].
type recordedDatabase struct {
	name, setUp string
	dial        func(address string) (lists, error)
	// neverSyncs is a command with which it writes before it replies, but does not sync.
	neverSyncs string
}

var recordedDatabases = []recordedDatabase{
	{"postgres", postgresTables, dialPostgres, "/entrypoint postgres -c fsync=off"},
	{
		"redis", "true", dialRedis,
		"redis-server --dir /var/lib/redis --protected-mode no --appendonly yes --appendfsync no",
	},
}

func TestNoTransactionIsLostOrUndone(t *testing.T) {
	t.Parallel()
	for _, db := range recordedDatabases {
		t.Run(db.name, func(t *testing.T) {
			underBothHolds(t, usualRTT, func(c *rig.Cluster, hold string) {
				v := db.recordFaults(c, database(c, db.name, publicPort(hold)))
				if v.stale > 0 || v.wrongs != (wrongs{}) {
					c.T.Error("the record shows a broken promise")
				}
			})
		})
	}
	t.Run("postgres/O_DSYNC", func(t *testing.T) {
		t.Parallel()
		c, command := threeSites(t), strings.Fields("/entrypoint postgres -c wal_sync_method=open_datasync")
		spec := database(c, "postgres", publicPort("sync")).With(rig.Spec{"command": command})
		if v := recordedDatabases[0].recordFaults(c, spec); v.stale > 0 || v.wrongs != (wrongs{}) {
			t.Error("the record shows a broken promise")
		}
	})
}

// With `hold: sync` and an app that never syncs, nothing waits for a commit.
func TestTheRecordShowsLossesWithoutAHold(t *testing.T) {
	t.Parallel()
	for _, db := range recordedDatabases {
		t.Run(db.name, func(t *testing.T) {
			t.Parallel()
			c := threeSites(t)
			spec := database(c, db.name, publicPort("sync")).With(rig.Spec{"command": strings.Fields(db.neverSyncs)})
			if v := db.recordFaults(c, spec); v.lost == 0 || v.undone == 0 {
				t.Error("the record should show both lost commits and undone reads")
			}
		})
	}
}

// recordFaults has two writers and a reader at every gateway, while the primary meets each fault in turn.
func (db recordedDatabase) recordFaults(c *rig.Cluster, spec rig.Spec) verdict {
	service := deployInLondon(c, spec)
	addresses := gateways(service)
	newShell(c, addresses[0]).run(db.setUp)
	r, running := &record{commits: map[string][]int{}}, new(atomic.Int32)
	ctx, stop := context.WithCancel(c.T.Context())
	defer stop()
	for _, address := range addresses {
		for _, writes := range []bool{true, true, false} {
			running.Add(1)
			go func() { r.run(ctx, db.dial, address, writes); running.Add(-1) }()
		}
	}
	for round := range *faultRounds {
		upsetPrimary(service, round, func(except string) {
			var reachable []string
			for i, node := range c.Nodes() {
				if node.Name != except {
					reachable = append(reachable, addresses[i])
				}
			}
			c.Eventually("commits at every gateway", r.progress(30, reachable))
		})
	}
	stop()
	c.Eventually("each client's last reply", func() error {
		if running.Load() > 0 {
			return errors.New("a connection has been neither answered nor reset")
		}
		return nil
	})

	var final [listCount][]int
	for list := range final {
		c.Eventually("the whole list", func() error {
			conn, err := db.dial(addresses[0])
			if err != nil {
				return err
			}
			all, err := conn.read(list, math.MaxInt32)
			final[list] = all.values
			return errors.Join(err, conn.Close())
		})
	}
	service.Verify()
	v := r.judge(final)
	c.T.Logf("%+v", v)
	return v
}

// upsetPrimary calls use while each fault lasts, with the node that has it, and again when all nodes are well.
func upsetPrimary(service *rig.Service, round int, use func(except string)) {
	type act = func(context.Context, string) error
	c := service.Cluster
	isolate := func(oneWay bool) act {
		return func(ctx context.Context, node string) error { return c.Isolate(ctx, node, oneWay) }
	}
	heal := func(ctx context.Context, _ string) error { return c.Heal(ctx) }
	use("")
	for _, fault := range []struct{ begin, end act }{
		{c.PowerOff, c.Start}, {isolate(false), heal}, {c.Pause, c.Resume}, {isolate(true), heal}, {c.Kill, c.Start},
	} {
		node := service.Primary()
		c.Must(fault.begin(c.T.Context(), node))
		use(node)
		c.Must(fault.end(c.T.Context(), node))
		service.AwaitRedundant()
		use("")
	}
	for _, everywhere := range []act{c.PowerOff, c.Start} {
		for _, node := range c.Nodes() {
			c.Must(everywhere(c.T.Context(), node.Name))
		}
	}
	use("")
	sites := []string{"london", "newyork", "tokyo", "london"}
	c.Run("move", service.Name, "--primary", sites[slices.Index(sites, string(service.AwaitRedundant().Primary.Site))+1])
	use("")
	// Every other release is stopped in order, and not killed.
	c.Deploy(service.Spec.With(rig.Spec{"stop_grace": []string{"20s", "0s"}[round%2]}))
	use("")
}
