package inprocess

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	listing "github.com/driftwell/driftwell/internal/replica/directory"
	"github.com/driftwell/driftwell/internal/replica/namememory"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnAppsNamesStopAtTheMemoryOfItsSmallestCopy(t *testing.T) {
	t.Parallel()
	for small, tc := range []struct{ role, wantMiB string }{{"primary", "2"}, {"backup", "2"}, {"witness", "16"}} {
		t.Run(tc.role, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 3, byAlphabet)
				c.machines[small].memoryBytes.Store(8 << 20)
				c.create(awakeSpec(""))
				primary := c.awaitRedundant()
				time.Sleep(10 * time.Second)
				if code, made := c.send(primary, http.MethodPost, linksPath, ""); string(made) != tc.wantMiB {
					t.Fatalf("the app answers %d, having made %s MiB", code, made)
				}
				c.book(primary, "afterwards")
			})
		})
	}
}

func TestANodeRefusesByNameAStateThatWouldExhaustItsMemory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup := c.awaitRedundant(), c.machines[1]
		c.send(primary, http.MethodPost, linksPath, "")
		time.Sleep(2 * time.Minute) // for a checkpoint
		c.powerOff(backup)
		backup.memoryBytes.Store(16 << 20)
		c.boot(backup)
		c.await("a status that says why", func(s status.Service) bool {
			return strings.Contains(fmt.Sprint(s), namememory.ErrNoMemory.Error())
		})
		c.book(primary, "meanwhile")

		if err := c.stageFork(backup); !errors.Is(err, namememory.ErrNoMemory) {
			t.Errorf("a fork gave %v", err)
		}

		backup.memoryBytes.Store(1 << 30)
		c.awaitRedundant()
		if c.count("copy-damaged") > 0 {
			t.Error("the copy was taken for damaged")
		}
	})
}

// stageFork goes as far as filling the volume of a fork.
func (c *cluster) stageFork(at *machine) error {
	restorer := &restore.Restorer{Operator: at.operator, Vault: at.host.Vault, Directory: listing.Restore}
	record, _ := c.registry.Service(serviceName)
	moment := testkit.Must(testkit.Must(restorer.Find(c.t.Context(), record)).Present())
	staged := testkit.Must(at.host.Stage(""))
	defer staged.Discard()
	_, err := moment.Fill(c.t.Context(), staged, func(operator.Progress) {})
	return err
}
