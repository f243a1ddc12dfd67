package inprocess

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// One of three sites is lost for good. Another node is then restarted cleanly, and its network
// comes up a few seconds after it does. The proof of its clean stop is still with the third.
func TestACleanRestartSurvivesASlowNetworkWhileOneSiteIsDown(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]time.Duration{"the network is 3 s late": 3 * time.Second, "control, it is on time": 0} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				primary, backup, witness := c.machines[0], c.machines[1], c.machines[2]
				c.create(awakeSpec(""))
				c.powerOff(witness)
				c.book(primary, "saved")

				backup.stop()
				<-backup.stopped
				time.Sleep(30 * time.Second)
				c.isolate(backup, true)
				c.boot(backup)
				time.Sleep(late)
				c.isolate(backup, false)
				time.Sleep(10 * time.Minute)
				if s := testkit.Must(primary.operator.Status(t.Context(), serviceName)); s.Primary.Node == "" {
					t.Errorf("one member has failed, and ten minutes later there is no primary: %s", s.Problem)
				}
			})
		})
	}
}

// With f = 0, the end of the log is lost at rest, and the copy's checkpoint is sound and holds every write.
// The service must go on from that copy, by itself or through `driftwell recover`.
func TestACopyThatIsAheadOfItsOnlyLogCanBeRecovered(t *testing.T) {
	t.Parallel()
	for name, lostBytes := range map[string]int64{"4 KiB of the log are lost": 4096, "control, none are": 0} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 2)
				m := c.machines[0]
				c.create(awakeSpec("f: 0\n"))
				for i := range 20 {
					c.book(m, fmt.Sprint("saved ", i))
				}
				m.stop()
				<-m.stopped
				for _, path := range m.disk.Files() {
					if strings.HasSuffix(path, ".wal") {
						file, content := testkit.Must(m.disk.Open(path)), make([]byte, 1<<20)
						_, _ = file.ReadAt(content, 0) // it may be shorter
						end := int64(len(strings.TrimRight(string(content), "\x00")))
						testkit.Must(file.WriteAt(make([]byte, lostBytes), end-lostBytes))
						testkit.Check(t, file.Sync())
					}
				}
				c.boot(m)
				time.Sleep(10 * time.Minute)
				c.recoverIfStuck(m)
				if customers := c.customers(m); len(customers) != 20 {
					t.Errorf("%d of 20 acknowledged writes are left", len(customers))
				}
			})
		})
	}
}
