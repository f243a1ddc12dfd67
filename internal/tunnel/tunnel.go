// Package tunnel carries TCP connections from any node to the ports of a service's primary, without reading them.
//
// It promises that:
//
//   - Bytes keep their order and arrive at most once. Only the opening of a connection is ever tried again.
//   - An end that has finished is told apart from one that was interrupted. Closing a [stream.Conn] before
//     its CloseWrite is an interruption, which a client sees as a reset.
//   - The primary has the last word on who may reach a port, so a stale record opens nothing that a deploy has shut.
//
// The primary, and not this package, holds the app's bytes until they may leave (I2). Each connection
// has two goroutines at every node that it passes, which have ended when [stream.Join] returns.
package tunnel

import (
	"context"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

// CallsPort is the name under which a gateway asks for one of a spec's HTTP ports, for gRPC. No spec can use it.
const CallsPort = "for gRPC"

// Request asks for one connection.
type Request struct {
	Service id.Service
	Tenant  id.Tenant
	// Port is as the sender's record of the service has it.
	Port spec.Port
	// Public is set unless the client is known to be the service's tenant.
	Public bool
	// Client is whom the connection counts against. See [exchange.ClientAt].
	Client string

	// MaxWait is for how long a member may wait for a primary.
	MaxWait time.Duration
	// Unreachable is a primary that the sender cannot reach, and need not be told of again.
	Unreachable id.Node
	// RelayTo, if set, has the receiver pass the request on to that node.
	RelayTo id.Node
	// Passage, if set, asks for the receiver's own port for HTTPS, and not for a primary's port.
	Passage *Passage `json:",omitempty"`
}

// Opener opens connections. If its error is an *[exchange.Refused], that may say where else to ask.
type Opener func(ctx context.Context, request Request) (stream.Conn, error)

// PortIn returns the port that the request may reach under the primary's own spec, or else a refusal.
func (r Request) PortIn(current *spec.Spec) (spec.Port, error) {
	port, found := current.PortNamed(r.Port.Name)
	exposedAlike := port.Expose == r.Port.Expose && port.Public == r.Port.Public && port.Host == r.Port.Host
	isOpen := exposedAlike && port.Expose != spec.ExposePrivate && !current.Private
	if r.Port.Name == CallsPort {
		port, found, isOpen = r.Port, current.IsHTTPPort(r.Port.Port), !current.Private
	}
	if !found || r.Public && !isOpen {
		reason := fmt.Sprintf("the current release of %s does not offer the port %s", r.Service.Name, r.Port.Name)
		return spec.Port{}, &exchange.Refused{Code: exchange.Outdated, Reason: reason}
	}
	return port, nil
}

func (r Request) holder() fair.Holder {
	return fair.Holder{Tenant: string(r.Tenant), Service: r.Service.Name}
}
