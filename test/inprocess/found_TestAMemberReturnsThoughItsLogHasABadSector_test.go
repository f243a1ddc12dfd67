package inprocess

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// A segment of the node's log has a sector that cannot be read until it is written again. After a restart the
// member must be rebuilt from the others. With f = 0 its copy is sound, so `recover` must be able to use that.
func TestAMemberReturnsThoughItsLogHasABadSector(t *testing.T) {
	for name, test := range map[string]struct {
		spec string
		bad  bool
	}{"f=1": {"", true}, "f=0": {"f: 0\n", true}, "control": {"", false}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				a, b := c.machines[0], c.machines[1]
				c.create(disksSpec("never", test.spec))
				saved := c.disksBookMany(b, "saved", 5)
				a.stop()
				<-a.stopped
				bad := test.bad
				a.disk.SetFault(func(op crashdisk.Op, path string) error {
					if !strings.HasSuffix(path, ".wal") {
						return nil
					} else if bad = bad && op == crashdisk.Read; bad {
						return syscall.EIO
					}
					return nil
				})
				c.boot(a)
				time.Sleep(10 * time.Minute)
				if s, _ := b.operator.Status(t.Context(), serviceName); s.Primary.Node == "" {
					t.Log("recover:", c.disksRecover(b))
				}
				if s, ok := c.disksAwaitRedundant(b); !ok {
					t.Fatalf("over ten minutes later: %s", s.Problem)
				}
				if lost := c.disksMissing(b, saved); len(lost) > 0 {
					t.Errorf("%q are lost", lost)
				}
			})
		})
	}
}
