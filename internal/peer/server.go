package peer

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/version"
)

// maxStreams bounds the streams on one connection; more wait their turn, whoever they are for.
const maxStreams = MaxStreams / bulkLanes

// MaxStreams is how many streams one node can have open to another. They are not shared fairly,
// so the callers' own bounds must add up to less.
const MaxStreams = 1 << 17

// maxHandshakes bounds the connections that have not yet shown a certificate, since any stranger can open those.
const maxHandshakes = 1 << 11

type handler func(from id.Node, stream grpc.ServerStream) error

// server is the accepting end of all connections.
type server struct {
	workers notify.Pool // run the calls of all connections

	owners sync.Map // by method, what [Mesh.ShareBy] was given

	listener  net.Listener
	grpc      *grpc.Server
	inbound   *inbound
	log       *slog.Logger
	starting  atomic.Bool
	onMessage atomic.Pointer[func(from id.Node, topic string, msg []byte)]
	onTrunk   atomic.Pointer[func(io.ReadWriteCloser)]

	mu           sync.RWMutex
	handlers     map[string]handler     // by gRPC path
	callHandlers map[string]callHandler // by method
	senders      map[id.Node]*sender
}

func newServer(
	listener net.Listener, creds *pki.Credentials, gate *version.Gate, heartbeats func(id.Node, net.Conn),
	log *slog.Logger,
) *server {
	s := &server{listener: listener, log: log, callHandlers: map[string]callHandler{}, senders: map[id.Node]*sender{}}
	secure := creds.ServerTLS(pki.Node)
	secure.NextProtos = []string{grpcProtocol, heartbeatProtocol, callsProtocol, messagesProtocol, trunkProtocol}
	s.inbound = &inbound{
		sender:               s.sender,
		TransportCredentials: credentials.NewTLS(secure),
		bare: map[string]func(id.Node, net.Conn){
			heartbeatProtocol: heartbeats,
			callsProtocol:     s.answerCalls,
			messagesProtocol:  s.answerMessages,
			trunkProtocol:     s.answerTrunk,
		},
		lasting: map[net.Conn]bool{},
		conns:   map[net.Conn]id.Node{},
		refuses: creds.Refuses,
		gate:    gate,
	}
	s.handlers = map[string]handler{}
	s.grpc = grpc.NewServer(
		grpc.Creds(s.inbound),
		grpc.ConnectionTimeout(busyTimeout),
		grpc.UnknownServiceHandler(s.dispatch),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.MaxRecvMsgSize(maxFrameBytes),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
	)
	return s
}

func (s *server) serve() {
	if err := s.grpc.Serve(s.listener); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
		s.log.Error("no longer accepting peers", "error", err)
	}
}

func (s *server) stop() {
	s.inbound.closeAll()
	s.grpc.Stop()
}

func (s *server) handle(path string, h handler) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.handlers[path] = h
}

func (s *server) sender(node id.Node) *sender {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.senders[node] == nil {
		s.senders[node] = &sender{}
	}
	return s.senders[node]
}

func (s *server) dispatch(_ any, stream grpc.ServerStream) (err error) {
	path, _ := grpc.MethodFromServerStream(stream)
	s.mu.RLock()
	h := s.handlers[path]
	s.mu.RUnlock()
	if h == nil {
		return status.Errorf(codeNoHandler, "nothing there handles %s", path)
	}
	p, ok := grpcpeer.FromContext(stream.Context())
	if !ok {
		return status.Error(codes.Unauthenticated, "the caller is unknown")
	}
	defer s.survivePanic(path, &err)
	return h(nodeOf(p.AuthInfo), stream)
}

// survivePanic, when deferred, keeps one tenant's bug from taking down the node
// and all the others.
func (s *server) survivePanic(method string, err *error) {
	if v := recover(); v != nil {
		s.log.Error("a peer handler panicked", "method", method, "panic", v, "stack", string(debug.Stack()))
		*err = fmt.Errorf("the handler of %s panicked", method)
	}
}

func nodeOf(auth credentials.AuthInfo) id.Node {
	info, _ := auth.(credentials.TLSInfo)
	return id.Node(pki.Remote(info.State).Name)
}

// inbound does the server's TLS handshakes and answers the protocols that are not gRPC. It keeps each
// accepted socket, so that it can be closed without waiting for the other end.
type inbound struct {
	credentials.TransportCredentials
	bare      map[string]func(from id.Node, conn net.Conn)
	refuses   func(name string) error
	gate      *version.Gate
	strangers fair.Crowd
	sender    func(id.Node) *sender

	mu    sync.Mutex
	conns map[net.Conn]id.Node // the name is empty during the handshake
	// lasting has those for heartbeats and messages.
	lasting map[net.Conn]bool
	closed  bool
	// only, if set, is the one node whose connections are accepted.
	only id.Node
}

func (in *inbound) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	in.strangers.ShedOver(maxHandshakes - 1)
	address, _, _ := net.SplitHostPort(raw.RemoteAddr().String()) // all that are malformed count as one
	stranger := in.strangers.Join(address, func() { _ = raw.Close() })
	defer stranger.Leave()
	if err := versionsAt(in.gate).greet(raw); err != nil {
		return nil, nil, err
	}
	in.track(raw, "")
	conn, auth, err := in.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		in.forget(raw)
		return nil, nil, err
	}
	stranger.Leave()
	info, _ := auth.(credentials.TLSInfo)
	if info.State.NegotiatedProtocol == heartbeatProtocol && in.hasWithdrawn() {
		tellOfWithdrawal(conn)
		_ = raw.Close()
	}
	in.noteProtocol(raw, info.State.NegotiatedProtocol)
	in.track(raw, nodeOf(auth))
	controlCongestion(raw, info.State.NegotiatedProtocol, &in.sender(nodeOf(auth)).path)
	if answer := in.bare[info.State.NegotiatedProtocol]; answer != nil {
		answer(nodeOf(auth), conn)
		in.forget(raw)
		_ = raw.Close()
		return nil, nil, credentials.ErrConnDispatched
	}
	return &watchedConn{Conn: conn, onClose: func() { in.forget(raw) }}, auth, nil
}

func (in *inbound) track(conn net.Conn, from id.Node) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.conns[conn] = from
	// A revocation may have come since the handshake looked.
	if in.closed || in.excludes(from) || in.refuses(string(from)) != nil {
		_ = conn.Close()
	}
}

func (in *inbound) forget(conn net.Conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	delete(in.conns, conn)
	delete(in.lasting, conn)
}

func (in *inbound) noteProtocol(conn net.Conn, protocol string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if protocol == heartbeatProtocol || protocol == messagesProtocol {
		in.lasting[conn] = true
	}
}

// closeCallsFrom spares a node's connections for heartbeats and messages.
func (in *inbound) closeCallsFrom(node id.Node) {
	for _, conn := range in.from(node) {
		in.mu.Lock()
		lasts := in.lasting[conn]
		in.mu.Unlock()
		if !lasts {
			_ = conn.Close()
		}
	}
}

// from returns the connections that a node has made.
func (in *inbound) from(node id.Node) (conns []net.Conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for conn, from := range in.conns {
		if from == node {
			conns = append(conns, conn)
		}
	}
	return conns
}

func (in *inbound) closeFrom(node id.Node) {
	for _, conn := range in.from(node) {
		_ = conn.Close()
	}
}

// acceptOnly closes and refuses the connections of all other nodes. An empty name lifts that.
func (in *inbound) acceptOnly(node id.Node) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.only = node
	for conn, from := range in.conns {
		if in.excludes(from) {
			_ = conn.Close()
		}
	}
}

// excludes lets a handshake finish, since only that tells who is calling. The caller holds mu.
func (in *inbound) excludes(from id.Node) bool { return in.only != "" && from != "" && from != in.only }

func (in *inbound) closeAll() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	for conn := range in.conns {
		_ = conn.Close()
	}
}
