package exchange

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/wire"
)

// parkFor is how long a large answer waits for its gateway to collect it.
const parkFor = 15 * time.Second

// Register lets other nodes reach server by [Forward].
func Register(mesh *peer.Mesh, spool *Spool, server Server) *Deliveries {
	e := &endpoint{mesh: mesh, server: server, spool: spool, parked: map[uint64]parkedAnswer{}}
	for _, method := range []string{serveMethod, recallMethod} {
		mesh.Handle(method, func(ctx context.Context, from id.Node, data []byte) ([]byte, error) {
			return e.serveCall(ctx, sender{node: from}, data, method == recallMethod)
		})
		mesh.ShareBy(method, func(data []byte) string { return decodeRequest(wire.NewReader(data)).Service.Name })
	}
	mesh.HandleStream(serveMethod, e.serveUpload)
	mesh.HandleStream(aheadMethod, e.serveAhead)
	mesh.HandleStream(collectMethod, e.serveCollect)
	mesh.HandleStream(attachMethod, e.serveAttach)
	return &e.deliveries
}

// endpoint is the member's end of [Forward].
type endpoint struct {
	mesh   *peer.Mesh
	server Server
	spool  *Spool

	deliveries Deliveries

	mu     sync.Mutex
	parked map[uint64]parkedAnswer // bounded by the spool that holds the bodies, and by the limits on streams
}

// ticket stands in a reply for a body that is too large to go with it, or for a stream.
type ticket struct {
	number uint64 // zero if there is none
	size   int64
	stream bool
}

type parkedAnswer struct {
	answer *Answer
	expiry *time.Timer
	// delivered ends the answer's count among the [Deliveries]. It is nil for a subscription, which has no end to wait for.
	delivered func()
}

func (p parkedAnswer) close() {
	p.answer.Close()
	if p.delivered != nil {
		p.delivered()
	}
}

// awaitReceipt returns when the gateway has closed its end, whose context is ctx. What was written may be queued here until then.
func (p parkedAnswer) awaitReceipt(ctx context.Context) {
	if p.delivered != nil {
		<-ctx.Done()
	}
}

// serve relays a request at most one step. What became of it beyond is what became of
// the attempt, so a refusal there is still a refusal, and nothing else is.
func (e *endpoint) serve(ctx context.Context, req *Request) (*Answer, error) {
	to := req.RelayTo
	if to == "" {
		return e.server.Serve(ctx, req)
	}
	req.RelayTo = ""
	if req.Write {
		defer e.deliveries.begin(req)()
	}
	return Forward(ctx, e.mesh, e.spool, to, req)
}

func (e *endpoint) serveCall(ctx context.Context, from sender, data []byte, recall bool) ([]byte, error) {
	r := wire.NewReader(data)
	req := decodeRequest(r)
	req.Body, req.Recall = NewBody(r.Bytes()), recall
	from.code(wire.Codec{R: r})
	if err := r.Finish(); err != nil {
		return nil, err
	}
	answer, err := e.serve(ctx, req)
	if held, _, err := unwrap(answer, err); err == nil && held.Body.Len() > TinyBytes && held.Body.fitsCall() {
		// The reply may wait for a congested link, so its body keeps its room in the spool until the call ends.
		context.AfterFunc(ctx, held.Body.Retain().Close)
	}
	return e.reply(ctx, from, req, answer, err), nil
}

func (e *endpoint) serveUpload(ctx context.Context, node id.Node, stream io.ReadWriter) error {
	from := sender{node: node}
	moving, stopReports := reportProgress(ctx, stream)
	defer stopReports()
	req, err := readUpload(e.spool, progressReader{stream, notify.Progress(moving)}, &from)
	var answer *Answer
	switch {
	case errors.Is(err, ErrSpoolFull):
		err = &Refused{Code: Overloaded, Reason: err.Error()}
	case err != nil:
		return err
	default:
		defer req.Body.Close()
		answer, err = e.serve(moving, req)
	}
	stopReports()
	_, err = stream.Write(e.reply(ctx, from, req, answer, err))
	return err
}

func readUpload(spool *Spool, stream io.Reader, from *sender) (*Request, error) {
	var lengths struct{ Head, Body int64 }
	if err := binary.Read(stream, binary.LittleEndian, &lengths); err != nil {
		return nil, err
	}
	head, err := io.ReadAll(io.LimitReader(stream, min(lengths.Head, peer.MaxMessageBytes)))
	if err != nil {
		return nil, err
	}
	req, err := decodeHead(head, from)
	if err != nil {
		return nil, err
	}
	req.Body, err = readExactly(spool.For(req.Service.Name), stream, lengths.Body)
	return req, err
}

// reply encodes the outcome of an attempt, and takes over the answer's body.
func (e *endpoint) reply(ctx context.Context, to sender, req *Request, answer *Answer, err error) []byte {
	answer, claim, err := unwrap(answer, err)
	var small []byte
	if err == nil && answer.Body.fitsCall() {
		small, err = answer.Body.Bytes()
		answer.Body.Close()
	}
	w := make(wire.Writer, 0, headRoomBytes+len(small))
	if err != nil {
		encodeError(&w, err)
		return w
	}
	switch {
	case claim != nil:
		w.Byte(kindUnconfirmed)
		claim.Code(wire.Codec{W: &w})
	case answer.Stream != nil:
		w.Byte(kindStream)
	default:
		w.Byte(kindAnswer)
	}
	answer.code(wire.Codec{W: &w})
	if !answer.Body.fitsCall() || answer.Stream != nil {
		w.Uint(e.sendApart(ctx, to, req, answer))
		w.Int(answer.Body.Len())
	} else {
		w.Uint(0)
		w.Bytes(small)
	}
	if answer.Pressure > 0 {
		answer.codeTagged(wire.Codec{W: &w})
	}
	return w
}

// sendApart takes over an answer's body or stream, and returns the number of its ticket.
func (e *endpoint) sendApart(ctx context.Context, to sender, req *Request, answer *Answer) (number uint64) {
	p := parkedAnswer{answer: &Answer{Body: answer.Body, Stream: answer.Stream}}
	if !answer.IsSubscription(req.Method) {
		p.delivered = e.deliveries.begin(req)
	}
	if e.offer(ctx, to, p) {
		return to.invitation
	}
	return e.park(p)
}

func (e *endpoint) park(p parkedAnswer) (number uint64) {
	// Random, so that a ticket from before a restart gets nobody else's body.
	number = rand.Uint64() | 1
	e.mu.Lock()
	defer e.mu.Unlock()
	p.expiry = time.AfterFunc(parkFor, func() { e.unpark(number).close() })
	e.parked[number] = p
	return number
}

// unpark returns the zero value if the answer is no longer there.
func (e *endpoint) unpark(number uint64) parkedAnswer {
	e.mu.Lock()
	defer e.mu.Unlock()
	p, ok := e.parked[number]
	if ok {
		p.expiry.Stop()
		delete(e.parked, number)
	}
	return p
}

// redeem reads a ticket's number, and returns what was parked under it.
func (e *endpoint) redeem(stream io.Reader) (parkedAnswer, error) {
	number, err := peer.ReadNumber(stream)
	if err != nil {
		return parkedAnswer{}, err
	}
	if p := e.unpark(number); p.answer != nil {
		return p, nil
	}
	return parkedAnswer{}, errors.New("the answer is no longer kept")
}

func (e *endpoint) serveCollect(ctx context.Context, _ id.Node, stream io.ReadWriter) error {
	p, err := e.redeem(stream)
	if err != nil {
		return err
	}
	defer p.close()
	return p.sendBody(ctx, stream)
}

// sendBody returns when the stream has failed, or the gateway has closed its end, whose context is ctx.
func (p parkedAnswer) sendBody(ctx context.Context, stream io.Writer) error {
	if _, err := io.Copy(stream, p.answer.Body.NewReader()); err != nil {
		return err
	}
	p.answer.Close()
	p.awaitReceipt(ctx)
	return nil
}
