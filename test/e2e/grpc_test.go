package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func TestGRPCThroughTheGateway(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "newyork", "tokyo"))
	address, roots := c.ServeHTTPS("tokyo-1", "abacus", "notes", "nobody")
	dial := func(host string) abacusClient {
		trust := testkit.Must(credentials.NewClientTLSFromFile(roots, host))
		conn := testkit.Must(grpc.NewClient(address, grpc.WithTransportCredentials(trust), grpc.WithNoProxy()))
		t.Cleanup(func() { _ = conn.Close() })
		return abacusClient{pb.NewTestServiceClient(conn), t.Context()}
	}
	image := images.App{Name: "abacus", Package: "./test/apps/abacus"}
	web := rig.Spec{"name": "abacus", "image": image, "port": 8080, "state": "/data", "placement": "manual"}
	service := c.DeployMany("london", web, web.With(rig.Spec{"name": "notes", "image": jotterImage}))[0]

	// On a starved machine a failover may interrupt any call, so each step may be tried again.
	client := dial("abacus")
	c.Eventually("heads, trailers and statuses", client.tryMetadata)
	c.Eventually("a stream from the server", client.tryDownload)
	c.Eventually("a stream from the client", client.tryUpload)
	c.Eventually("a stream both ways", client.tryConversation)
	c.Eventually("the app to hear of the cancelled call", func() error { return client.add("", "!") })
	c.Eventually("the gateway's own errors", func() error {
		keyed := abacusClient{client.TestServiceClient, metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", "1")}
		return errors.Join(
			wantStatus(keyed.add("keyed", ""), codes.InvalidArgument, "Idempotency-Key"),
			wantStatus(dial("nobody").add("", ""), codes.Unimplemented, "No service"),
			wantStatus(dial("notes").add("", ""), codes.Unavailable, "does not speak HTTP/2"))
	})

	c.Deploy(jotterSpec("caller").With(rig.Spec{"uses": []string{"abacus"}}))
	neighbour := dialFromJotter(t, c.Proxy("caller", "lines"), "abacus.internal:8080")
	c.Eventually("heads and trailers for another service", neighbour.tryMetadata)
	c.Eventually("a stream both ways for another service", neighbour.tryConversation)

	// A primary that can commit nothing must show nothing, even through its own node's gateway.
	service.AwaitRedundant()
	c.Run("move", "abacus", "--primary", "tokyo")
	c.Eventually("a call after the move", func() error { return client.add("kept", "kept") })
	c.Must(c.Isolate(t.Context(), "tokyo-1", false))
	c.Must(wantStatus(client.add("lost", ""), codes.Unavailable, ""))
	c.Must(c.Heal(t.Context()))
	c.Eventually("a call after the failover", func() error { return client.add("", "kept") })
}

// dialFromJotter has the jotter at an address make the client's connections.
func dialFromJotter(t *testing.T, jotter, target string) abacusClient {
	join := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", jotter)
		if err == nil {
			_, _ = fmt.Fprintln(conn, "join", target) // If it fails, so does the next write.
		}
		return conn, err
	})
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn := testkit.Must(grpc.NewClient("passthrough:///"+target, plain, join))
	t.Cleanup(func() { _ = conn.Close() })
	return abacusClient{pb.NewTestServiceClient(conn), t.Context()}
}

func wantStatus(err error, code codes.Code, words string) error {
	if got := status.Convert(err); got.Code() != code || !strings.Contains(got.Message(), words) {
		return fmt.Errorf("got the status %v, want %v with %q", got, code, words)
	}
	return nil
}

type abacusClient struct {
	pb.TestServiceClient
	ctx context.Context
}

func (a abacusClient) add(text, want string) error {
	reply, err := a.UnaryCall(a.ctx, &pb.SimpleRequest{Payload: &pb.Payload{Body: []byte(text)}})
	if all := string(reply.GetPayload().GetBody()); err == nil && !strings.Contains(all, want) {
		err = fmt.Errorf("the app has %q, without %q", all, want)
	}
	return err
}

func (a abacusClient) tryMetadata() error {
	var head, trailers metadata.MD
	note := []string{"\x00\xff"}
	asked := &pb.SimpleRequest{ResponseStatus: &pb.EchoStatus{Code: int32(codes.Aborted), Message: "100% naïve"}}
	ctx := metadata.NewOutgoingContext(a.ctx, metadata.MD{"note-bin": note})
	_, err := a.UnaryCall(ctx, asked, grpc.Header(&head), grpc.Trailer(&trailers))
	if err := wantStatus(err, codes.Aborted, "100% naïve"); err != nil {
		return err
	}
	hasNotes := slices.Equal(head["note-bin"], note) && slices.Equal(trailers["note-bin"], note)
	if !hasNotes || head["driftwell-session"] == nil {
		return fmt.Errorf("the head is %q, and the trailers are %q", head, trailers)
	}
	_, err = a.UnimplementedCall(a.ctx, &pb.Empty{}) // whose head is its trailers
	return wantStatus(err, codes.Unimplemented, "UnimplementedCall")
}

const abacusMessages, abacusMessageBytes = 4, 300 << 10 // each is larger than any window

func (a abacusClient) tryDownload() error {
	sizes := slices.Repeat([]*pb.ResponseParameters{{Size: abacusMessageBytes}}, abacusMessages)
	call, err := a.StreamingOutputCall(a.ctx, &pb.StreamingOutputCallRequest{ResponseParameters: sizes})
	total := 0
	for err == nil {
		var reply *pb.StreamingOutputCallResponse
		reply, err = call.Recv()
		total += len(reply.GetPayload().GetBody())
	}
	if !errors.Is(err, io.EOF) || total != abacusMessages*abacusMessageBytes {
		return fmt.Errorf("after %d bytes: %w", total, err)
	}
	return nil
}

func (a abacusClient) tryUpload() error {
	call, err := a.StreamingInputCall(a.ctx)
	for i := 0; i < abacusMessages && err == nil; i++ {
		err = call.Send(&pb.StreamingInputCallRequest{Payload: &pb.Payload{Body: make([]byte, abacusMessageBytes)}})
	}
	if err != nil {
		return err
	}
	reply, err := call.CloseAndRecv()
	if total := reply.GetAggregatedPayloadSize(); err == nil && total != abacusMessages*abacusMessageBytes {
		err = fmt.Errorf("the app got %d bytes", total)
	}
	return err
}

// tryConversation sends each message only once it has the echo of the last, and in the end cancels the call.
func (a abacusClient) tryConversation() error {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	call, err := a.FullDuplexCall(ctx)
	for i := 0; i < abacusMessages && err == nil; i++ {
		sent := []byte{byte(i)}
		sendErr := call.Send(&pb.StreamingOutputCallRequest{Payload: &pb.Payload{Body: sent}})
		reply, receiveErr := call.Recv()
		if err = errors.Join(sendErr, receiveErr); err == nil && !slices.Equal(reply.GetPayload().GetBody(), sent) {
			err = fmt.Errorf("the echo of %v is %v", sent, reply)
		}
	}
	return err
}
