package driver

import "testing"

// A message that is delivered at once would otherwise pass these.
func TestAnInboxIsIdleOnlyOnceAllHasBeenDelivered(t *testing.T) {
	var b inbox
	for _, in := range []input{{node: "a", msg: []byte{1}}, {node: "a"}} {
		b.put(in)
		queued := b.isIdle()
		b.take()
		taken := b.isIdle()
		b.done()
		if queued || taken || !b.isIdle() {
			t.Errorf("idle while queued: %v, while taken: %v, afterwards: %v", queued, taken, b.isIdle())
		}
	}
}
