package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/testkit"
)

func testWriter(ctx context.Context, conn *bytes.Buffer, hasRoom func() bool) *messageWriter {
	return &messageWriter{conn: conn, hasRoom: hasRoom, fail: func(error) {}, ended: ctx.Done(), topics: topicEncoder{}}
}

func TestASenderWritesOnlyWhatCannotWaitOrPassAnother(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*outbox, *messageWriter, context.CancelFunc)
		written bool
	}{
		"an idle connection": {func(*outbox, *messageWriter, context.CancelFunc) {}, true},
		"a queued message":   {func(o *outbox, _ *messageWriter, _ context.CancelFunc) { o.put("", "a", nil) }, false},
		"a write under way":  {func(_ *outbox, w *messageWriter, _ context.CancelFunc) { w.mu.Lock() }, false},
		"an ended session":   {func(_ *outbox, _ *messageWriter, end context.CancelFunc) { end() }, false},
		"a full socket": {func(_ *outbox, w *messageWriter, _ context.CancelFunc) {
			w.hasRoom = func() bool { return false }
		}, false},
		"a burst": {func(_ *outbox, w *messageWriter, _ context.CancelFunc) {
			w.wroteAt = time.Now().Add(time.Hour)
		}, false},
	} {
		ctx, end := context.WithCancel(t.Context())
		var conn bytes.Buffer
		o, w := newOutbox(), testWriter(ctx, &conn, func() bool { return true })
		o.writer.Store(w)
		c.prepare(o, w, end)
		o.send("", "a", []byte("message"))
		if written, queued := conn.Len() > 0, len(o.take()) > 0; written != c.written || queued == c.written {
			t.Errorf("with %s: written %v, queued %v", name, written, queued)
		}
		end()
	}
}

// A sender may be another connection's reader, so two nodes that waited for each other's sockets would never go on.
func TestASenderNeverWaitsForAPeerThatHasStoppedReading(t *testing.T) {
	for _, size := range []int{200, 3000, frameBufferBytes - 2*overheadBytes} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		conn := testkit.Must(tcpNetwork{}.Dial(t.Context(), listener.Addr().String()))
		testkit.Check(t, conn.SetWriteDeadline(time.Now().Add(time.Minute)))
		w := &messageWriter{
			conn: conn, hasRoom: conn.(*socket.Conn).HasRoom, topics: topicEncoder{},
			fail: func(err error) { t.Fatalf("a write of %d bytes has waited: %v", size, err) },
		}
		written := 0
		for ; w.tryWrite(message{topic: "a", data: make([]byte, size)}); written++ {
			w.wroteAt = time.Time{}
		}
		if written == 0 && runtime.GOOS == "linux" {
			t.Errorf("no message of %d bytes was written", size)
		}
		testkit.Check(t, conn.Close(), listener.Close())
	}
}

func TestMessagesKeepTheirOrderWhoeverWritesThem(t *testing.T) {
	const topics, each = 3, 1000
	ctx, end := context.WithCancel(t.Context())
	defer end()
	var conn bytes.Buffer
	o, w := newOutbox(), testWriter(ctx, &conn, func() bool { return rand.IntN(2) == 0 })
	var draining, sending sync.WaitGroup
	draining.Go(func() { o.drainTo(ctx, w) })
	for topic := range topics {
		sending.Go(func() {
			for i := range uint32(each) {
				o.send("", fmt.Sprint(topic), binary.BigEndian.AppendUint32(nil, i))
				for began, gap := time.Now(), rand.N(6*burstGap); time.Since(began) < gap; {
				}
			}
		})
	}
	sending.Wait()
	end()
	draining.Wait()
	for batch := o.take(); batch != nil; batch = o.take() {
		w.write(batch)
	}

	var decoder topicDecoder
	next, stream := map[string]uint32{}, bufio.NewReader(&conn)
	for received := 0; received < topics*each; {
		frame, err := receiveFrame(stream)
		if err != nil {
			t.Fatalf("after %d messages: %v", received, err)
		}
		batch, err := decoder.decode(frame)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range batch {
			if got := binary.BigEndian.Uint32(m.data); got != next[m.topic] {
				t.Fatalf("message %d came in place of %d", got, next[m.topic])
			}
			next[m.topic]++
			received++
		}
	}
}
