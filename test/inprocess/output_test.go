package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestALogOutlivesEveryMemberThatItBeganWith(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 6)
		c.create(awakeSpec("env: {" + greetingEnv + ": hello}\n"))
		first := c.awaitRedundantAt(c.awaitRedundant())
		isSpare := func(m *machine) bool { return first.Member(m.host.Self).Role == status.Role("") }
		spare := c.machines[slices.IndexFunc(c.machines, isSpare)]
		for _, m := range slices.DeleteFunc(slices.Clone(c.machines), isSpare) {
			time.Sleep(2 * time.Second)
			c.powerOff(m)
			time.Sleep(2 * time.Minute)
			c.awaitRedundantAt(spare)
		}
		batches := testkit.Must(spare.operator.Output(t.Context(), serviceName, applog.Seen{}))
		if !slices.ContainsFunc(batches, func(b applog.Batch) bool { return b.Node == first.Primary.Node }) {
			t.Errorf("nothing is left from %s: %+v", first.Primary.Node, batches)
		}
	})
}
