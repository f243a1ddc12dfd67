package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/driftwell/driftwell/internal/socket"
)

const (
	grpcProtocol = "h2"
	// handshakeTimeout bounds one attempt at TCP and TLS.
	handshakeTimeout = 5 * time.Second
	// maxStagger is the longest wait for a handshake before another is begun beside it.
	maxStagger = time.Second
	// maxFrameBytes is the largest frame: a full batch of messages that
	// ends with one of the largest size.
	maxFrameBytes = MaxMessageBytes + 2*batchBytes
)

// dialer makes connections to one node.
type dialer struct {
	addr    string
	source  net.Addr // or nil
	tls     *tls.Config
	traffic traffic
}

// handshake is the result of one attempt to connect.
type handshake struct {
	conn *tls.Conn
	took time.Duration
	err  error
}

// dial returns a connection that speaks the given protocol.
//
// An attempt begun during a partition hangs, and TCP's own retries come seconds
// apart. So another starts each stagger, and the first to finish, well or badly,
// decides. But a peer that has accepted a connection may only be busy, and more
// handshakes would make it busier, so from then on the attempts spread out.
func (d *dialer) dial(ctx context.Context, protocol string, stagger time.Duration) handshake {
	race, decided := context.WithCancel(ctx)
	defer decided()
	results := make(chan handshake)
	ticker := time.NewTicker(stagger)
	defer ticker.Stop()
	var accepted atomic.Bool
	for {
		if accepted.Load() && stagger < maxStagger {
			stagger = min(2*stagger, maxStagger)
			ticker.Reset(stagger)
		}
		go func() {
			h := d.attempt(race, protocol, &accepted)
			select {
			case results <- h:
			case <-race.Done():
				if h.err == nil {
					_ = h.conn.NetConn().Close()
				}
			}
		}()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return handshake{err: context.Cause(ctx)}
		case h := <-results:
			return h
		}
	}
}

func (d *dialer) attempt(ctx context.Context, protocol string, accepted *atomic.Bool) handshake {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	start := time.Now()
	tcp := net.Dialer{LocalAddr: d.source, Control: tuneSocket, KeepAliveConfig: keepAlive}
	raw, err := tcp.DialContext(ctx, "tcp", d.addr)
	if err != nil {
		return handshake{err: err}
	}
	accepted.Store(true)
	cfg := d.tls.Clone()
	cfg.NextProtos = []string{protocol}
	conn := tls.Client(countedConn{socket.New(raw.(*net.TCPConn)), &d.traffic}, cfg)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return handshake{err: fmt.Errorf("TLS with %s: %w", d.addr, err)}
	}
	return handshake{conn: conn, took: time.Since(start)}
}

// link is gRPC over exactly one connection. gRPC cannot reconnect it, and so has
// nowhere to resend a call.
type link struct {
	client *grpc.ClientConn
	// ctx ends when the connection does, and close ends both.
	ctx   context.Context
	close context.CancelFunc
}

// newLink takes over secured, for no longer than ctx lasts.
func newLink(ctx context.Context, secured *tls.Conn) (*link, error) {
	ctx, cancel := context.WithCancel(ctx)
	conn := &watchedConn{Conn: secured, onClose: cancel}
	var taken atomic.Bool
	client, err := grpc.NewClient("passthrough:///peer",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if taken.Swap(true) {
				cancel()
				return nil, errors.New("the connection has ended")
			}
			return conn, nil
		}),
		// conn already is TLS, with the peer's identity checked.
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		// Fixed windows also switch off the pings by which gRPC would size them.
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(maxFrameBytes)),
	)
	if err != nil {
		cancel()
		_ = secured.NetConn().Close()
		return nil, err
	}
	client.Connect()
	context.AfterFunc(ctx, func() {
		// The socket goes first: a polite goodbye would wait for a dead peer.
		_ = secured.NetConn().Close()
		_ = client.Close()
	})
	return &link{client: client, ctx: ctx, close: cancel}, nil
}

var bothWays = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

func (l *link) open(ctx context.Context, path string) (grpc.ClientStream, error) {
	return l.client.NewStream(ctx, bothWays, path)
}

// rawCodec passes byte slices through gRPC as they are.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	data, ok := v.([]byte)
	if !ok {
		return nil, fmt.Errorf("cannot send a %T", v)
	}
	return mem.BufferSlice{mem.SliceBuffer(data)}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	out, ok := v.(*[]byte)
	if !ok {
		return fmt.Errorf("cannot receive into a %T", v)
	}
	*out = data.Materialize()
	return nil
}

// frames is what gRPC's client and server streams have in common.
type frames interface {
	SendMsg(any) error
	RecvMsg(any) error
}

func receive(f frames) (frame []byte, err error) {
	err = f.RecvMsg(&frame)
	return frame, err
}
