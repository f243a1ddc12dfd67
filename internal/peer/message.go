package peer

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// messagesProtocol is bare TLS, in frames like those of calls.
	messagesProtocol = "driftwell-messages/1"
	// maxTopics bounds the table of one connection. Both ends start it afresh
	// when it is full.
	maxTopics = 1 << 14
)

var errSuperseded = errors.New("a later session has taken over")

// Send sends msg to a node and takes it over. It never blocks, and gives no
// word of delivery. Messages are dropped when the node goes down, when it stays
// down for a second, and when too many wait; those that arrive do so in the
// order in which they were sent to their topic.
func (m *Mesh) Send(to id.Node, topic string, msg []byte) { m.SendFor("", to, topic, msg) }

// SendFor is [Mesh.Send] for a tenant, all of whose topics together leave room for others' messages.
func (m *Mesh) SendFor(tenant id.Tenant, to id.Node, topic string, msg []byte) {
	if r := m.remote(to); r != nil {
		r.outbox.send(tenant, topic, msg)
		r.interest.markActive()
	}
}

// OnMessage sets the one function that is given all messages, to keep. Those
// from the same node wait while it runs.
func (m *Mesh) OnMessage(fn func(from id.Node, topic string, msg []byte)) {
	m.server.onMessage.Store(&fn)
}

// Receiving reports whether messages from a node have begun to arrive and not
// finished. On a narrow link, that explains a long silence of any topic.
func (m *Mesh) Receiving(from id.Node) bool { return m.server.sender(from).receiving.Load() }

// sendMessages empties the outbox until the session ends. The connection begins with
// the session's place among this process's, and then has one frame for each batch.
func (s *session) sendMessages() error {
	h := s.handshake(messagesProtocol)
	if h.err != nil {
		return h.err
	}
	ctx, broken := context.WithCancelCause(s.ctx)
	defer broken(nil)
	context.AfterFunc(ctx, func() { _ = h.conn.NetConn().Close() })
	// The peer sends nothing, so a read returns only with the connection's end.
	go func() {
		_, err := h.conn.Read(make([]byte, 1))
		broken(err)
	}()

	if !notify.Await(ctx, s.answered) {
		return context.Cause(ctx)
	}

	var hello wire.Writer
	hello.Fixed64(s.remote.mesh.boot)
	hello.Uint(s.remote.mesh.sessions.Add(1))
	s.remote.outbox.expire(keepUnsent)
	if _, err := h.conn.Write(appendFrame(nil, nil, hello)); err != nil {
		broken(err)
	}
	s.remote.outbox.drainTo(ctx, &messageWriter{
		conn: h.conn, hasRoom: h.conn.NetConn().(*greetedConn).HasRoom,
		fail: broken, ended: ctx.Done(), topics: topicEncoder{},
	})
	return context.Cause(ctx)
}

// sender keeps one node's messages in order across its sessions: what an old
// connection delivers late must not come after what a new one has delivered.
type sender struct {
	// receiving is set while a frame has begun to arrive.
	receiving atomic.Bool
	clock     clockWitness
	// pongs is the number of the last pong that this process gave the node.
	pongs atomic.Uint64
	// pingedAt is when its last ping came, on the mesh's clock.
	pingedAt atomic.Int64
	// path has the connections that it has made.
	path socket.Path

	mu      sync.Mutex
	current origin
}

type origin struct{ boot, session uint64 }

// answerMessages returns when conn fails, which the sender takes for the end of its session.
func (s *server) answerMessages(from id.Node, conn net.Conn) {
	err := conn.SetDeadline(time.Time{}) // the handshake's
	if err == nil {
		err = s.receiveMessages(from, bufio.NewReaderSize(conn, frameBufferBytes))
	}
	s.log.Debug("messages from a peer have ended", "peer", from, "reason", err)
}

func (s *server) receiveMessages(from id.Node, stream *bufio.Reader) (err error) {
	defer s.survivePanic("messages", &err)
	hello, err := receiveFrame(stream)
	if err != nil {
		return err
	}
	r := wire.NewReader(hello)
	o := origin{boot: r.Fixed64(), session: r.Uint()}
	if err := r.Finish(); err != nil {
		return err
	}
	sender := s.sender(from)
	sender.admit(o)

	var topics topicDecoder
	for {
		if _, err := stream.Peek(1); err != nil {
			return err
		}
		sender.receiving.Store(true)
		frame, err := receiveFrame(stream)
		sender.receiving.Store(false)
		if err != nil {
			return err
		}
		batch, err := topics.decode(frame)
		if err != nil {
			return err
		}
		if !sender.ifCurrent(o, func() { s.deliver(from, batch) }) {
			return errSuperseded
		}
	}
}

func (s *sender) admit(o origin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.boot != s.current.boot || o.session > s.current.session {
		s.current = o
	}
}

func (s *sender) ifCurrent(o origin, fn func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o != s.current {
		return false
	}
	fn()
	return true
}

func (s *server) deliver(from id.Node, batch []message) {
	if fn := s.onMessage.Load(); fn != nil {
		for _, m := range batch {
			(*fn)(from, m.topic, m.data)
		}
	}
}

// topicEncoder spells a topic out, after a zero, only the first time. From then
// on it writes the topic's number, counted from one.
type topicEncoder map[string]uint64

func (e topicEncoder) encode(w wire.Writer, batch []message) []byte {
	size := 0
	for _, m := range batch {
		size += m.cost()
	}
	w = slices.Grow(w, size)
	for _, m := range batch {
		number := e[m.topic]
		w.Uint(number)
		if number == 0 {
			if len(e) == maxTopics {
				clear(e)
			}
			e[m.topic] = uint64(len(e) + 1)
			w.Text(m.topic)
		}
		w.Bytes(m.data)
	}
	return w
}

type topicDecoder []string

func (d *topicDecoder) decode(frame []byte) ([]message, error) {
	var batch []message
	r := wire.NewReader(frame)
	for r.Len() > 0 {
		number := r.Uint()
		if number == 0 {
			if len(*d) == maxTopics {
				*d = nil
			}
			*d = append(*d, r.Text())
			number = uint64(len(*d))
		}
		if number > uint64(len(*d)) || len((*d)[number-1]) > maxTopicBytes || len(batch) > batchBytes/overheadBytes {
			return nil, wire.ErrMalformed
		}
		batch = append(batch, message{topic: (*d)[number-1], data: r.Bytes()})
	}
	return batch, r.Finish()
}
