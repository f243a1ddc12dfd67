package inprocess

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/testkit"
)

// running counts the members of each instance that have begun a run.
func (k *keyed) running() map[string]int {
	members := map[string]int{}
	for _, m := range k.machines {
		for _, stats := range m.host.Stats() {
			if id.IsInstance(stats.Service.Name) {
				members[stats.Service.Name]++
			}
		}
	}
	return members
}

func TestInstancesRejoinInTurnAfterAllNodesRestart(t *testing.T) {
	const sites, turns = 3, 3 * member.MostRejoining
	onKeys(t, sites, func(t *testing.T, k *keyed) {
		var keys []string
		for i := range turns + 8 {
			keys = append(keys, fmt.Sprint("k", i))
			k.mustWrite(k.machines[i%sites], keys[i])
		}
		k.carryBy(func(context.Context, *machine, catalog.Proposal, delivery) (catalog.Outcome, error) {
			return catalog.Outcome{}, catalog.ErrUnavailable
		})
		k.blackOut()
		time.Sleep(20 * time.Second)
		running := k.running()
		if len(running) > turns {
			t.Fatalf("%d instances wait for the directory at once, want at most %d", len(running), turns)
		}

		waits := func(key string) bool { return running[id.InstanceOf(serviceName, key)] == 0 }
		wanted := keys[slices.IndexFunc(keys, waits)]
		if _, err := k.read(k.machines[0], wanted); err == nil {
			t.Errorf("%s went on without its directory", wanted)
		}
		if members := k.running()[id.InstanceOf(serviceName, wanted)]; members != sites {
			t.Errorf("a request has started %d members out of turn, want %d", members, sites)
		}

		k.interfere.Store(nil)
		parent, _ := k.registry.Service(serviceName)
		k.insist("all instances to be redundant, though none is used", func() error {
			if all := k.machines[0].instances.Status(t.Context(), parent); all.Redundant != len(keys) {
				return fmt.Errorf("%+v", all)
			}
			return nil
		})
		k.readEverywhere(wanted)
	})
}

func TestInstancesRejoinInTurnAfterOneNodeRestarts(t *testing.T) {
	if testkit.KnownBug(t, "members began to rejoin at once") {
		return
	}
	const keys = 5 * member.MostRejoining
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		for i := range keys {
			k.mustWrite(k.machines[0], fmt.Sprint("k", i))
		}
		lone := k.machines[2]
		k.crashTogether(lone)
		for running, began := 0, time.Now(); running < keys; time.Sleep(time.Millisecond) {
			before := running
			if running = len(lone.host.Stats()); running-before > member.MostRejoining+1 { // and the directory
				t.Fatalf("%d members began to rejoin at once", running-before)
			} else if time.Since(began) > time.Minute {
				t.Fatalf("only %d members have rejoined", running)
			}
		}
	})
}
