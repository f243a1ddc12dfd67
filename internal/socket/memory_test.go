//go:build linux

package socket

import (
	"errors"
	"io"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// stall returns the far end of a connection that is charged to holder, and on which neither end reads.
func stall(t *testing.T, holder string) *Conn {
	far, near, err := pair()
	testkit.Check(t, err)
	t.Cleanup(func() { _, _ = far.Close(), near.Close() })
	near.Charge(holder, func() { _ = near.Close() })
	for _, conn := range []*Conn{far, near} {
		LimitBuffers(conn, 128<<10)
	}
	for _, conn := range []*Conn{far, near} {
		for conn.WriteNow(make([]byte, 16<<10)) {
		}
	}
	return far
}

func isReset(far *Conn) bool {
	_ = far.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
	_, err := io.Copy(io.Discard, far)
	return errors.Is(err, syscall.ECONNRESET)
}

func TestTheHolderWithTheMostUnreadBytesLosesItsConnections(t *testing.T) {
	const strangers, limitBytes = 40, 1 << 20
	customer, greedy := stall(t, "customer"), []*Conn{}
	for range strangers {
		greedy = append(greedy, stall(t, "stranger"))
	}
	if ended := ShedOver(1 << 30); ended > 0 {
		t.Fatalf("%d connections were ended with room to spare", ended)
	}
	ended, reset, heldBytes := ShedOver(limitBytes), 0, int64(0)
	for conn := range charged.Range {
		heldBytes += conn.(*Conn).HeldBytes()
	}
	testkit.Await(t, "the stranger's connections that were ended are reset", func() bool { // One look may run out of time.
		greedy = slices.DeleteFunc(greedy, isReset)
		reset = strangers - len(greedy)
		return reset >= ended
	})
	if reset != ended || ended < strangers/2 || ended == strangers || heldBytes > 2*limitBytes || isReset(customer) {
		t.Errorf("%d connections were ended, %d of the stranger's were reset, and %d bytes are held", ended, reset, heldBytes)
	}
}

func TestTheUseOfThePoolIsRead(t *testing.T) {
	for range 200 { // Each processor reports to the pool only now and then.
		stall(t, "stranger")
	}
	if usedBytes := usedPoolBytes(); usedBytes < 1<<20 {
		t.Errorf("%d bytes are in use", usedBytes)
	}
}

// A mutex that is much waited for passes from hand to hand, once in each round of the scheduler.
// In a process that is short of CPU, that is slower than connections are opened.
func TestClosesDoNotQueueForEachOther(t *testing.T) {
	defer runtime.SetMutexProfileFraction(runtime.SetMutexProfileFraction(1))
	var closing sync.WaitGroup
	for range 8 {
		far, near, err := pair()
		testkit.Check(t, err)
		testkit.Check(t, errors.Join(far.Close(), near.Close()))
		closing.Go(func() { closeAgainAndAgain(near) })
	}
	closing.Wait()
	var profile strings.Builder
	testkit.Check(t, pprof.Lookup("mutex").WriteTo(&profile, 1))
	for wait := range strings.SplitSeq(profile.String(), "\n\n") {
		if strings.Contains(wait, "closeAgainAndAgain") && strings.Contains(wait, "sync.(*Mutex).Unlock") {
			t.Fatalf("a close has held up another:\n%s", wait)
		}
	}
}

func closeAgainAndAgain(c *Conn) {
	for range 20_000 {
		_ = c.Close()
	}
}
