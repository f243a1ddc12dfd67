package exchange

import (
	"context"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/stream"
)

// Flag is a header field without a value. No app or client is ever sent such a field, so it
// can pass between a gateway and a member even if one of them is of a version that ignores it.
type Flag string

const (
	// TakesStream is on the requests of a gateway that can relay an [Answer.Stream].
	TakesStream Flag = "Driftwell-Takes-Stream"
	// OpensWebSocket stands for the hop-by-hop fields that ask for one. A member that has no streams then sends a plain request.
	OpensWebSocket Flag = "Driftwell-Opens-Websocket"
	// SkipsReader is on a read that is likely to be a stream or a long poll, so that the primary does not try its own reader.
	SkipsReader Flag = "Driftwell-Skips-Reader"
	// AsksForStreams is on a linearizable request whose answer is to have [NoStreams] if that is true.
	AsksForStreams Flag = "Driftwell-Asks-Streams"
	// InheritedKey is on a write whose key is an [OwnKey] from before the service was recovered or restored. Any other
	// of another incarnation is one that a different service has passed on.
	InheritedKey Flag = "Driftwell-Inherited-Key"
	// FromPublic is on a request whose client is not known to be the service's tenant. A private release refuses it.
	FromPublic Flag = "Driftwell-From-Public"
	// NoStreams says that the primary had no stream open when the request arrived.
	NoStreams Flag = "Driftwell-No-Streams"
	// Download is on an answer whose stream is a file or the like. It goes to one client, for which the app may wait.
	Download Flag = "Driftwell-Download"
	// RunsAlone is on a queued write that has been [Undone] once. No other is to run beside it, so that a second time shows whose doing that was.
	RunsAlone Flag = "Driftwell-Runs-Alone"
	// GivenUp is on one that has been undone twice. Unless it has run since, the ledger records it as in doubt, and the app is not given it.
	GivenUp Flag = "Driftwell-Given-Up"
)

// Set adds the flag to h.
func (f Flag) Set(h http.Header) { h[string(f)] = nil }

// In reports whether h has the flag. An app cannot set one, since each of its fields has a value.
func (f Flag) In(h http.Header) bool {
	values, ok := h[string(f)]
	return ok && len(values) == 0
}

// Upgrades reports whether the request opens a WebSocket.
func (r *Request) Upgrades() bool { return OpensWebSocket.In(r.Header) }

// Subscribes reports whether the request plainly asks for a stream, so that no reader need be tried.
func (r *Request) Subscribes() bool {
	accept := r.Header["Accept"]
	return r.Upgrades() || len(accept) > 0 && strings.HasPrefix(accept[0], "text/event-stream")
}

// IsEvents reports whether an answer is of a type that is meant to go on for ever.
func IsEvents(header http.Header) bool {
	kind, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	return kind == "text/event-stream" || kind == "multipart/x-mixed-replace"
}

// IsSubscription reports whether the answer to a request with that method is a stream that is meant to
// go on for ever, so that its client expects to open it again.
func (a *Answer) IsSubscription(method string) bool {
	return a.Stream != nil && (a.Status == http.StatusSwitchingProtocols || method == http.MethodGet && IsEvents(a.Header))
}

// Close gives up an answer's body and its stream. It does nothing to a nil answer.
func (a *Answer) Close() {
	if a == nil {
		return
	}
	a.Body.Close()
	if a.Stream != nil {
		_ = a.Stream.Close() // nobody wants its bytes any more
	}
}

func (e *endpoint) serveAttach(ctx context.Context, _ id.Node, transport io.ReadWriter) error {
	p, err := e.redeem(transport)
	if err != nil {
		return err
	}
	defer p.close()
	return p.sendStream(ctx, stream.NewLink(handlerEnd{transport}))
}

// sendStream returns when the stream has failed, or the gateway has closed its end, whose context is ctx.
func (p parkedAnswer) sendStream(ctx context.Context, link *stream.Link) error {
	if err := stream.Join(ctx, link, p.answer.Stream); err != nil {
		return err
	}
	p.awaitReceipt(ctx)
	return nil
}

// handlerEnd is a transport that is closed by its handler's return, once what was written has arrived.
type handlerEnd struct{ io.ReadWriter }

func (handlerEnd) Close() error { return nil }
