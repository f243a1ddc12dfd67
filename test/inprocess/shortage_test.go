package inprocess

import (
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNodesThatStartAtALimitStartTheirOwnMembers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.book(c.awaitRedundant(), "before")
		for _, m := range c.machines {
			c.powerOff(m)
		}
		var usual syscall.Rlimit
		testkit.Check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
		testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 100, Max: usual.Max}))
		defer func() { testkit.Check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
		for _, m := range c.machines {
			c.boot(m)
			if m.host.Limits.Reached() == "" {
				t.Fatalf("%s is at no limit", m.Name)
			}
		}
		c.book(c.awaitRedundant(), "afterwards")
	})
}

func TestAMemberIsFitAgainSoonAfterItsNodeCanMountAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		short := c.awaitRedundant()
		c.powerOff(short)
		c.boot(short)
		short.platform.failMounts(true)
		other := c.awaitRedundant()
		other.stop() // which hands over to it
		<-other.stopped
		c.boot(other)
		lacksMount := func() bool { return c.reportOf(short).LacksImage }
		c.await("it to give way", func(s status.Service) bool { return s.Primary.Node == other.Name && lacksMount() })
		short.platform.failMounts(false)
		testkit.Polling{Every: time.Second, For: 5 * time.Second}.Await(t, "it is fit", func() bool { return !lacksMount() })
		c.awaitRedundant()
	})
}

func (c *cluster) reportOf(m *machine) status.Report {
	record, _ := c.registry.Service(serviceName)
	return testkit.Must(status.Ask(c.t.Context(), m.operator.Peers, m.Name, record.ID))
}
