package port

import (
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
)

const (
	// maxFrameBytes is the least that HTTP/2 allows. A connection keeps a buffer for the largest frame that it has read.
	maxFrameBytes = 16 << 10
	// maxWaitingStreams bounds the weight of one port's HTTP/2 streams that wait for their clients.
	maxWaitingStreams = 1 << 14
	// maxConnStreams is how many streams a connection may have open, and how many handlers the server runs for it.
	// It queues the others where nothing weighs them, so a handler must end soon after its stream is reset.
	maxConnStreams = 1000
)

// serveStream keeps a stream's place until the client has taken the end of its answer.
// Every error here means that the stream is over already.
func (l *limiter) serveStream(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	weight := 1 + streamMemoryBytes(r)/fair.PlaceBytes
	l.streams.ShedOver(int64(min(l.limits.Connections, maxWaitingStreams)) - weight)
	control := http.NewResponseController(w)
	place := l.streams.JoinWithin(fair.PlaceOf(r.Context()), func() { _ = control.SetWriteDeadline(time.Unix(1, 0)) })
	defer place.Leave()
	place.Weigh(weight)
	handler.ServeHTTP(w, r.WithContext(fair.WithPlace(r.Context(), place)))
	_ = r.Body.Close() // or it would be buffered meanwhile
	// A gRPC call that ends with its head must say so in the same frame.
	if w.Header()["Grpc-Status"] == nil {
		_ = control.Flush()
	}
}

func streamMemoryBytes(r *http.Request) int64 {
	bytes := exchange.HeadMemoryBytes(r.Header, len(r.Method)+len(r.Host)+len(r.RequestURI))
	if r.Trailer != nil {
		bytes += streamTrailerMemoryBytes
	}
	return bytes
}
