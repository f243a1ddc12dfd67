package gateway

// A gRPC call may stream in both directions, so it cannot be buffered and tried again as other requests are. The
// gateway speaks HTTP/2 to the app itself, through a tunnel to the primary, which holds every byte of the app's (I2).
// Each client has tunnels of its own, which count against it there. Only what no app has taken is tried again.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
)

const (
	grpcType                            = "application/grpc"
	headerGRPCStatus, headerGRPCMessage = "Grpc-Status", "Grpc-Message"
	// idleTunnelTime is how long a tunnel is kept for its client's next call.
	idleTunnelTime = 30 * time.Second
)

// isGRPC is false for gRPC-Web, which is ordinary HTTP.
func isGRPC(r *http.Request) bool {
	if r.ProtoMajor != 2 || r.Method != http.MethodPost {
		return false
	}
	rest, found := strings.CutPrefix(r.Header.Get("Content-Type"), grpcType)
	return found && (rest == "" || rest[0] == '+' || rest[0] == ';')
}

// opener makes the tunnel for a call that finds none. It is a value of the call's context, under openerKey.
type (
	opener    func(context.Context) (stream.Conn, error)
	openerKey struct{}
)

// unopenedError says that a call has reached no app.
type unopenedError struct{ error }

func newCallTransport() *http.Transport {
	transport := &http.Transport{
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: stream.WindowBytes},
		DisableCompression: true, IdleConnTimeout: idleTunnelTime, MaxResponseHeaderBytes: exchange.MaxHeadBytes,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := ctx.Value(openerKey{}).(opener)(ctx)
			if err != nil {
				return nil, unopenedError{err}
			}
			return tunnelConn{conn}, nil
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

// tunnelConn passes for a socket. HTTP/2's client asks it for no address or deadline.
type tunnelConn struct{ stream.Conn }

func (tunnelConn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (tunnelConn) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (tunnelConn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (tunnelConn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (tunnelConn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// serveCall relays a gRPC call until it ends, or returns the problem to give instead.
func (g *Gateway) serveCall(v *clientRequest) *problem {
	req, p := v.newCall()
	if p != nil {
		return p
	}
	calls := &connectionOf(v.r).calls
	if calls.isFull() {
		calls.relieve(v.w.Header())
		return refusal(exchange.Overloaded, "The call did not reach the app, since its connection has too many.")
	}
	upload := calls.begin(v.r.Body)
	defer upload.end()
	ctx, cancel := context.WithCancel(context.WithValue(v.r.Context(), openerKey{}, v.opener(req)))
	defer cancel()
	defer context.AfterFunc(g.streamsOf(v.r), func() { time.AfterFunc(closeGrace, cancel) })()
	defer v.afterLeavingSite(cancel)()
	_ = http.NewResponseController(v.w).SetReadDeadline(time.Time{}) // A client may be silent for as long as it likes.

	admitted, p := v.admit(req)
	if p != nil {
		return p
	}
	response, err := g.sendCall(v.callToApp(req, upload).WithContext(ctx))
	admitted.leave()
	if unopened, ok := errors.AsType[unopenedError](err); ok {
		return refusal(codeUnavailable, fmt.Sprintf("The call did not reach the app: %v.", unopened))
	} else if err != nil {
		return interruptedCall(err)
	}
	defer func() { _ = response.Body.Close() }() // which tells the app, if the call has not ended
	v.relayCall(response)
	return nil
}

func (v *clientRequest) newCall() (*exchange.Request, *problem) {
	if p := v.begin(); p != nil {
		return nil, p
	}
	if v.r.Header[headerKey] != nil {
		return nil, newProblem(http.StatusBadRequest, codeBadRequest, "Driftwell cannot recognise the retry of a gRPC "+
			"call, so a call may have no Idempotency-Key. If the app does that itself, give the field another name.")
	}
	return newRequest(v.svc.ID, v.r, v.cfg, true)
}

func (v *clientRequest) opener(req *exchange.Request) opener {
	cfg, find, host, uri, client := v.cfg, v.svc.findAgain, req.Host, req.URI, req.Client()
	public := v.svc.forPublic
	return func(ctx context.Context) (stream.Conn, error) {
		return cfg.Dial(ctx, client, func() (tunnel.Target, error) {
			svc, err := cfg.lookUp(host, find)
			if err != nil {
				return tunnel.Target{}, err
			} else if svc.ID != req.Service {
				return tunnel.Target{}, ErrUnknownService
			}
			return tunnel.Target{
				Service: svc.ID, Tenant: svc.Tenant, Members: svc.Members, Primary: svc.Primary, Public: public,
				Port: spec.Port{Name: tunnel.CallsPort, Port: svc.Spec.PortFor(host, uri)},
			}, nil
		})
	}
}

// callToApp has a body that cannot be rewound, so the transport never sends again what the app may have taken.
func (v *clientRequest) callToApp(req *exchange.Request, body io.ReadCloser) *http.Request {
	// The transport shares tunnels by the URL's host, and sends only the request's.
	port := v.svc.Spec.PortFor(req.Host, req.URI)
	sharedBy := sha256.Sum224(fmt.Appendln(nil, req.Service, port, req.Client(), v.svc.forPublic))
	target := *v.r.URL
	target.Scheme, target.Host = "http", fmt.Sprintf("%x", sharedBy)
	header := http.Header{"Te": {"trailers"}, "User-Agent": nil}
	for name, values := range req.Header {
		if !isReserved(name) {
			header[name] = values
		}
	}
	return &http.Request{
		Method: req.Method, URL: &target, Host: req.Host, Header: header, Body: body, ContentLength: -1,
	}
}

func interruptedCall(err error) *problem {
	return newProblem(http.StatusGatewayTimeout, codeOutcomeUnknown,
		fmt.Sprintf("The call was interrupted, and may have taken effect: %v.", err))
}

func (v *clientRequest) relayCall(response *http.Response) {
	answer := &exchange.Answer{Status: response.StatusCode, Header: response.Header}
	h, control := v.w.Header(), http.NewResponseController(v.w)
	copyAppHeader(h, response.Header)
	v.confineCookies(h)
	dismiss(h, v.r, v.draining)
	connectionOf(v.r).calls.relieve(h)
	v.session.markStream()
	v.writeSession()
	v.w.WriteHeader(answer.Status)
	defer func() { _ = control.SetWriteDeadline(time.Now().Add(clientStallTimeout)) }()
	if h[headerGRPCStatus] != nil { // The call has ended, which must be said in the same frame as the head.
		return
	}

	defer fair.PlaceOf(v.r.Context()).BeginStreaming()()
	client := v.newStreamClient(answer)
	defer client.release()
	client.to, client.flush, client.pace.setDeadline = v.w, control.Flush, control.SetWriteDeadline
	err := client.send(nil)
	if hasMessages := strings.HasPrefix(h.Get("Content-Type"), grpcType); err == nil && hasMessages {
		err = copyMessages(client, response.Body)
	} else if err == nil {
		err = stream.Copy(client, response.Body)
	}
	trailers := http.Header{}
	if err != nil {
		interruptedCall(err).setCallStatus(trailers)
	} else {
		copyAppHeader(trailers, response.Trailer)
	}
	setTrailers(v.w, trailers)
}

var callCodes = map[int]codes.Code{
	http.StatusBadRequest: codes.InvalidArgument, http.StatusRequestHeaderFieldsTooLarge: codes.ResourceExhausted,
	http.StatusNotFound: codes.Unimplemented, http.StatusNotImplemented: codes.Unimplemented,
}

// setCallStatus tells the problem as gRPC's clients expect it.
func (p *problem) setCallStatus(h http.Header) {
	h.Set(headerError, string(p.Code))
	h.Set(headerGRPCStatus, strconv.Itoa(int(cmp.Or(callCodes[p.Status], codes.Unavailable))))
	h.Set(headerGRPCMessage, url.PathEscape(p.Detail))
}
