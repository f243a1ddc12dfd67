package peer

import (
	"bufio"
	"context"
	"io"
	"testing"
	"testing/synctest"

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
