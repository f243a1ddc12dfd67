package peer

import (
	"bufio"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACallPassesAnotherServicesBacklog(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		link, conn := io.Pipe()
		w := &frameWriter{conn: conn, hasRoom: func() bool { return false }, fail: func() {}}
		send := func(ctx context.Context, flow string, size int) {
			go func() { _ = w.send(ctx, []byte(flow), make([]byte, size), func() string { return flow }) }()
			synctest.Wait()
		}
		const backlog = 200
		for range backlog {
			send(t.Context(), "hog", maxPendingBytes)
		}
		impatient, giveUp := context.WithCancel(t.Context())
		send(impatient, "gone", 0)
		send(t.Context(), "modest", 0)
		giveUp()
		synctest.Wait()

		frames, place := bufio.NewReader(link), -1
		for i := range backlog + 1 {
			switch frame, err := receiveFrame(frames); {
			case err != nil || string(frame) == "gone":
				t.Fatalf("frame %d is %.10q, %v", i, frame, err)
			case string(frame) == "modest":
				place = i
			}
		}
		if place < 0 || place > 3 {
			t.Errorf("it came as frame %d", place)
		}
	})
}

func TestABackloggedLinkCarriesNoRepliesToCancelledCalls(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s := &server{callHandlers: map[string]callHandler{
			"fetch": func(context.Context, id.Node, []byte) ([]byte, error) { return make([]byte, maxPendingBytes), nil },
		}}
		link, conn := net.Pipe()
		defer func() {
			testkit.Check(t, link.Close())
			<-time.After(2 * time.Second) // for the idle workers to end
		}()
		go s.answerCalls("a", conn)
		send := func(kind callKind, number uint64) {
			_, err := link.Write(appendFrame(nil, callFrame{kind: kind, number: number, method: "fetch"}.appendHead(nil), nil))
			testkit.Check(t, err)
			synctest.Wait()
		}
		const abandoned = 20
		for number := range uint64(abandoned) {
			send(kindRequest, number)
			send(kindCancel, number)
		}
		send(kindRequest, abandoned)

		replies, before := bufio.NewReader(link), 0
		for testkit.Must(receiveCallFrame(replies)).number != abandoned {
			before++
		}
		if before > 2 { // which were being written, or next to be
			t.Errorf("%d replies that nobody wanted came first", before)
		}
	})
}
