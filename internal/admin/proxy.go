package admin

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
	"github.com/driftwell/driftwell/internal/tunnel/targets"
)

// maxProxied bounds the connections that come through one node's API, and is shared fairly.
const maxProxied = 4096

// proxies serves `driftwell proxy`. One call carries all of a command's connections, as a trunk.
type proxies struct {
	*Server
	places *fair.Pool
}

func newProxies(s *Server) proxies { return proxies{s, fair.NewPool(maxProxied)} }

func (p proxies) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	service, err := p.ready(r)
	if err != nil {
		writeError(w, err)
		return
	}
	if r.ProtoMajor < 2 {
		writeError(w, errorf(Invalid, "a proxy needs HTTP/2, whose pings show that a silent client is still there"))
		return
	}
	find := targets.Named(p.Catalog, service.Tenant, service.ID.Name, r.PathValue("port"))
	if _, err := find(); err != nil {
		writeError(w, errorf(NotFound, "%v", err))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if http.NewResponseController(w).Flush() != nil {
		return
	}
	// The path alone says where connections go. Nothing in the client's requests is believed.
	granted := tunnel.Request{Service: service.ID, Tenant: service.Tenant, Client: exchange.ClientAt(r.RemoteAddr)}
	open := func(ctx context.Context, _ tunnel.Request) (stream.Conn, error) {
		return p.Tunnels.Dial(ctx, granted.Client, find)
	}
	bodies := newCallBodies(w, r)
	defer bodies.interrupt() // now at the latest, since w may not be used once this has returned
	stream.ServeTrunk(r.Context(), bodies, stream.TrunkServer{
		Places: p.places, Holder: fair.Holder{Tenant: string(service.Tenant), Service: service.ID.Name},
		Handle: func(ctx context.Context, link *stream.Link) {
			tunnel.Answer(ctx, link, func(tunnel.Request) tunnel.Request { return granted }, open)
		},
	})
}

// callBodies is the two bodies of a call, at the server.
type callBodies struct {
	io.Reader
	io.Writer
	interrupt func()
}

func newCallBodies(w http.ResponseWriter, r *http.Request) callBodies {
	return callBodies{untimed(r.Body), flushingWriter{w}, sync.OnceFunc(func() {
		control, past := http.NewResponseController(w), time.Unix(1, 0)
		_, _ = control.SetReadDeadline(past), control.SetWriteDeadline(past) // Either fails only if the call is over.
	})}
}

func (b callBodies) Close() error {
	b.interrupt()
	return nil
}
