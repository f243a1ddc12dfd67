package inprocess

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A service moves from a to b. While the catalog is down it moves back to a, whose mirror missed the first move.
// The catalog lists b alone, so b must keep its vote. If it did not, an old disk of b's could pass for the group.
func TestALeaderWithAnOldMirrorKeepsTheVotersThatTheCatalogLists(t *testing.T) {
	moveAwayAndBack(t, false)
}

// The same holds if no member can tell a what the catalog lists.
func TestALeaderKeepsTheVotersOfARecordThatNoMemberKnows(t *testing.T) {
	moveAwayAndBack(t, true)
}

func moveAwayAndBack(t *testing.T, bothMirrorsOld bool) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		a, b := c.machines[0], c.machines[1]
		c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"))))
		ask := func(verb mover.Verb, site id.Site) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return b.operator.Change(ctx, serviceName, mover.Request{Verb: verb, Site: site}, func(operator.Progress) {})
		}
		recordOf := func(only id.Node) (record catalog.Service) {
			testkit.Polling{Every: time.Second, For: patience}.Await(t, "the catalog lists only "+string(only), func() bool {
				record, _ = c.registry.Service(serviceName)
				return slices.Equal(record.Voting.Voters, []id.Node{only})
			})
			return record
		}
		first := recordOf(a.Name)
		testkit.Check(t, ask(mover.MovePrimary, b.Site))
		testkit.Check(t, ask(mover.DropCopyAt, a.Site))
		second := recordOf(b.Name)
		if bothMirrorsOld {
			second.Voting = first.Voting
		}

		a.oldRecord.Store(&first)
		b.oldRecord.Store(&second)
		t.Log("the move back:", ask(mover.MovePrimary, a.Site), "; dropping the copy:", ask(mover.DropCopyAt, b.Site))
		service := testkit.Must(a.operator.Status(t.Context(), serviceName))
		if service.Primary.Node != a.Name || len(service.Members) != 2 || !service.Members[0].Voter || !service.Members[1].Voter {
			t.Fatalf("want the primary at a, and a vote for b: %+v", service)
		}

		a.oldRecord.Store(nil)
		b.oldRecord.Store(nil)
		recordOf(a.Name)
	})
}
