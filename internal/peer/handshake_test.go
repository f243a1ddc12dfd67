package peer

import (
	"net"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestStalledHandshakesAreBounded(t *testing.T) {
	const excess = 10
	in := inbound{}
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	ended := make(chan struct{}, maxHandshakes+excess)
	for range cap(ended) {
		stranger, accepted := net.Pipe()
		defer func() { _ = stranger.Close() }()
		handshakes.Go(func() { _, _, _ = in.ServerHandshake(accepted); ended <- struct{}{} })
		if _, err := stranger.Read(make([]byte, 1)); err != nil { // the first of its greeting
			t.Fatal(err)
		}
	}
	if len(ended) > excess {
		t.Errorf("%d handshakes were ended", len(ended))
	}
	testkit.Await(t, "the excess has been ended", func() bool { return len(ended) == excess })
}
