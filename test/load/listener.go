package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/segmentio/encoding/json"
)

// maxUnanswered is how many of a client's bookings may be on their way over its WebSocket.
const maxUnanswered = 64

var (
	errLeft    = errors.New("the client left")
	errStalled = errors.New("the closing write never came")
	errGarbled = errors.New("not a message of the app's")
)

// A listener is a client that keeps a stream open. One goroutine opens its streams
// and makes its reads, and others, for each stream, receive, send and decide when to leave.
type listener struct {
	*Run
	client         *client
	home           *site
	socket, leaves bool
	// shown is the highest ticket in any message so far, and heard signals each message.
	shown atomic.Int64
	heard chan struct{}
}

// An unanswered booking has been sent over a WebSocket.
type unanswered struct {
	*request
	sent time.Duration
}

func (r *Run) startListeners() {
	s := r.config.Streams
	for i := range s.Sockets + s.Events {
		l := &listener{
			Run: r, client: r.newClient(), home: r.sites[i%len(r.sites)], heard: make(chan struct{}, 1),
			socket: i < s.Sockets, leaves: s.Stay > 0 && i/len(r.sites)%2 == 1,
		}
		r.listeners.Go(func() {
			for pause(r.ctx, rand.N(patient.maxBackoff)) && !r.stopping.Load() {
				r.recorder.addStream(l.attend(r.route(l.home)))
				l.read() // what a stream has shown binds after its end too
			}
		})
	}
}

// OpenStreams counts the streams that are open now.
func (r *Run) OpenStreams() int { return int(r.openStreams.Load()) }

// attend opens a stream, and returns when it has ended.
func (l *listener) attend(g *gateway) (s Stream) {
	s = Stream{Client: l.client.id, Gateway: g.index, Socket: l.socket, Opened: l.Elapsed()}
	ctx, end := context.WithCancelCause(l.ctx)
	defer end(nil)
	lived := l.witness(g)
	defer func() { s.Ended, s.GatewayLived = l.Elapsed(), lived() }()

	header := http.Header{}
	l.client.present(header)
	timeout := time.AfterFunc(l.config.AttemptTimeout, func() { end(errLeft) })
	f, resp, err := l.openFeed(ctx, g, l.socket, header)
	timeout.Stop()
	if resp != nil {
		h := resp.Header
		s.Status, s.Code, s.ServedBy, s.Primary = uint16(resp.StatusCode), h.Get("Driftwell-Error"), h.Get("Driftwell-Served-By"), h.Get("Driftwell-Primary")
		l.client.adopt(h)
	}
	if err != nil {
		s.Detail = err.Error()
		return s
	}
	defer f.close()
	l.openStreams.Add(1)
	defer l.openStreams.Add(-1)

	var parts sync.WaitGroup
	pending := make(chan unanswered, maxUnanswered)
	parts.Go(func() { end(l.receive(f, &s, pending)) })
	parts.Go(func() { end(l.awaitLeaving(ctx)) })
	if l.socket && l.config.Streams.WriteGap > 0 {
		parts.Go(func() { s.Writes = l.send(ctx, f.socket, pending) })
	}
	l.followMessages(ctx)
	parts.Wait()
	for len(pending) > 0 {
		l.keep(l.attemptOver(&s, <-pending, Lost))
	}
	s.endWith(context.Cause(ctx))
	return s
}

func (s *Stream) endWith(cause error) {
	s.Detail = cause.Error()
	switch code := websocket.CloseStatus(cause); {
	case errors.Is(cause, errLeft):
		s.Ending = Left
	case errors.Is(cause, errStalled):
		s.Ending = Stalled
	case errors.Is(cause, errGarbled):
		s.Ending = Garbled
	case code >= 0:
		s.Ending, s.CloseCode = Closed, int(code)
	case !s.Socket && errors.Is(cause, io.EOF):
		s.Ending = Closed
	default:
		s.Ending = Severed
	}
}

// awaitLeaving returns why the client ends its stream. At the end of the
// run, one that hears of every booking first waits for the closing write.
func (l *listener) awaitLeaving(ctx context.Context) error {
	var bored <-chan time.Time
	if l.leaves {
		bored = time.After(around(l.config.Streams.Stay))
	}
	select {
	case <-ctx.Done():
	case <-bored:
	case <-l.closed:
		for deadline := l.Elapsed() + l.config.Patience; l.config.Streams.Every <= 1 && l.shown.Load() < l.closing && pause(ctx, closingBackoff); {
			if l.Elapsed() > deadline {
				return errStalled
			}
		}
	}
	return errLeft
}

// receive notes each message, and returns why there are no more.
func (l *listener) receive(f *feed, s *Stream, pending <-chan unanswered) error {
	for {
		text, err := f.next()
		if err != nil {
			return err
		}
		at := l.Elapsed()
		var m struct {
			Number  int64
			Reply   bool
			Booking booking
		}
		if json.Unmarshal(text, &m) != nil || m.Booking.Ticket == 0 || m.Reply && len(pending) == 0 {
			return fmt.Errorf("%w: %.*q", errGarbled, maxDetailBytes, text)
		}
		b := m.Booking
		s.Messages = append(s.Messages, Message{Number: m.Number, Ticket: b.Ticket, Print: b.print(), Reply: m.Reply, At: at})
		if m.Reply {
			q := <-pending
			a := l.attemptOver(s, q, Answered)
			a.Status, a.Ticket, a.Print = http.StatusCreated, b.Ticket, b.print()
			a.set(Fits, b.Reference == q.reference)
			l.keep(a)
		}
		l.saw(b.Ticket)
		l.shown.Store(max(l.shown.Load(), b.Ticket))
		select {
		case l.heard <- struct{}{}:
		default:
		}
	}
}

// send makes bookings until the stream or the load ends, and returns their numbers.
func (l *listener) send(ctx context.Context, socket *websocket.Conn, pending chan<- unanswered) (sent []uint32) {
	for pause(ctx, around(l.config.Streams.WriteGap)) && !l.stopping.Load() {
		if len(pending) == cap(pending) {
			continue
		}
		q := l.newRequest(plan{due: l.Elapsed(), home: l.home, stalls: []int64{1 + rand.Int64N(stallCount)}, write: true})
		sent = append(sent, q.number)
		pending <- unanswered{q, l.Elapsed()}
		if socket.Write(ctx, websocket.MessageText, fmt.Appendf(nil, `{"stall":%d,"order":%s}`, q.stalls[0], q.body)) != nil {
			break
		}
	}
	return sent
}

func (l *listener) attemptOver(s *Stream, q unanswered, fate Fate) Attempt {
	return Attempt{
		Request: q.number, Client: s.Client, Gateway: s.Gateway, Home: l.home.gateways[0].index,
		Kind: Write, Fate: fate, Traits: OverSocket, Due: q.due, Sent: q.sent, Done: l.Elapsed(),
	}
}

// followMessages now and then reads the moment that a message has come, until the stream ends.
func (l *listener) followMessages(ctx context.Context) {
	for gap := l.config.Streams.ReadGap; gap > 0 && pause(ctx, around(gap)) && !l.stopping.Load(); {
		select {
		case <-l.heard: // an old one
		default:
		}
		select {
		case <-l.heard:
			l.read()
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
}

// read asks any site for a stall, in the client's session.
func (l *listener) read() {
	if l.config.Streams.ReadGap == 0 || l.stopping.Load() {
		return
	}
	q := l.newRequest(plan{due: l.Elapsed(), home: l.home, stalls: []int64{1}})
	q.timed, q.heard = false, l.shown.Load()
	l.attemptAs(l.client, q, l.route(anyOf(l.sites)))
}

// around draws the time to the next of some random events with that mean gap.
func around(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}
