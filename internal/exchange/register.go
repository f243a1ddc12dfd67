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
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/wire"
)

// parkFor is how long a large answer waits for its gateway to collect it.
const parkFor = 15 * time.Second

// Register lets other nodes reach server by [Forward].
func Register(mesh *peer.Mesh, spool *Spool, server Server) {
	e := &endpoint{mesh: mesh, server: server, spool: spool, parked: map[uint64]parkedAnswer{}}
	for _, method := range []string{serveMethod, recallMethod} {
		mesh.Handle(method, func(ctx context.Context, _ id.Node, data []byte) ([]byte, error) {
			return e.serveCall(ctx, data, method == recallMethod)
		})
		mesh.ShareBy(method, func(data []byte) string { return decodeRequest(wire.NewReader(data)).Service.Name })
	}
	mesh.HandleStream(serveMethod, e.serveUpload)
	mesh.HandleStream(collectMethod, e.serveCollect)
	mesh.HandleStream(attachMethod, e.serveAttach)
}

// endpoint is the member's end of [Forward].
type endpoint struct {
	mesh   *peer.Mesh
	server Server
	spool  *Spool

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
}

// serve relays a request at most one step. What became of it beyond is what became of
// the attempt, so a refusal there is still a refusal, and nothing else is.
func (e *endpoint) serve(ctx context.Context, req *Request) (*Answer, error) {
	to := req.RelayTo
	if to == "" {
		return e.server.Serve(ctx, req)
	}
	req.RelayTo = ""
	return Forward(ctx, e.mesh, e.spool, to, req)
}

func (e *endpoint) serveCall(ctx context.Context, data []byte, recall bool) ([]byte, error) {
	r := wire.NewReader(data)
	req := decodeRequest(r)
	req.Body, req.Recall = NewBody(r.Bytes()), recall
	if err := r.Finish(); err != nil {
		return nil, err
	}
	answer, err := e.serve(ctx, req)
	if err == nil && answer.Body.Len() > TinyBytes && answer.Body.fitsCall() {
		// The reply may wait for a congested link, so its body keeps its room in the spool until the call ends.
		context.AfterFunc(ctx, answer.Body.Retain().Close)
	}
	return e.reply(answer, err), nil
}

func (e *endpoint) serveUpload(ctx context.Context, _ id.Node, stream io.ReadWriter) error {
	req, err := readUpload(e.spool, stream)
	var answer *Answer
	switch {
	case errors.Is(err, ErrSpoolFull):
		err = &Refused{Code: Overloaded, Reason: err.Error()}
	case err != nil:
		return err
	default:
		defer req.Body.Close()
		answer, err = e.serve(ctx, req)
	}
	_, err = stream.Write(e.reply(answer, err))
	return err
}

func readUpload(spool *Spool, stream io.Reader) (*Request, error) {
	var lengths struct{ Head, Body int64 }
	if err := binary.Read(stream, binary.LittleEndian, &lengths); err != nil {
		return nil, err
	}
	head, err := io.ReadAll(io.LimitReader(stream, min(lengths.Head, peer.MaxMessageBytes)))
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(head)
	req := decodeRequest(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	req.Body, err = readExactly(spool.For(req.Service.Name), stream, lengths.Body)
	return req, err
}

// reply encodes the outcome of an attempt, and takes over the answer's body.
func (e *endpoint) reply(answer *Answer, err error) []byte {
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
	if answer.Stream != nil {
		w.Byte(kindStream)
	} else {
		w.Byte(kindAnswer)
	}
	answer.code(wire.Codec{W: &w})
	if !answer.Body.fitsCall() || answer.Stream != nil {
		w.Uint(e.park(&Answer{Body: answer.Body, Stream: answer.Stream}))
		w.Int(answer.Body.Len())
	} else {
		w.Uint(0)
		w.Bytes(small)
	}
	return w
}

func (e *endpoint) park(answer *Answer) (number uint64) {
	// Random, so that a ticket from before a restart gets nobody else's body.
	number = rand.Uint64() | 1
	e.mu.Lock()
	defer e.mu.Unlock()
	e.parked[number] = parkedAnswer{answer, time.AfterFunc(parkFor, func() { e.unpark(number).Close() })}
	return number
}

// unpark returns nil if the answer is no longer there.
func (e *endpoint) unpark(number uint64) *Answer {
	e.mu.Lock()
	defer e.mu.Unlock()
	p, ok := e.parked[number]
	if ok {
		p.expiry.Stop()
		delete(e.parked, number)
	}
	return p.answer
}

// redeem reads a ticket's number, and returns what was parked under it.
func (e *endpoint) redeem(stream io.Reader) (*Answer, error) {
	var number uint64
	if err := binary.Read(stream, binary.LittleEndian, &number); err != nil {
		return nil, err
	}
	if answer := e.unpark(number); answer != nil {
		return answer, nil
	}
	return nil, errors.New("the answer is no longer kept")
}

func (e *endpoint) serveCollect(_ context.Context, _ id.Node, stream io.ReadWriter) error {
	answer, err := e.redeem(stream)
	if err != nil {
		return err
	}
	defer answer.Close()
	_, err = io.Copy(stream, answer.Body.NewReader())
	return err
}
