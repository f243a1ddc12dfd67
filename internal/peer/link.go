package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

const (
	grpcProtocol = "h2"
	// maxFrameBytes is the largest frame: a full batch of messages that
	// ends with one of the largest size.
	maxFrameBytes = MaxMessageBytes + 2*batchBytes
)

// link is gRPC over exactly one connection. gRPC cannot reconnect it, and so has
// nowhere to resend a call.
type link struct {
	client *grpc.ClientConn
	// ctx ends when the connection does.
	ctx context.Context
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
	return &link{client: client, ctx: ctx}, nil
}

var bothWays = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

func (l *link) open(ctx context.Context, path string) (grpc.ClientStream, error) {
	return l.client.NewStream(ctx, bothWays, path)
}

// rawCodec passes bytes through gRPC as they are, in buffers from its pool.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	data, ok := v.([]byte)
	if !ok {
		return nil, fmt.Errorf("cannot send a %T", v)
	}
	// gRPC holds on to a frame after SendMsg has returned.
	return mem.BufferSlice{mem.Copy(data, mem.DefaultBufferPool())}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	out, ok := v.(*mem.BufferSlice)
	if !ok {
		return fmt.Errorf("cannot receive into a %T", v)
	}
	data.Ref()
	*out = append(*out, data...)
	return nil
}

// frames is what gRPC's client and server streams have in common.
type frames interface {
	SendMsg(any) error
	RecvMsg(any) error
}
