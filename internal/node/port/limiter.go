package port

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/fair"
)

const (
	// headGrowth is how many times its length a head of tiny fields takes when it is parsed.
	headGrowth = 20
	// http2Places is what an HTTP/2 connection takes more than another, once its buffers have grown. See [leanConn].
	http2Places = 1
	// maxTrailers is how many trailers a request may announce. The server keeps a map of their names.
	maxTrailers = 32
	// Trailers arrive after a request has been weighed, so it is charged for the most that the server takes:
	// a read buffer of them after a chunked body, and as much as a head over HTTP/2 if any were announced.
	chunkedTrailerBytes, streamTrailerMemoryBytes = 4 << 10, 256 << 10
)

// limiter bounds the memory of one server's clients, however their connections have come.
type limiter struct {
	limits               Limits
	maxHeadBytes         int64
	connections, streams fair.Crowd
}

// newLimiter hooks into a server, each of whose connections must then pass [limiter.join].
func newLimiter(server *http.Server, limits Limits) *limiter {
	l := &limiter{limits: limits, maxHeadBytes: int64(cmp.Or(server.MaxHeaderBytes, http.DefaultMaxHeaderBytes))}
	settings := *cmp.Or(server.HTTP2, &http.HTTP2Config{})
	settings.MaxReadFrameSize, settings.MaxConcurrentStreams, server.HTTP2 = maxFrameBytes, maxConnStreams, &settings
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		counted := tallyOf(conn)
		return fair.WithPlace(context.WithValue(ctx, countedKey{}, counted), counted.place)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		counted := tallyOf(conn)
		if secure, ok := conn.(*tls.Conn); ok && state == http.StateActive && !counted.hasBegun.Swap(true) {
			counted.noteProtocol(secure.ConnectionState().NegotiatedProtocol)
		}
		counted.active.Store(state == http.StateActive || state == http.StateHijacked)
		if state == http.StateIdle {
			counted.setHeadBytes(0)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.Trailer) > maxTrailers {
			refuseTrailers(w, r)
			return
		}
		if r.ProtoMajor > 1 {
			l.serveStream(w, r, handler)
			return
		}
		if r.TransferEncoding != nil {
			conn := connOf(r)
			conn.setHeadBytes(conn.headBytes.Load() + chunkedTrailerBytes)
		}
		if !r.ProtoAtLeast(1, 1) {
			if connOf(r).framing.isFaulty.Load() {
				refuseAndClose(w, http.StatusBadRequest, "HTTP/1.0 has no Transfer-Encoding")
				return
			}
			serveUnframed(w, r, handler)
			return
		}
		handler.ServeHTTP(w, r)
	})
	return l
}

// join makes room for a new connection. The limiter may later call shed, which must close it without blocking.
func (l *limiter) join(conn talliedConn, client string, shed func()) {
	l.connections.ShedOver(l.limits.MemoryBytes/fair.PlaceBytes - 1)
	c := conn.ownTally()
	c.limiter, c.conn = l, conn
	c.place = l.connections.Join(client, shed)
}

// serveUnframed serves HTTP/1.0, in which an answer may end with its connection. So only a reset
// can tell the client that the handler has given up on an answer, or that the node has died.
func serveUnframed(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	conn, whole := connOf(r).conn, false
	conn.ResetAtClose(true)
	defer func() {
		conn.ResetAtClose(!whole)
		if !whole {
			_ = conn.Close() // before TLS can announce a clean end
		}
	}()
	handler.ServeHTTP(w, r)
	whole = true
}

// talliedConn embeds a [tally]. Its Close gives up that place.
type talliedConn interface {
	net.Conn
	ResetAtClose(reset bool)
	ownTally() *tally
}

// tally is what a [limiter] knows of one connection.
type tally struct {
	limiter *limiter
	conn    talliedConn
	place   *fair.Place
	// active is set from the end of a request's head to the end of its answer.
	active atomic.Bool
	// headBytes is what has been read of the current request's head.
	headBytes atomic.Int64
	// hasBegun is set once a TLS connection has been active, and extraPlaces is what its protocol adds to its weight.
	hasBegun    atomic.Bool
	extraPlaces atomic.Int64
	// isLean is set if it is read through a [leanConn].
	isLean atomic.Bool
	// linkPlaces is what a link to another node adds to its weight.
	linkPlaces atomic.Int64
	// framing is given the bytes of HTTP/1, above any TLS.
	framing oldFraming
}

type countedKey struct{}

func connOf(r *http.Request) *tally { return r.Context().Value(countedKey{}).(*tally) }

func tallyOf(conn net.Conn) *tally {
	for {
		if tallied, ok := conn.(talliedConn); ok {
			return tallied.ownTally()
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

func (c *tally) ownTally() *tally { return c }

func (c *tally) countRead(bytes int) {
	c.place.Moved(bytes)
	if !c.active.Load() {
		c.setHeadBytes(min(c.headBytes.Load()+int64(bytes), c.limiter.maxHeadBytes))
	}
}

func (c *tally) setHeadBytes(bytes int64) {
	if headPlaces(c.headBytes.Swap(bytes)) != headPlaces(bytes) {
		c.weigh(bytes)
	}
}

func (c *tally) noteProtocol(protocol string) {
	if protocol == "h2" {
		c.setExtraPlaces(http2Places)
	}
}

// noteBuffer is told how much room TLS has made for a read.
func (c *tally) noteBuffer(bytes int) {
	if bytes > leanBytes && c.isLean.Load() {
		c.setExtraPlaces(http2Places)
	}
}

func (c *tally) setExtraPlaces(places int64) {
	if c.extraPlaces.Swap(places) != places {
		c.weigh(c.headBytes.Load())
	}
}

func (c *tally) addLink() {
	c.linkPlaces.Store(linkPlaces)
	c.weigh(c.headBytes.Load())
}

func headPlaces(headBytes int64) int64 { return headBytes * headGrowth / fair.PlaceBytes }

func (c *tally) weigh(headBytes int64) {
	c.place.Weigh(1 + c.extraPlaces.Load() + c.linkPlaces.Load() + headPlaces(headBytes))
	c.limiter.connections.ShedOver(c.limiter.limits.MemoryBytes / fair.PlaceBytes)
}

// refuseTrailers ends the connection of a request that announces too many, since the server keeps their names for as
// long as the client leaves a response unread.
func refuseTrailers(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor < 2 {
		_ = connOf(r).conn.Close()
		panic(http.ErrAbortHandler)
	}
	// The server makes a GOAWAY of this, and finishes the other streams. If the connection were closed under a
	// write, its client might send that again.
	refuseAndClose(w, http.StatusRequestHeaderFieldsTooLarge, "too many trailers")
}

func refuseAndClose(w http.ResponseWriter, status int, reason string) {
	w.Header().Set("Connection", "close")
	status, header, body := problemFor(status, reason)
	maps.Copy(w.Header(), header)
	w.WriteHeader(status)
	_, _ = w.Write(body) // fails only if the client has gone
}
