package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// cutOffAQuorum leaves the primary and its witness with each other, and with the record as it is.
// It returns the other machines too.
func cutOffAQuorum(t *testing.T) (c *cluster, quorum, rest []*machine) {
	c = newCluster(t, 1, 5)
	c.create(specWith("never", ""))
	primary := c.awaitRedundant()
	c.book(primary, "before")
	record := c.awaitRecord("three voters", func(voters []id.Node) bool { return len(voters) == 3 })
	members := testkit.Must(primary.operator.Status(t.Context(), serviceName)).Members
	for _, m := range c.machines {
		if m == primary || slices.ContainsFunc(members,
			func(s status.MemberStatus) bool { return s.Node == m.Name && s.Role == status.RoleWitness }) {
			quorum = append(quorum, m)
		} else {
			rest = append(rest, m)
		}
	}
	for _, m := range quorum {
		m.oldRecord.Store(&record)
		m.routesBy.Store(&record)
		c.separate(m, rest...)
	}
	time.Sleep(30 * time.Second)
	return c, quorum, rest
}

// The operator's word that the others are off is false, which is outside the fault model.
func TestAQuorumThatIsCutOffServesBesideItsRecoveryAndThenSetsItsWritesAside(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUnheard(t)
		testkit.Check(t, u.recoverNow(u.deleter))
		u.book(u.deleter, "recovered")
		late := u.write("late")
		u.primary.routesBy.Store(nil)
		u.witness.routesBy.Store(nil)
		u.hear(nil)
		u.expectSalvaged(late)
		for _, m := range u.machines {
			if got := u.customers(m); !slices.Contains(got, "recovered") || slices.Contains(got, "late") {
				t.Errorf("%s shows %q, want the recovered history", m.Name, got)
			}
		}
	})
}

// deleteBehindAQuorum deletes the service by force. The quorum that is cut off then takes a write, and hears of the
// deletion. It returns the copies that are left, on any machine.
func deleteBehindAQuorum(t *testing.T, losesPower bool) (left []string) {
	c, quorum, rest := cutOffAQuorum(t)
	if !c.tryToBook(quorum[0], "cut off") {
		t.Fatal("the quorum does not serve")
	}
	time.Sleep(time.Second)
	c.deleteByForce(rest[0])
	time.Sleep(30 * time.Second)
	if !c.tryToBook(quorum[0], "late") {
		t.Fatal("the quorum does not serve")
	}
	for _, m := range quorum {
		if losesPower { // The write is then only in the logs.
			c.powerOff(m)
		}
	}
	for _, m := range quorum {
		m.oldRecord.Store(nil)
		c.isolate(m, false)
		if losesPower {
			c.boot(m)
		}
	}
	for range 2 { // Their mirrors catch up, and they sweep again.
		c.registry.update(func(*catalog.Service) bool { return true })
		time.Sleep(30 * time.Second)
	}
	for _, m := range c.machines {
		inPlace, aside, err := m.host.Kept()
		testkit.Check(t, err)
		if len(inPlace) > 0 {
			t.Errorf("%s still has %v in place", m.Name, inPlace)
		}
		for _, service := range aside {
			left = append(left, m.host.SetAside.Dirs(service)...)
		}
	}
	return left
}

func TestAQuorumThatIsCutOffLosesNoWriteThatItTakesAfterAForcedDeletion(t *testing.T) {
	t.Parallel()
	for name, losesPower := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				if left := deleteBehindAQuorum(t, losesPower); len(left) == 0 {
					t.Error("a write that was acknowledged after the deletion has been erased")
				}
			})
		})
	}
}
