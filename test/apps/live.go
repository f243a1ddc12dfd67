package apps

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/coder/websocket"
)

const (
	// maxUnsent is how far a subscriber may fall behind before the app ends its stream.
	maxUnsent = 4096
	// One message in longEvery is longer than any buffer on its way, so that a stream can be cut within it.
	longEvery, longBytes = 128, 80 << 10
)

// A message is what a stream carries: a new booking, or the reply to one that its client asked for.
type message struct {
	Number  int64    `json:"number"` // counts from 1 on each stream
	Reply   bool     `json:"reply,omitempty"`
	Booking *booking `json:"booking,omitempty"`
	Error   string   `json:"error,omitempty"`
	Padding string   `json:"padding,omitempty"`
}

// A subscriber is told of one booking in every few. It lives in memory only.
type subscriber struct {
	every, phase int64
	padded       bool
	unsent       chan *message
	drop         context.CancelFunc
}

func (s *subscriber) tell(m *message) {
	select {
	case s.unsent <- m:
	default:
		s.drop()
	}
}

// relay numbers and sends messages until ctx ends, sending fails, or an error has been sent.
func (s *subscriber) relay(ctx context.Context, send func(text []byte) error) {
	for number := int64(1); ctx.Err() == nil; number++ {
		select {
		case <-ctx.Done():
		case shared := <-s.unsent:
			m := *shared
			m.Number = number
			if s.padded && number%longEvery == 0 {
				m.Padding = strings.Repeat("x", longBytes)
			}
			if text, err := json.Marshal(m); err != nil || send(text) != nil || m.Error != "" {
				return
			}
		}
	}
}

// An audience is the subscribers of a market.
type audience struct {
	mu          sync.Mutex
	joined      int64
	subscribers map[*subscriber]bool
}

// join subscribes r's client until the context that it returns has ended. The caller must call the subscriber's drop.
func (a *audience) join(r *http.Request) (context.Context, *subscriber, error) {
	every, err := number(cmp.Or(r.URL.Query().Get("every"), "1"))
	if err != nil || every == 0 {
		return nil, nil, badRequest("every must be a positive number")
	}
	ctx, drop := context.WithCancel(r.Context())
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &subscriber{every: every, phase: a.joined % every, padded: r.URL.Query().Has("padded"), unsent: make(chan *message, maxUnsent), drop: drop}
	a.joined++
	if a.subscribers == nil {
		a.subscribers = map[*subscriber]bool{}
	}
	a.subscribers[s] = true
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.subscribers, s)
	})
	return ctx, s, nil
}

func (a *audience) announce(b booking) {
	m := &message{Booking: &b}
	a.mu.Lock()
	defer a.mu.Unlock()
	for s := range a.subscribers {
		if b.Ticket%s.every == s.phase {
			s.tell(m)
		}
	}
}

func (h *handler) liveEvents(w http.ResponseWriter, r *http.Request) (any, error) {
	ctx, s, err := h.market.audience.join(r)
	if err != nil {
		return nil, err
	}
	defer s.drop()
	w.Header().Set("Content-Type", "text/event-stream")
	flush := http.NewResponseController(w).Flush
	if flush() == nil {
		s.relay(ctx, func(text []byte) error {
			_, err := fmt.Fprintf(w, "data: %s\n\n", text)
			return cmp.Or(err, flush())
		})
	}
	return nil, nil
}

func (h *handler) livePoll(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, s, err := h.market.audience.join(r)
	if err != nil {
		return nil, err
	}
	defer s.drop()
	select {
	case m := <-s.unsent:
		return m.Booking, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *handler) liveSocket(w http.ResponseWriter, r *http.Request) (any, error) {
	ctx, s, err := h.market.audience.join(r)
	if err != nil {
		return nil, err
	}
	defer s.drop()
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return nil, nil // Accept has answered
	}
	go h.takeOrders(socket, s)
	s.relay(ctx, func(text []byte) error { return sendInFrames(r.Context(), socket, text) })
	_ = socket.Close(websocket.StatusTryAgainLater, "") // the client may have left
	return nil, nil
}

// sendInFrames sends a long message as several frames, and any other as one.
func sendInFrames(ctx context.Context, socket *websocket.Conn, text []byte) error {
	if len(text) < longBytes {
		return socket.Write(ctx, websocket.MessageText, text)
	}
	frames, err := socket.Writer(ctx, websocket.MessageText)
	if err != nil {
		return err
	}
	_, errFirst := frames.Write(text[:longBytes/8])
	_, errRest := frames.Write(text[longBytes/8:])
	return cmp.Or(errFirst, errRest, frames.Close())
}

// takeOrders books what the client sends, in order, until the socket closes or a booking fails.
func (h *handler) takeOrders(socket *websocket.Conn, s *subscriber) {
	for {
		_, text, err := socket.Read(context.Background())
		if err != nil {
			s.drop()
			return
		}
		var asked struct {
			Stall int64
			Order order
		}
		var b booking
		if err = json.Unmarshal(text, &asked); err == nil {
			b, err = h.market.book(min(max(asked.Stall, 1), stallCount), asked.Order)
		}
		if err != nil {
			s.tell(&message{Reply: true, Error: err.Error()})
			return
		}
		s.tell(&message{Reply: true, Booking: &b})
	}
}
