package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// The app stores only through mmap, and its background writer runs in each reader too.
func TestReadersShowNoCommitOfTheirOwn(t *testing.T) {
	withEachReader(t, func(t *testing.T, quaystall rig.Spec) {
		const node = "tokyo-1"
		c := rig.Up(t, rig.Sites(60*time.Millisecond, "london", "newyork", "tokyo"))
		spec := rig.Hostile("mmap").With(rig.Spec{"consistency": "session", "readers": quaystall["readers"]}).WithEnv(apps.EnvTicker, "mapped 1s")
		s := deployEverywhere(c, withEveryLevel(spec, 2*time.Second))
		weak := []consistency.Level{consistency.Eventual, consistency.BoundedStaleness, consistency.Session}
		clients := at(s, consistency.Session).Load(load.Config{Rate: 200, Mix: load.Mix{Writes: 0.1, ReadAfterWrite: 0.3, Hops: 0.2}})

		shown := map[string]bool{}
		c.Eventually("readers to answer, and to be replaced", func() error {
			for _, level := range weak {
				if answer := at(s, level).Send(node, "GET /tick", ""); servedAt(answer, node) {
					shown[answer.Body] = true
				}
			}
			if starts := readerCount(s, node, "starts"); len(shown) < 6 || starts < 4 {
				return fmt.Errorf("%d readers have shown %d ticks", starts, len(shown))
			}
			return nil
		})
		for tick := range shown {
			number, _, _ := strings.Cut(strings.Trim(tick, `"`), " ")
			saved := at(s, consistency.Linearizable).Send("london-1", "GET /tick?n="+number, "")
			if saved.Status != http.StatusOK || saved.Body != tick {
				t.Errorf("a reader showed the tick %s, and the service has %s", tick, saved.Body)
			}
		}
		clients.Writes(101)
		clients.Check(check.Options{})
		// A snapshot ticks after a second, and reads that keep coming may replace each one before then. So these pause.
		c.Eventually("a reader to be caught", func() error {
			at(s, consistency.Eventual).Send(node, "GET /tick", "")
			err := toldWhy(s, "reader-restarted", `stored through mmap into "ticks"`)
			if err != nil {
				time.Sleep(2 * time.Second)
			}
			return err
		})
	})
}
