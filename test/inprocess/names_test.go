package inprocess

import (
	"net/http"
	"testing"
	"time"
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
