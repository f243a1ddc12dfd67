package e2e_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// Each way of syncing has a service of its own, since one write with O_DSYNC would hold the others' replies too.
func TestAnIsolatedPrimaryShowsNothingThatItHasSynced(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "newyork", "tokyo"))
	owner, ways := c.Tenant("owner"), []string{"fsync", "o-dsync", "rwf-dsync"}
	var specs []rig.Spec
	for _, way := range ways {
		held := rig.Spec{"ports": []rig.Spec{{"name": "lines", "port": 7000, "hold": "sync"}}, "stop_grace": "1m"}
		specs = append(specs, jotterSpec(way).With(held).WithEnv("SYNC", way, "AT_START", "add", "AT_STOP", "add"))
	}
	for _, service := range owner.DeployMany("london", specs...) {
		service.AwaitRedundant()
	}

	addresses, clients, shown := map[string]string{}, map[string]jotterClient{}, map[string]int{}
	add := func(way string, atLeast int) {
		var reply string
		c.Eventually("a note by "+way, func() (err error) {
			clients[way] = dialJotter(c, addresses[way])
			reply, err = clients[way].say("add")
			return err
		})
		before := shown[way]
		shown[way] = testkit.Must(strconv.Atoi(reply))
		if shown[way] < before+atLeast {
			t.Errorf("by %s there were %d notes, and after %d more there are %s", way, before, atLeast, reply)
		}
	}
	for _, way := range ways {
		addresses[way] = owner.At("london-1").Proxy(way, "lines")
		add(way, 2)
	}
	// A rehearsal, a graceful stop and a trial start each sync, though no cut comes.
	owner.Deploy(specs[0].WithEnv("RELEASE", "2"))
	add(ways[0], 3)

	for _, client := range clients {
		testkit.Must(client.say("count")) // for a lease, without which any reply would be held
	}
	c.Must(c.Isolate(t.Context(), "london-1", false))
	var asking sync.WaitGroup
	for way, client := range clients {
		asking.Go(func() {
			if reply, err := client.say("add"); err == nil {
				t.Errorf("by %s, a node without a quorum replied %q", way, reply)
			}
		})
	}
	asking.Wait()
	c.Must(c.Heal(t.Context()))
	for _, way := range ways {
		add(way, 1)
	}
}

func TestAPrimaryThatWasReplacedInAPauseAnswersNoReadUnderHoldSync(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(80*time.Millisecond, "london", "newyork", "tokyo"))
	port := rig.Spec{"name": "lines", "port": 7000, "hold": "sync", "expose": "tcp", "public": 27000}
	notesSpec := jotterSpec("notes").With(rig.Spec{"ports": []rig.Spec{port}}).WithEnv("SYNC", "fsync")
	addresses := c.Deploy(notesSpec, "--primary", "london").AwaitRedundant().Ports[0].Addresses
	near, far := addresses[0], addresses[2]
	var old jotterClient
	c.Eventually("a read at the first primary", func() (err error) {
		old = dialJotter(c, near)
		_, err = old.say("count")
		return err
	})

	c.Must(c.Pause(t.Context(), "london-1"))
	c.Must(c.Isolate(t.Context(), "london-1", false))
	var notes string
	c.Eventually("a note at the next primary", func() (err error) {
		notes, err = jot(c, far, "add")
		return err
	})
	testkit.Must(fmt.Fprintln(old, "whence")) // which syncs nothing
	c.Must(c.Resume(t.Context(), "london-1"))
	if reply, err := old.replies.ReadString('\n'); err == nil {
		t.Errorf("the old primary replied %q, after the next had saved note %s", reply, notes)
	}
}
