package peer_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func echo(_ context.Context, _ id.Node, req []byte) ([]byte, error) { return req, nil }

func echoStream(_ context.Context, _ id.Node, s io.ReadWriter) error {
	_, err := io.Copy(s, s)
	return err
}

func open(t testing.TB, m *peer.Mesh, to id.Node, method string) *peer.Stream {
	t.Helper()
	s, err := m.Stream(t.Context(), to, method)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

var noise = testkit.Noise

func TestCall(t *testing.T) {
	c := peertest.New(t, "a", "b")
	a := c.Mesh("a")
	for _, to := range []id.Node{"a", "b"} {
		m := c.Mesh(to)
		m.Handle("echo", echo)
		m.Handle("panic", func(context.Context, id.Node, []byte) ([]byte, error) { panic("broken") })
		peer.HandleJSON(m, "greet", func(_ context.Context, from id.Node, word string) (string, error) {
			if word == "" {
				return "", errors.New("say something")
			}
			return word + " " + string(from), nil
		})

		for _, size := range []int{0, 100, 5 << 20} {
			if got, err := a.Call(t.Context(), to, "echo", noise(size)); err != nil || !bytes.Equal(got, noise(size)) {
				t.Errorf("echo of %d bytes by %s gave %d: %v", size, to, len(got), err)
			}
		}
		if got, err := peer.CallJSON[string](t.Context(), a, to, "greet", "hello"); got != "hello a" {
			t.Errorf("greeting gave %q, %v", got, err)
		}
		_, err := peer.CallJSON[string](t.Context(), a, to, "greet", "")
		if remote, ok := errors.AsType[*peer.RemoteError](err); !ok || *remote != (peer.RemoteError{Node: to, Message: "say something"}) {
			t.Errorf("a handler's error came back as %v", err)
		}
		if _, err := a.Call(t.Context(), to, "panic", nil); err == nil || errors.Is(err, peer.ErrNotSent) {
			t.Errorf("a handler's panic came back as %v", err)
		}
		if _, err := a.Call(t.Context(), to, "missing", nil); !errors.Is(err, peer.ErrNotSent) || !errors.Is(err, peer.ErrUnhandled) {
			t.Errorf("a call without a handler gave %v", err)
		}
	}
	if _, err := a.Call(t.Context(), "nobody", "echo", nil); !errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a call to an unknown node gave %v", err)
	}
}

func TestHandlerCannotClaimNotSent(t *testing.T) {
	c := peertest.New(t, "a", "b")
	c.Mesh("b").Handle("relay", func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
		return c.Mesh("b").Call(ctx, "nobody", "echo", nil)
	})
	if _, err := c.Mesh("a").Call(t.Context(), "b", "relay", nil); err == nil || errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a call that was handled gave %v", err)
	}
}

func TestStream(t *testing.T) {
	c := peertest.New(t, "a", "b")
	a, b := c.Mesh("a"), c.Mesh("b")
	b.HandleStream("echo", echoStream)
	b.HandleStream("fail", func(context.Context, id.Node, io.ReadWriter) error { return errors.New("disk full") })

	data := noise(2 << 20)
	var wg sync.WaitGroup
	for range 12 {
		s := open(t, a, "b", "echo")
		wg.Go(func() {
			if _, err := s.Write(data); errors.Join(err, s.CloseWrite()) != nil {
				t.Error(err)
			}
		})
		wg.Go(func() {
			if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, data) {
				t.Errorf("%d bytes came back: %v", len(got), err)
			}
		})
	}
	wg.Wait()

	var err error
	for s := open(t, a, "b", "fail"); err == nil; {
		_, err = s.Write(data)
	}
	if remote, ok := errors.AsType[*peer.RemoteError](err); !ok || remote.Message != "disk full" {
		t.Errorf("writing to a failed handler gave %v", err)
	}
}

func TestStuckStreamHoldsUpNothingElse(t *testing.T) {
	c := peertest.New(t, "a", "b")
	a, b := c.Mesh("a"), c.Mesh("b")
	b.Handle("echo", echo)
	b.HandleStream("deaf", func(ctx context.Context, _ id.Node, _ io.ReadWriter) error {
		<-ctx.Done()
		return nil
	})
	got := make(chan []byte, 1)
	b.OnMessage(func(_ id.Node, _ string, msg []byte) { got <- msg })

	s := open(t, a, "b", "deaf")
	go func() { _, _ = s.Write(make([]byte, 40<<20)) }()
	peertest.Until(t, "the window to fill", func() bool { return a.Stats()[0].SentBytes >= 32<<20 })
	a.Send("b", "topic", []byte("commit"))
	if _, err := a.Call(t.Context(), "b", "echo", <-got); err != nil {
		t.Error(err)
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	c := peertest.New(t, "a", "b")
	const topics, each = 3, 2000
	for _, to := range []id.Node{"a", "b"} {
		var total atomic.Int32
		next := map[string]uint32{}
		c.Mesh(to).OnMessage(func(from id.Node, topic string, msg []byte) {
			if n := binary.BigEndian.Uint32(msg); from != "a" || n != next[topic] {
				t.Errorf("%s from %s: got message %d, want %d", topic, from, n, next[topic])
			}
			next[topic]++
			total.Add(1)
		})
		for n := range uint32(each) {
			for topic := range topics {
				msg := binary.BigEndian.AppendUint32(nil, n)
				if n == each/2 {
					msg = append(msg, make([]byte, 3<<20)...)
				}
				c.Mesh("a").Send(to, fmt.Sprint("service@", topic), msg)
			}
		}
		peertest.Until(t, "all messages", func() bool { return total.Load() == topics*each })
	}
}

// ledger notes the fate of numbered calls and messages.
type ledger struct {
	t           *testing.T
	mu          sync.Mutex
	claimed     map[uint64]string
	lastMessage uint64
	answered    atomic.Int64
}

// claim fails the test if call n is handled twice, or handled and not sent.
func (l *ledger) claim(n uint64, fate string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if earlier, ok := l.claimed[n]; ok {
		l.t.Errorf("call %d was %s and then %s", n, earlier, fate)
	}
	l.claimed[n] = fate
}

func (l *ledger) serve(m *peer.Mesh) {
	var last uint64
	m.OnMessage(func(_ id.Node, _ string, msg []byte) {
		l.mu.Lock()
		defer l.mu.Unlock()
		n := binary.BigEndian.Uint64(msg)
		if n <= last {
			l.t.Errorf("message %d came after %d", n, last)
		}
		last, l.lastMessage = n, n
	})
	m.Handle("note", func(_ context.Context, _ id.Node, req []byte) ([]byte, error) {
		l.claim(binary.BigEndian.Uint64(req), "handled")
		return nil, nil
	})
}

func TestPromisesHoldUnderLoadAndFaults(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := peertest.New(t, "a", "b")
	a := c.Mesh("a")
	l := &ledger{t: t, claimed: map[uint64]string{}}
	l.serve(c.Mesh("b"))

	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	var calls atomic.Uint64
	for worker := range 16 {
		wg.Go(func() {
			for a.Await(ctx, "b") == nil && ctx.Err() == nil {
				n := calls.Add(1)
				if worker == 0 {
					a.Send("b", "topic", binary.BigEndian.AppendUint64(nil, n))
				}
				if _, err := a.Call(ctx, "b", "note", binary.BigEndian.AppendUint64(nil, n)); err == nil {
					l.answered.Add(1)
				} else if errors.Is(err, peer.ErrNotSent) {
					l.claim(n, "not sent")
				}
			}
		})
	}
	for range 10 {
		switch random.IntN(3) {
		case 0:
			c.Cut("a", "b")
		case 1:
			c.Cut("b", "a")
		default:
			_ = c.Mesh("b").Close()
			c.Await("a", "b", false)
			c.Isolate("b")
			l.serve(c.Start("b"))
		}
		c.Await("a", "b", false)
		c.Heal()
		answered, sent := l.answered.Load(), calls.Load()
		peertest.Until(t, "traffic to flow again", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.answered.Load() > answered+200 && l.lastMessage > sent
		})
	}
}

func TestCallsAreIndependent(t *testing.T) {
	c := peertest.New(t, "a", "b")
	a, b := c.Mesh("a"), c.Mesh("b")
	entered, left := make(chan struct{}), make(chan struct{})
	b.Handle("hang", func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
		close(entered)
		<-ctx.Done()
		close(left)
		return nil, nil
	})
	b.Handle("huge", func(context.Context, id.Node, []byte) ([]byte, error) {
		return make([]byte, 2*peer.MaxMessageBytes), nil
	})
	b.Handle("echo", echo)
	ctx, cancel := context.WithCancel(t.Context())
	hung := make(chan error)
	go func() {
		_, err := a.Call(ctx, "b", "hang", nil)
		hung <- err
	}()
	<-entered
	if _, err := a.Call(t.Context(), "b", "huge", nil); err == nil || errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a reply past the bound gave %v", err)
	}
	var wg sync.WaitGroup
	for n := range 200 {
		wg.Go(func() {
			if got, err := a.Call(t.Context(), "b", "echo", noise(n)); err != nil || !bytes.Equal(got, noise(n)) {
				t.Errorf("call %d got %d bytes: %v", n, len(got), err)
			}
		})
	}
	wg.Wait()
	cancel()
	if err := <-hung; !errors.Is(err, context.Canceled) || errors.Is(err, peer.ErrNotSent) {
		t.Errorf("a call that was cancelled while it ran gave %v", err)
	}
	<-left
}
