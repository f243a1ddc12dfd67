package exchange

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/wire"
)

// A request with a small body is one call. One with a large body is a stream:
// the lengths of its head and its body, and then both. A reply is the same either
// way, and holds the answer's body if that is small, or else a ticket for the stream
// that carries it. So bulk never delays other requests. The member opens that stream if it
// can, and otherwise the gateway does. An answer that is itself a stream has a ticket too.
const (
	serveMethod   = "exchange.serve"
	recallMethod  = "exchange.recall" // a method of its own, so that a node which knows no recalls cannot run one
	collectMethod = "exchange.collect"
	attachMethod  = "exchange.attach"
	headRoomBytes = 512 // enough for most heads
)

// Forward makes one attempt at another node, whose [Server] was set with
// [Register]. Its error is a [*Refused], a [*Final], an [*Unknown] or an [*Unconfirmed].
func Forward(ctx context.Context, mesh *peer.Mesh, spool *Spool, to id.Node, req *Request) (*Answer, error) {
	send := call
	if !req.Body.fitsCall() {
		send = upload
	}
	invitation := mesh.Invite(to)
	defer invitation.Withdraw()
	reply, err := send(ctx, mesh, to, req, sender{invitation: invitation.Number})
	if errors.Is(err, peer.ErrNotSent) {
		return nil, &Refused{Code: Unreachable, Reason: err.Error()}
	} else if err != nil {
		return nil, &Unknown{Reason: err.Error()}
	}

	answer, parked, err := decodeReply(reply)
	answer, claim, err := unwrap(answer, err)
	if err != nil || parked.number == 0 {
		return wrap(answer, claim, err)
	}
	// The request has run, so from here on nothing is a refusal.
	rest := collection{mesh: mesh, spool: spool.For(req.Service.Name), from: to, invitation: invitation}
	if err := rest.complete(ctx, answer, parked); err != nil {
		return nil, &Unknown{Reason: "collect the answer's body: " + err.Error()}
	}
	return wrap(answer, claim, nil)
}

func call(ctx context.Context, mesh *peer.Mesh, to id.Node, req *Request, self sender) ([]byte, error) {
	body, err := req.Body.Bytes()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", peer.ErrNotSent, err)
	}
	w := make(wire.Writer, 0, headRoomBytes+len(body))
	req.code(wire.Codec{W: &w})
	w.Bytes(body)
	self.code(wire.Codec{W: &w})
	if req.Recall {
		return mesh.Call(ctx, to, recallMethod, w)
	}
	return mesh.Call(ctx, to, serveMethod, w)
}

func upload(ctx context.Context, mesh *peer.Mesh, to id.Node, req *Request, self sender) ([]byte, error) {
	head := encodeHead(req, self)
	if ahead := req.Body.takeAhead(to); ahead != nil {
		if reply, taken, err := ahead.finish(ctx, head); taken {
			return reply, err
		}
	}
	stream, err := mesh.Stream(ctx, to, serveMethod)
	if err != nil {
		return nil, err
	}
	defer func() { _ = stream.Close() }()

	var w wire.Writer
	w.Fixed64(uint64(len(head)))
	w.Fixed64(uint64(req.Body.Len()))
	w.Raw(head)
	if _, err = stream.Write(w); err == nil {
		_, err = io.Copy(stream, req.Body.NewReader())
	}
	return readReply(ctx, stream, err)
}

// encodeHead encodes all of a request but a body that travels apart.
func encodeHead(req *Request, self sender) (head wire.Writer) {
	req.code(wire.Codec{W: &head})
	self.code(wire.Codec{W: &head})
	return head
}

func decodeHead(head []byte, from *sender) (*Request, error) {
	r := wire.NewReader(head)
	req := decodeRequest(r)
	from.code(wire.Codec{R: r})
	return req, r.Finish()
}

func readReply(ctx context.Context, stream *peer.Stream, sendErr error) ([]byte, error) {
	// A member that refuses early closes the stream, and its reply says why.
	if sendErr != nil && !errors.Is(sendErr, io.ErrClosedPipe) {
		return nil, sendErr
	}
	reply, err := skipProgress(ctx, stream)
	if err == io.EOF { //nolint:errorlint // Only a clean end means that there is no reply.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reply, peer.MaxMessageBytes))
}

func decodeReply(reply []byte) (*Answer, ticket, error) {
	r := wire.NewReader(reply)
	kind := r.Byte()
	var claim *endorse.Claim
	if kind == kindUnconfirmed {
		claim = new(endorse.Claim)
		claim.Code(wire.Codec{R: r})
	}
	answer, err := decodeOutcome(kind, r)
	parked := ticket{stream: kind == kindStream}
	if answer != nil {
		parked.number = r.Uint()
		if parked.number == 0 {
			answer.Body = NewBody(r.Bytes())
		} else {
			parked.size = r.Int()
		}
		answer.codeTagged(wire.Codec{R: r})
	}
	if r.Finish() != nil {
		return nil, ticket{}, &Unknown{Reason: "the member's reply is malformed"}
	}
	answer, err = wrap(answer, claim, err)
	return answer, parked, err
}

func readExactly(spool *Spool, r io.Reader, size int64) (*Body, error) {
	body, err := spool.Read(io.LimitReader(r, size), size)
	if err == nil && body.Len() != size {
		body.Close()
		return nil, io.ErrUnexpectedEOF
	}
	return body, err
}
