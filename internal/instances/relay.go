package instances

// A node that has lost only its link to another goes through a third.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// methodRelay gives a node a [relayed] call, and returns its reply.
const methodRelay = "instances.relay"

type relayed struct {
	To      id.Node
	Method  string
	Request json.RawMessage
}

func (s *Service) relay(ctx context.Context, _ id.Node, r relayed) (json.RawMessage, error) {
	if r.Method == methodRelay || !strings.HasPrefix(r.Method, "instances.") {
		return nil, fmt.Errorf("%.80q is not passed on", r.Method)
	}
	return s.Peers.Call(ctx, r.To, r.Method, r.Request)
}

// callAround is [peer.CallJSON], but tries the detours in turn if the node seems to be down. The request must be safe
// to repeat. If all fail, the error is that of the direct call.
func callAround[Reply any](
	ctx context.Context, s *Service, to id.Node, detours []id.Node, method string, request any,
) (Reply, error) {
	reply, direct := peer.CallJSON[Reply](ctx, s.Peers, to, method, request)
	if !errors.Is(direct, peer.ErrNotSent) {
		return reply, direct
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	for _, via := range detours {
		if via == to || via == s.self {
			continue
		}
		if reply, err := peer.CallJSON[Reply](ctx, s.Peers, via, methodRelay, relayed{to, method, encoded}); err == nil {
			return reply, nil
		}
	}
	return reply, direct
}
