package replica

import (
	"context"

	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
)

// Connect is a [tunnel.Opener] for the members on this node.
func (h *Host) Connect(ctx context.Context, request tunnel.Request) (stream.Conn, error) {
	m := h.member(request.Service)
	if m == nil {
		return nil, h.notMemberOf(request.Service)
	}
	return m.Connect(ctx, request)
}
