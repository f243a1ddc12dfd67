package gateway

import (
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/rpc"
	"github.com/driftwell/driftwell/internal/spec"
)

// earlyBody is a body that was read before its request was routed.
type earlyBody struct {
	isRead bool
	body   *exchange.Body
	// bytes is nil if the body is too long to make its request a read.
	bytes []byte
}

// serveByBody serves a request whose body decides whether it is a read.
func (v *clientRequest) serveByBody(route spec.Route) *problem {
	body, p := v.readBody(v.maxBodyBytes(), "")
	if p != nil {
		return p
	}
	defer body.Close()
	v.early = earlyBody{isRead: true, body: body}
	if body.Len() <= rpc.MaxBodyBytes {
		v.early.bytes, _ = body.Bytes() // Without them it is a write.
	}
	route = route.Given(v.r, v.early.bytes)
	v.seen = observe(v.cfg, v.svc, route, v.r)
	return v.serveRouted(route)
}
