package stream

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

const roundTrip = 100 * time.Millisecond

// distant delivers each write a round trip later. Credits may overtake each other.
type distant struct{ net.Conn }

func (d distant) Write(p []byte) (int, error) {
	p = bytes.Clone(p)
	time.AfterFunc(roundTrip, func() { _, _ = d.Conn.Write(p) })
	return len(p), nil
}

func TestAWindowGrowsOnlyWhileItIsTheLimit(t *testing.T) {
	data := testkit.Noise(16 << 20)
	for name, c := range map[string]struct {
		memoryBytes int64
		pause       time.Duration
		grows       bool
	}{
		"a quick reader": {1 << 30, 0, true},
		"a slow reader":  {1 << 30, roundTrip, false},
		"no memory":      {WindowBytes, 0, false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			near, far := net.Pipe()
			memory := fair.NewPool(c.memoryBytes)
			receiver := NewGrowingLink(distant{far}, memory, fair.Holder{})
			_, ended := flood(finishing{NewSendingLink(near), true}, data)
			var got bytes.Buffer
			began := time.Now()
			for err := error(nil); err == nil; time.Sleep(c.pause) {
				_, err = io.CopyN(&got, receiver, 32<<10)
			}
			trips := time.Since(began) / roundTrip
			testkit.Check(t, <-ended)
			if !bytes.Equal(got.Bytes(), data) {
				t.Errorf("%s got %d bytes", name, got.Len())
			}
			if (trips <= 4) != c.grows || (memory.Used() > 0) != c.grows {
				t.Errorf("%s took %d round trips and %d bytes of memory", name, trips, memory.Used())
			}
			testkit.Check(t, receiver.Close())
			if memory.Used() != 0 {
				t.Errorf("%s keeps %d bytes", name, memory.Used())
			}
			synctest.Wait()
		})
	}
}
