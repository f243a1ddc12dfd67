package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	maxKeyBytes = 255
	// clientStallTimeout is how long a client may send or take nothing.
	clientStallTimeout = 30 * time.Second
	// lingerTime is how long the rest of a refused body is read and dropped.
	lingerTime = 500 * time.Millisecond
)

// unsupported returns a problem for a request that asks for a tunnel. An upgrade is only an offer, so
// one to anything but a WebSocket is dropped with the other hop-by-hop fields, and the request goes on.
func unsupported(r *http.Request) *problem {
	if r.Method != http.MethodConnect {
		return nil
	}
	return newProblem(http.StatusNotImplemented, codeUnsupported,
		"Only HTTP and WebSockets can be replicated. CONNECT is not supported.")
}

// endless returns the problem for a stream that the primary could not pass on.
func endless() *problem {
	return refusal(exchange.AppFailed, "The app answered with a stream, and the primary's node has no room for it or is of a version that has no streams.")
}

// newRequest returns all of the request but its Need and its body.
func newRequest(svc id.Service, r *http.Request, cfg *Config, write bool) (*exchange.Request, *problem) {
	req := &exchange.Request{Service: svc, Method: r.Method, URI: pathAndQuery(r), Host: r.Host, Write: write}
	if p := malformed(r); p != nil {
		return nil, p
	}
	if exchange.Fields(r.Header) > exchange.MaxHeadFields {
		return nil, newProblem(http.StatusRequestHeaderFieldsTooLarge, codeBadRequest, fmt.Sprintf("Send at most %d header fields.", exchange.MaxHeadFields))
	}
	if write {
		req.Key = r.Header.Get(headerKey)
		if len(r.Header[headerKey]) > 1 || len(req.Key) > maxKeyBytes {
			return nil, newProblem(http.StatusBadRequest, codeBadRequest,
				fmt.Sprintf("Send one Idempotency-Key at most, of up to %d bytes.", maxKeyBytes))
		}
	}
	req.Header = endToEnd(r.Header)
	removeSessionCookies(req.Header)
	delete(req.Header, "Expect") // the body is already on its way
	cfg.Proxies.setForwarded(req.Header, r, cfg.ProxyFields)
	exchange.TakesStream.Set(req.Header)
	if opensWebSocket(r) {
		exchange.OpensWebSocket.Set(req.Header)
	}
	return req, nil
}

// pathAndQuery returns a request's target as its client spelled it, but without a scheme or a host.
func pathAndQuery(r *http.Request) string {
	if strings.HasPrefix(r.RequestURI, "/") {
		return r.RequestURI
	}
	return r.URL.RequestURI()
}

// malformed returns a problem for a request whose target is neither a path nor an
// HTTP URL. An app might find a path in it that the spec's routes did not see. So it might
// after a space, which HTTP/2 lets into the target and the method.
func malformed(r *http.Request) *problem {
	if _, port, _ := net.SplitHostPort(r.Host); strings.Trim(port, "0123456789") != "" { // An app might find another host in it.
		return newProblem(http.StatusBadRequest, codeBadRequest, "The port in the request's Host must be a number.")
	}
	isURL := (r.URL.Scheme == "http" || r.URL.Scheme == "https") && r.URL.Host != ""
	if (isURL || strings.HasPrefix(r.RequestURI, "/")) && !strings.ContainsAny(r.RequestURI, "# ") && httpguts.ValidHeaderFieldName(r.Method) {
		return nil
	}
	return newProblem(http.StatusBadRequest, codeBadRequest, "The request's target must be a path that begins with a slash, with no fragment or space, and its method must be one word.")
}

func (v *clientRequest) maxBodyBytes() int64 {
	return min(v.svc.Spec.Limits.BodyBytes, v.cfg.Spool.MaxBodyBytes())
}

// readBody buffers the whole body, so that a slow client never holds up the app
// and any attempt can be made again. If primary is set, a large body is sent ahead to that node.
func (v *clientRequest) readBody(limitBytes int64, primary id.Node) (*exchange.Body, *problem) {
	w, r := v.w, v.r
	if r.ContentLength == 0 || v.early.isRead {
		return v.early.body, nil
	}
	var body *exchange.Body
	err := exchange.ErrTooLarge
	if r.ContentLength <= limitBytes {
		source := &upload{w, transfer{all: v.transfers, r: r}}
		defer source.finish()
		spool, isRemote := v.cfg.Spool.For(v.svc.ID.Name), primary != "" && primary != v.cfg.Self
		if isRemote && v.cfg.ReadAhead != nil {
			body, err = v.cfg.ReadAhead(spool, primary, source, limitBytes)
		} else {
			body, err = spool.Read(source, limitBytes)
		}
	}
	switch {
	case err == nil:
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
		return body, nil
	case errors.Is(err, exchange.ErrTooLarge):
		return nil, newProblem(http.StatusRequestEntityTooLarge, codeBodyTooLarge,
			fmt.Sprintf("The service takes bodies of up to %s at this node.", spec.FormatSize(limitBytes)))
	case errors.Is(err, exchange.ErrSpoolFull):
		p := refusal(exchange.Overloaded, "This node has no room for the request's body at present.")
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close")
			p.mayStillSendBytes = limitBytes
		}
		return nil, p
	default:
		return nil, newProblem(http.StatusBadRequest, codeBadRequest, "The request's body is malformed or incomplete.")
	}
}

// upload reads a client's body, for as long as it makes progress.
type upload struct {
	w http.ResponseWriter
	transfer
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.r.Body.Read(p)
	u.grow(int64(n))
	if err == nil {
		expectProgress(u.w)
	}
	return n, err
}

// linger lets a client that is still sending read its refusal. net/http does so
// itself, unless the client asked it to close the connection: then it closes at
// once, and the reset can overtake the answer.
func linger(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	if r.Close && r.ContentLength != 0 && control.Flush() == nil && control.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

// hearOut is [linger] for a client that has done nothing wrong, and may read only once it has sent its whole body.
// It drops that for as long as it keeps coming, within bounds.
func hearOut(w http.ResponseWriter, r *http.Request, limitBytes int64) {
	control, until := http.NewResponseController(w), time.Now().Add(clientStallTimeout)
	buffer := make([]byte, 32<<10)
	for err := control.Flush(); err == nil && limitBytes > 0 && time.Now().Before(until); {
		if err = control.SetReadDeadline(time.Now().Add(lingerTime)); err == nil {
			var n int
			n, err = r.Body.Read(buffer)
			limitBytes -= int64(n)
		}
	}
}

func expectProgress(w http.ResponseWriter) {
	// A writer that has no deadlines has no connection to stall either.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(clientStallTimeout))
}
