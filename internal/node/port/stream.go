package port

import (
	"context"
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
	maxConnStreams = 250
	// A connection with crowdedHandlers is near that limit. The server also counts those that have returned and are writing their last frame.
	crowdedHandlers = maxConnStreams * 4 / 5
	// abandonedAfter is ample for a handler that ends with its stream.
	abandonedAfter = 250 * time.Millisecond
)

// serveStream keeps a stream's place until the client has taken the end of its answer.
// Every error here means that the stream is over already.
func (l *limiter) serveStream(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	defer connOf(r).countHandler(r.Context())()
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

// countHandler closes a connection that is near its limit of handlers while one of them goes on after its
// stream was reset. Its client could then open streams for which no handler is free, and the server
// would queue a thousand of those, with their heads, where nothing weighs them.
func (c *tally) countHandler(stream context.Context) (done func()) {
	c.handlers.Add(1)
	c.closeIfQueueing()
	returned := make(chan struct{})
	stop := context.AfterFunc(stream, func() {
		select {
		case <-returned:
		case <-time.After(abandonedAfter):
			c.abandoned.Add(1)
			c.closeIfQueueing()
			<-returned
			c.abandoned.Add(-1)
		}
	})
	return func() {
		stop()
		close(returned)
		c.handlers.Add(-1)
	}
}

func (c *tally) closeIfQueueing() {
	if c.abandoned.Load() > 0 && c.handlers.Load() >= crowdedHandlers {
		c.expel()
	}
}
