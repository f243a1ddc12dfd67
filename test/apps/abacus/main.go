// Command abacus is a gRPC server on port 8080, which speaks only HTTP/2 without TLS. It never syncs.
//
// It implements gRPC's own TestService. A unary call appends its payload to a file, and returns the whole file.
package main

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

type abacus struct {
	pb.UnimplementedTestServiceServer
	beads *os.File
}

func main() {
	beads, err := os.OpenFile("/data/beads", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", ":8080")
	if err != nil {
		log.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterTestServiceServer(server, &abacus{beads: beads})
	log.Fatal(server.Serve(listener))
}

// UnaryCall also returns the field `note-bin` in its head and its trailers, and ends with any status that is asked for.
func (a *abacus) UnaryCall(ctx context.Context, request *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	note := metadata.MD{"note-bin": metadata.ValueFromIncomingContext(ctx, "note-bin")}
	if err := errors.Join(grpc.SetHeader(ctx, note), grpc.SetTrailer(ctx, note)); err != nil {
		return nil, err
	}
	if asked := request.GetResponseStatus(); asked != nil {
		return nil, status.Error(codes.Code(asked.Code), asked.Message)
	}
	if _, err := a.beads.Write(request.GetPayload().GetBody()); err != nil {
		return nil, err
	}
	all, err := os.ReadFile(a.beads.Name())
	return &pb.SimpleResponse{Payload: &pb.Payload{Body: all}}, err
}

// StreamingOutputCall sends a message of each size that is asked for.
func (*abacus) StreamingOutputCall(
	request *pb.StreamingOutputCallRequest, call pb.TestService_StreamingOutputCallServer,
) error {
	for _, asked := range request.ResponseParameters {
		payload := &pb.Payload{Body: make([]byte, asked.Size)}
		if err := call.Send(&pb.StreamingOutputCallResponse{Payload: payload}); err != nil {
			return err
		}
	}
	return nil
}

// StreamingInputCall adds up the sizes of its messages.
func (*abacus) StreamingInputCall(call pb.TestService_StreamingInputCallServer) error {
	for total := new(pb.StreamingInputCallResponse); ; {
		request, err := call.Recv()
		if errors.Is(err, io.EOF) {
			return call.SendAndClose(total)
		} else if err != nil {
			return err
		}
		total.AggregatedPayloadSize += int32(len(request.GetPayload().GetBody()))
	}
}

// FullDuplexCall echoes each message. It notes in the file that a client has given up.
func (a *abacus) FullDuplexCall(call pb.TestService_FullDuplexCallServer) error {
	for {
		request, err := call.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			_, err = a.beads.WriteString("!")
			return err
		}
		if err := call.Send(&pb.StreamingOutputCallResponse{Payload: request.Payload}); err != nil {
			return err
		}
	}
}
