package overload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// Method tells a service's primary that the caller's gateway is refusing its requests for want of CPU.
const Method = "replica.gateway-overloaded"

// RefusingMethod tells it that the gateway is refusing them because the service is behind.
const RefusingMethod = "replica.gateway-deserted"

// Teller returns a function that calls one of those methods, without waiting. A gateway does so every second
// for as long as it refuses, so a failure is ignored.
func Teller(peers *peer.Mesh, method string) func(service id.Service, primary id.Node) {
	return func(service id.Service, primary id.Node) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), status.Timeout)
			defer cancel()
			_, _ = peer.CallJSON[struct{}](ctx, peers, primary, method, service)
		}()
	}
}

// Gateways is what a primary has been told by [Method]. It reports for them, because a gateway's node
// need not be a member, and only members are asked how a service stands. It is safe for concurrent use.
type Gateways struct {
	// Report records an event.
	Report func(kind, message string)

	mu    sync.Mutex
	heard map[id.Node]time.Time
}

// Refusing notes that a node's gateway is refusing requests.
func (g *Gateways) Refusing(node id.Node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forgetCalm()
	if g.heard == nil {
		g.heard = map[id.Node]time.Time{}
	}
	if _, known := g.heard[node]; !known {
		g.Report("overloaded", describeGateway(node))
	}
	g.heard[node] = time.Now()
}

// Warnings has one for each gateway that has lately been refusing.
func (g *Gateways) Warnings() (warnings []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.forgetCalm()
	for _, node := range slices.Sorted(maps.Keys(g.heard)) {
		warnings = append(warnings, "Overloaded: "+describeGateway(node)+".")
	}
	return warnings
}

func (g *Gateways) forgetCalm() {
	maps.DeleteFunc(g.heard, func(_ id.Node, at time.Time) bool { return time.Since(at) > calmIntervals*interval })
}

func describeGateway(node id.Node) string {
	return fmt.Sprintf("the gateway on %s is refusing requests, because that node's CPU is fully used. Spread its clients over more nodes, or use a larger one", node)
}
