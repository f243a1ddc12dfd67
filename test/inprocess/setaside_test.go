package inprocess

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/roster"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func warnsOf(s status.Service, text string) bool {
	return slices.ContainsFunc(s.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func (c *cluster) count(kind string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[kind]
}

func (c *cluster) rosterAt(m *machine) roster.Roster {
	record, _ := c.registry.Service(serviceName)
	return testkit.Must(status.Ask(c.t.Context(), m.operator.Peers, m.Name, record.ID)).Group.Configuration.Roster()
}

func TestAServiceWhoseNameIsTakenKeepsItsData(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		a, b := c.machines[0], c.machines[1]
		c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"))))
		old, _ := c.registry.Service(serviceName)
		kept := func(change func(*catalog.Service)) bool {
			c.registry.update(func(record *catalog.Service) bool { change(record); return true })
			time.Sleep(10 * time.Second)
			return len(a.host.SetAside.Notices(serviceName)) == 1
		}

		if !kept(func(record *catalog.Service) { record.ID.Incarnation, record.Members = 1<<50, []id.Node{b.Name} }) {
			t.Fatal("an unrelated service has erased the data")
		}
		s := testkit.Must(b.operator.Status(t.Context(), serviceName))
		if len(a.host.Stats()) > 0 || !warnsOf(s, "two groups") || c.count("set-aside") != 1 {
			t.Errorf("want the member stopped, a warning and an event: %+v", s)
		}
		if !kept(func(record *catalog.Service) { record.State = catalog.Deleted }) {
			t.Fatal("an unrelated tombstone has erased the data")
		}
		if kept(func(record *catalog.Service) { record.Ancestors = []id.Incarnation{old.ID.Incarnation} }) {
			t.Error("the data has outlived its own deletion")
		}
	})
}

// The former members are restored with all the nodes that they know, and so form a second group. Then one link is mended.
func TestASecondGroupGivesWayAndKeepsItsCopies(t *testing.T) {
	for name, test := range map[string]struct {
		longerLog int
		sharesID  bool
	}{
		"its log is the longer":                       {0, false},
		"its log is the shorter":                      {3, false},
		"a restart has given it a present voter's ID": {3, true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 6)
				c.leaveOldDisksBehind()
				former, present := c.machines[:3], c.machines[3:]
				redundantAt := func(m *machine) (s status.Service) {
					testkit.Polling{Every: time.Second, For: patience}.Await(t, "full redundancy at "+string(m.Name), func() bool {
						s, _ = m.operator.Status(t.Context(), serviceName)
						return s.Redundant && s.Problem == ""
					})
					return s
				}
				c.restoreWithTheCatalog(former, present)
				busy := c.machines[test.longerLog]
				redundantAt(busy)
				for range 100 {
					testkit.Must(busy.operator.Verify(t.Context(), serviceName))
				}
				c.powerOff(busy) // for a configuration at the end of that log
				c.boot(busy)
				redundantAt(busy)
				if test.sharesID {
					for _, m := range former { // while the present group lists them, their IDs alone prove the fork
						drop := mover.Request{Verb: mover.DropCopyAt, Site: m.Site}
						testkit.Check(t, present[0].operator.Change(t.Context(), serviceName, drop, func(operator.Progress) {}))
					}
					for i := 0; !c.rosterAt(former[i%3]).SharesVoter(c.rosterAt(present[0])); i++ {
						c.powerOff(former[i%3])
						c.boot(former[i%3])
						time.Sleep(5 * time.Second)
						redundantAt(former[i%3])
					}
				}
				second, before := redundantAt(former[0]), redundantAt(present[0])

				c.sever(former[1], present[1], false)
				c.sever(present[1], former[1], false)
				time.Sleep(5 * time.Second)
				if s := testkit.Must(former[0].operator.Status(t.Context(), serviceName)); s.Primary.Node != "" {
					t.Fatalf("the second group goes on: %+v", s)
				}
				for _, m := range former {
					c.isolate(m, false)
				}
				time.Sleep(time.Minute)
				if s := redundantAt(present[2]); s.Primary != before.Primary || !warnsOf(s, "two groups") || c.count("set-aside") != 2 {
					t.Errorf("want the same primary, a warning, and an event for each copy: %+v", s)
				}
				for _, m := range former {
					if second.Member(m.Name).Role == status.RoleWitness {
						continue
					}
					dir := filepath.Join("set-aside", serviceName+"@1")
					kept := testkit.Must(volume.Open(m.disk, filepath.Join(dir, testkit.Must(m.disk.List(dir))[0]), volume.Options{}))
					if version := kept.Stats().Version; version < second.Version {
						t.Errorf("%s has kept version %d of %d", m.Name, version, second.Version)
					}
					testkit.Check(t, kept.Close())
				}
			})
		})
	}
}
