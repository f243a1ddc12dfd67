package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/coder/websocket"
)

// Streams describes the clients that keep a stream open, beside the ordinary load. Each
// opens another when its stream ends. They need an app of package apps.
type Streams struct {
	// Sockets and Events are how many hold a WebSocket, and how many server-sent events.
	Sockets, Events int
	// Every (1) makes each hear of only one booking in so many.
	Every int
	// Padded makes some messages long.
	Padded bool
	// WriteGap is the mean time between the bookings that one sends over its
	// WebSocket, without waiting for replies. If it is zero, they send none.
	WriteGap time.Duration
	// ReadGap is the mean time for which one waits before it follows its next
	// message with a read at any site. If it is zero, they make none.
	ReadGap time.Duration
	// Stay is the mean time after which half of them leave a stream. If it is zero, none does.
	Stay time.Duration
}

// DefaultStreams exercises every promise about streams within a few seconds.
var DefaultStreams = Streams{
	Sockets: 8, Events: 4, Padded: true, WriteGap: 150 * time.Millisecond, ReadGap: 200 * time.Millisecond, Stay: 3 * time.Second,
}

// An Ending is how a stream ended.
type Ending uint8

// The endings of a stream.
const (
	NeverOpened Ending = iota // see Status and Code
	Left                      // its client ended it
	Closed                    // by a WebSocket's close frame, or the proper end of an answer
	Severed                   // the connection ended, or broke the protocol
	Garbled                   // it carried something that is no message of the app's
	Stalled                   // it neither ended nor showed the closing write
)

func (e Ending) String() string {
	return [...]string{"never opened", "left", "closed", "severed", "garbled", "stalled", "unknown"}[min(e, Stalled+1)]
}

// A Stream is all that happened on one connection.
type Stream struct {
	Client  uint32
	Gateway uint16
	Socket  bool // a WebSocket, and not server-sent events

	Status            uint16 // of the answer that opened or refused it; 0 if none came
	Code              string
	ServedBy, Primary string

	Messages []Message
	Writes   []uint32 // the requests sent over it, in order; each is an Attempt too

	Opened, Ended time.Duration
	Ending        Ending
	CloseCode     int
	Detail        string
	// GatewayLived says that the gateway's process is known to have outlived a stream that was severed or stalled.
	GatewayLived bool
}

// A Message is one whole message from the app.
type Message struct {
	Number int64 // the app counts from 1 on each stream
	Ticket int64
	Print  uint32
	Reply  bool
	At     time.Duration
}

const maxMessageBytes = 1 << 20

// A feed is the client's end of a stream of either kind.
type feed struct {
	next   func() ([]byte, error)
	socket *websocket.Conn // nil for server-sent events
	close  func()
}

// streamClient gives each stream a connection of its own.
var streamClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// openFeed returns the answer to its request, if one came, and a feed if that opened a stream. The feed ends with ctx.
func (r *Run) openFeed(ctx context.Context, g *gateway, socket bool, header http.Header) (*feed, *http.Response, error) {
	query := fmt.Sprintf("?every=%d", cmp.Or(r.config.Streams.Every, 1))
	if r.config.Streams.Padded {
		query += "&padded"
	}
	if socket {
		options := &websocket.DialOptions{HTTPClient: streamClient, Host: r.hostFor(header), HTTPHeader: header}
		conn, resp, err := websocket.Dial(ctx, g.URL+"/live/socket"+query, options)
		if err != nil {
			return nil, resp, err
		}
		conn.SetReadLimit(maxMessageBytes)
		next := func() ([]byte, error) {
			_, text, err := conn.Read(ctx)
			return text, err
		}
		return &feed{next: next, socket: conn, close: func() { _ = conn.CloseNow() }}, resp, nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.URL+"/live/events"+query, nil)
	if err != nil {
		return nil, nil, err
	}
	// A browser says that it expects events, and many other clients do not.
	req.Host, req.Header = r.hostFor(header), header
	if rand.N(2) == 0 {
		header.Set("Accept", "text/event-stream")
	}
	resp, err := streamClient.Do(req)
	if err != nil {
		return nil, nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		body, _ := io.ReadAll(io.LimitReader(resp.Body, maxDetailBytes))
		return nil, resp, fmt.Errorf("%s: %s", resp.Status, body)
	}
	lines := bufio.NewReader(resp.Body)
	return &feed{next: func() ([]byte, error) { return nextEvent(lines) }, close: func() { _ = resp.Body.Close() }}, resp, nil
}

// nextEvent returns the data of the next event. Like a browser, it drops one that is cut short.
func nextEvent(lines *bufio.Reader) (data []byte, err error) {
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return nil, err
		}
		if len(line) == 1 {
			return data, nil
		}
		data = append(data, bytes.TrimPrefix(line, []byte("data: "))...)
	}
}

// witness returns a function, to be called once, that can tell whether the
// process behind g is still the one that is there now. It keeps a connection to find out.
func (r *Run) witness(g *gateway) (lived func() bool) {
	probe := message{method: http.MethodGet, path: healthPath, host: r.config.Host}
	c, err := g.pool.get(r.ctx, r.config.Host, time.Now().Add(probeTimeout))
	if err != nil {
		return func() bool { return false }
	}
	_, _, errBefore := c.exchange(probe, time.Now().Add(probeTimeout))
	return func() bool {
		defer c.Close()
		_, _, errAfter := c.exchange(probe, time.Now().Add(probeTimeout))
		return errBefore == nil && errAfter == nil
	}
}
