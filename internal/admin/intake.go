package admin

// First deploys may come by the thousand. If all began at once, nodes would starve, miss heartbeats, and
// fail over the services that they already have. So a deploy waits for its turn before each costly stage.

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	maxPlans = 256
	// Every node hears of every deploy, so the limit is the cluster's. Each node has a share of it.
	maxClusterDeploys, minNodeDeploys = 256, 4
	// A turn lapses, since a slow upload or a slow app costs little while it lasts.
	deployLapse, foundingLapse = 10 * time.Second, 5 * time.Second
	// A plan counts towards its founder's load for intentLife, unless its service is recorded sooner.
	intentLife, maxIntents = time.Minute, 4096
)

// intake admits one node's first deploys.
type intake struct {
	plans, deploys, foundings fair.Turns
	mirror                    *catalog.Mirror

	mu sync.Mutex
	// intents are the plans that this node has made, by the name of their service.
	intents map[string]intent
}

type intent struct {
	founder id.Node
	made    time.Time
}

func newIntake(mirror *catalog.Mirror) *intake {
	var spare threads.SpareMeter
	share := func() int { return max(minNodeDeploys, maxClusterDeploys/max(1, len(mirror.Nodes()))) }
	return &intake{
		plans:     fair.Turns{Lapse: deployLapse, Places: func() int { return maxPlans }},
		deploys:   fair.Turns{Lapse: deployLapse, Places: share},
		foundings: fair.Turns{Lapse: foundingLapse, Places: func() int { return 1 + spare.Processors() }},
		mirror:    mirror, intents: map[string]intent{},
	}
}

// intend has choose pick a founder, given how many other services are about to be founded on each node.
// Otherwise all deploys of a burst would go to the node that had the fewest primaries when it began.
func (in *intake) intend(name string, choose func(intended map[id.Node]int) id.Node) {
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.intents, func(other string, i intent) bool {
		return other == name || time.Since(i.made) > intentLife || in.mirror.Exists(other)
	})
	intended := map[id.Node]int{}
	for _, i := range in.intents {
		intended[i.founder]++
	}
	if founder := choose(intended); len(in.intents) < maxIntents {
		in.intents[name] = intent{founder, time.Now()}
	}
}

func sayWaiting(progress func(operator.Progress)) func() {
	return func() { progress(operator.Progress{Phase: "waiting for other deploys"}) }
}

// burst keeps the rest of a client's deploys waiting at the client. A node takes a connection
// with over 200 calls for an attack as soon as one is cancelled, and would end all that are on it.
type burst struct {
	// places has a channel for each address.
	places sync.Map
}

// forPlans stands for the address of whichever node makes a client's plans.
const forPlans = ""

// inTurn calls work once few enough of the client's other deploys are at an address.
func inTurn[T any](ctx context.Context, b *burst, address string, work func() (T, error)) (result T, _ error) {
	const atOnce = 96 // A node may have as many plans besides.
	stored, _ := b.places.LoadOrStore(address, make(chan struct{}, atOnce))
	places := stored.(chan struct{})
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
		return work()
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// whileBusy calls try again for as long as a node refuses it because the token has too many calls running.
func whileBusy[T any](ctx context.Context, progress func(operator.Progress), try func() (T, error)) (T, error) {
	const leastPause, mostPause = 100 * time.Millisecond, 4 * time.Second
	for backoff := new(notify.Backoff); ; {
		result, err := try()
		if !isBusy(err) {
			return result, err
		}
		sayWaiting(progress)()
		if !notify.Sleep(ctx, rand.N(backoff.Next(leastPause, mostPause))) {
			return result, err
		}
	}
}

func isBusy(err error) bool {
	described, ok := errors.AsType[*Error](err)
	return ok && described.Busy
}
