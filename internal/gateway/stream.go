package gateway

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	// closeGrace is how long one end of a WebSocket may go on after the other has ended.
	closeGrace = 2 * time.Second
	// blockedAfter is how long a write to a stream's client may take before it counts among the gateway's transfers.
	blockedAfter = 250 * time.Millisecond
)

// EndStreams closes the streams that would not end by themselves, and any that open later, as the node stops.
func (g *Gateway) EndStreams() { g.endStreams() }

type fromAppKey struct{}

// ForApp is [Gateway.ForTenant] for one of this node's apps, which may call until it has stopped.
// So [Gateway.EndStreams] leaves its streams alone.
func (g *Gateway) ForApp(find func() (Service, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.serve(w, r.WithContext(context.WithValue(r.Context(), fromAppKey{}, true)), find)
	})
}

// streamsOf returns what ends a request's stream as the node stops.
func (g *Gateway) streamsOf(r *http.Request) context.Context {
	if r.Context().Value(fromAppKey{}) != nil {
		return context.Background()
	}
	return g.streams
}

// AwaitWrites returns when the writes that began before [Gateway.EndStreams] have been answered in full, or ctx ends.
func (g *Gateway) AwaitWrites(ctx context.Context) {
	for g.writes.Load() > 0 && notify.Sleep(ctx, 10*time.Millisecond) {
	}
}

// countWrite has [Gateway.AwaitWrites] wait for a request, until done is first called.
func (g *Gateway) countWrite(route spec.Route) (done func()) {
	if !route.Write || g.streams.Err() != nil {
		return func() {}
	}
	g.writes.Add(1)
	return sync.OnceFunc(func() { g.writes.Add(-1) })
}

// opensWebSocket reports whether r asks for the only upgrade that is relayed.
// Over another protocol a client might send requests that pass by the spec's routes and the ledger.
func opensWebSocket(r *http.Request) bool {
	upgrade := r.Header["Upgrade"]
	return len(upgrade) == 1 && strings.EqualFold(upgrade[0], "websocket") &&
		r.Method == http.MethodGet && r.Proto == "HTTP/1.1" && r.ContentLength == 0
}

// relayStream passes on a stream whose head is set in the response's header, until either end closes it.
func (v *clientRequest) relayStream(a *exchange.Answer) {
	defer a.Close()
	defer fair.PlaceOf(v.r.Context()).BeginStreaming()()
	defer threads.JoinBurst()()
	client := v.newStreamClient(a)
	defer client.release()
	if a.Status == http.StatusSwitchingProtocols {
		v.relayWebSocket(a.Stream, client)
		return
	}

	control := http.NewResponseController(v.w)
	client.to, client.flush, client.pace.setDeadline = v.w, control.Flush, control.SetWriteDeadline
	v.w.WriteHeader(a.Status)
	if client.send(nil) != nil || v.copyResuming(client, a) != nil {
		panic(http.ErrAbortHandler) // which withholds the end of the body, so that the client can tell
	}
	_ = control.SetWriteDeadline(time.Now().Add(clientStallTimeout))
}

// statedLength returns the length that the app has given the body of a stream, or zero if it has given none.
func statedLength(a *exchange.Answer) int64 {
	length, err := strconv.ParseUint(a.Header.Get("Content-Length"), 10, 63)
	if err != nil || !exchange.Download.In(a.Header) {
		return 0
	}
	return int64(length)
}

// copyBody keeps back the last byte of a stated length until the stream has ended, since that byte tells the client
// that all is well. The end comes only when the app is known to have survived, and a write's record has committed.
func copyBody(client io.Writer, a *exchange.Answer) error {
	return copyRest(client, a.Stream, statedLength(a))
}

// copyRest is copyBody for a body that has so many bytes left, or any number if that is zero.
func copyRest(client io.Writer, body io.Reader, length int64) error {
	if length == 0 {
		return stream.Copy(client, body)
	}
	if err := stream.Copy(client, io.LimitReader(body, length-1)); err != nil {
		return err
	}
	last, err := io.ReadAll(io.LimitReader(body, 2))
	if err != nil || len(last) != 1 {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	_, err = client.Write(last)
	return err
}

func (v *clientRequest) relayWebSocket(app stream.Conn, client *streamClient) {
	head := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n")
	_ = v.w.Header().Write(head) // A buffer takes everything.
	head.WriteString("\r\n")
	conn, buffered, err := http.NewResponseController(v.w).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer func() { _ = conn.Close() }()
	socket.LimitBuffers(conn, stream.SocketBytes)
	client.to, client.flush, client.pace.setDeadline = conn, func() error { return nil }, conn.SetWriteDeadline
	if client.send(head.Bytes()) != nil {
		return
	}

	clientEnded := make(chan struct{})
	go func() {
		defer close(clientEnded)
		if stream.Copy(app, buffered) != nil {
			// Closing a connection with unread bytes resets it, and the client could lose the close frame.
			_, _ = io.Copy(io.Discard, buffered)
		}
		_ = app.CloseWrite() // if the app has gone, the other direction will end
		time.AfterFunc(closeGrace, func() { _ = app.Close() })
	}()
	frames := &stream.Frames{To: client}
	err = stream.Copy(weighedFrames{frames, client}, app)
	if _ = app.Close(); client.err != nil || frames.Close(err) != nil {
		return
	}
	if half, ok := conn.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		awaitDelivery(v.r.Context(), conn, clientEnded)
		_ = conn.SetReadDeadline(time.Now().Add(closeGrace)) // If that fails, so does the read.
		<-clientEnded
	}
}

// awaitDelivery waits while a client that may still send is taking what the kernel holds for it.
// If the connection were closed, its next heartbeat would draw a reset, which drops all that.
func awaitDelivery(ctx context.Context, conn net.Conn, clientEnded <-chan struct{}) {
	const lookInterval = 100 * time.Millisecond
	tcp, leftBytes := socket.Under(conn), 0
	for movedAt := time.Now(); tcp != nil && time.Since(movedAt) < clientStallTimeout; {
		if now := tcp.Undelivered(); now == 0 {
			return
		} else if now != leftBytes {
			leftBytes, movedAt = now, time.Now()
		}
		select {
		case <-time.After(lookInterval):
		case <-clientEnded:
			return
		case <-ctx.Done():
			return
		}
	}
}

// weighedFrames counts an unfinished frame among the gateway's transfers.
type weighedFrames struct {
	*stream.Frames
	client *streamClient
}

func (f weighedFrames) Write(p []byte) (int, error) {
	defer func() { f.client.setPending(int64(f.Pending())) }()
	return f.Frames.Write(p)
}

// streamClient writes to a client at once, for as long as it makes progress. Between writes it may be silent for ever.
type streamClient struct {
	to    io.Writer
	flush func() error
	pace  pace
	err   error
	// blocked runs during each write.
	blocked *time.Timer

	// mu guards what is kept for the client: its long head, an unfinished frame, and what piles up behind a blocked write.
	mu                      sync.Mutex
	kept                    transfer
	headBytes, pendingBytes int64
	writing, isBlocked      bool
}

func (v *clientRequest) newStreamClient(a *exchange.Answer) *streamClient {
	c := &streamClient{kept: transfer{all: v.transfers, r: v.r}, pace: pace{link: connectionOf(v.r).link}}
	c.update(func() { c.headBytes = max(0, exchange.HeadMemoryBytes(a.Header, 0)-fair.PlaceBytes) })
	c.blocked = time.AfterFunc(blockedAfter, func() { c.update(func() { c.isBlocked = c.writing }) })
	return c
}

// update makes a change, and weighs the client anew if that alters what is kept for it.
func (c *streamClient) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	bytes := c.headBytes + c.pendingBytes
	if c.isBlocked {
		bytes += stream.WindowBytes
	}
	if bytes != c.kept.bytes {
		c.kept.finish()
		c.kept.grow(bytes)
	}
}

func (c *streamClient) setPending(bytes int64) { c.update(func() { c.pendingBytes = bytes }) }

func (c *streamClient) release() { c.update(func() { c.headBytes, c.pendingBytes = 0, 0 }) }

func (c *streamClient) Write(p []byte) (int, error) {
	c.update(func() { c.writing = true })
	c.blocked.Reset(blockedAfter)
	defer func() {
		c.blocked.Stop()
		c.update(func() { c.writing, c.isBlocked = false, false })
	}()
	for chunk := range slices.Chunk(p, downloadChunkBytes) {
		if err := c.send(chunk); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (c *streamClient) send(p []byte) error {
	c.pace.begin()
	if len(p) > 0 {
		_, c.err = c.to.Write(p)
	}
	if c.err == nil {
		c.err = c.flush()
	}
	c.pace.end()
	if c.err == nil {
		_ = c.pace.setDeadline(time.Time{})
	}
	return c.err
}
