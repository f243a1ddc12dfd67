package inprocess

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A disk reports a bad sector as an error, and not as wrong bytes. The scrub must not pass over that in silence.
func TestTheScrubReportsALogThatCannotBeRead(t *testing.T) {
	for name, unreadable := range map[string]bool{"reads fail": true, "control, a bit flips": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				witness := c.machines[2]
				c.create(consensusSpec(""))
				for i := range 20 {
					c.consensusBook(witness, fmt.Sprint("saved ", i))
				}
				if unreadable {
					witness.disk.SetFault(func(op crashdisk.Op, path string) error {
						if op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
							return syscall.EIO
						}
						return nil
					})
				}
				for _, path := range witness.disk.Files() {
					for offset := int64(3000); !unreadable && strings.HasSuffix(path, ".wal") && offset < 4000; offset += 100 {
						testkit.Check(t, witness.disk.FlipBit(path, offset, 0))
					}
				}
				time.Sleep(10 * time.Minute)
				if s := testkit.Must(witness.operator.Status(t.Context(), serviceName)); c.count("member-failed")+c.count("log-damaged") == 0 {
					t.Errorf("after ten minutes there is no event, and the service is redundant: %t", s.Redundant)
				}
			})
		})
	}
}
