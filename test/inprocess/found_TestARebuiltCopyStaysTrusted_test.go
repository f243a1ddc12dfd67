package inprocess

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A copy that reuses a retained one is marked as damaged until it is whole. The sync that follows the mark's
// removal fails, with the rest of the disk, for 3 s. The copy serves, and a later power cut must not bring the mark back.
func TestARebuiltCopyStaysTrusted(t *testing.T) {
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint("fails=", fails), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				s := &disksStrike{cluster: newCluster(t, 99, 3)}
				a, b, c := s.machines[0], s.machines[1], s.machines[2]
				testkit.Check(t, s.create("f: 0\n"))
				s.disksBookMany(c, "saved", 3)
				s.ask(c, mover.MovePrimary, b.Site)
				s.ask(c, mover.DropCopyAt, a.Site)
				time.Sleep(7 * time.Second)
				marks, until := 0, time.Time{}
				a.disk.SetFault(func(op crashdisk.Op, path string) error {
					if time.Now().Before(until) {
						return syscall.EIO
					} else if op == crashdisk.Name && strings.HasSuffix(path, "/damaged") {
						if marks++; marks == 2 && fails {
							until = time.Now().Add(3 * time.Second)
						}
					}
					return nil
				})
				s.ask(c, mover.MovePrimary, a.Site)
				s.ask(c, mover.DropCopyAt, b.Site)
				s.disksBookMany(c, "later", 3)
				time.Sleep(time.Minute)
				s.powerOff(a)
				if _, err := a.disk.Open("services/market@1/damaged"); err == nil {
					t.Error("the only copy is marked as damaged again")
				}
				s.boot(a)
			})
		})
	}
}
