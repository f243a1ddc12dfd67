package outbound

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAStopWaitsOnlyForCallsWhoseLastBytesWereTheApps(t *testing.T) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	for _, hadReply := range []bool{true, false} {
		r := &Relay{ports: ports{streams: listener}}
		app := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		testkit.Await(t, "the call to wait", r.hasWaiting)
		c := newCall(socket.New(testkit.Must(listener.AcceptTCP())), &r.carriedBytes)
		defer c.Close()
		r.open.Store(c, nil)
		testkit.Must(io.WriteString(app, "x"))
		testkit.Must(c.Read(make([]byte, 1)))
		if hadReply {
			testkit.Must(io.WriteString(c, "y"))
		}
		testkit.Check(t, app.Close())
		if _, _ = io.ReadAll(c); r.mayHaveUnsent() == hadReply || r.hasWaiting() {
			t.Errorf("that it had a reply is %v, and that it is waited for %v", hadReply, r.mayHaveUnsent())
		}
	}
}

func TestAStopWaitsUntilALastCallHasEnded(t *testing.T) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	testkit.Bubble(t, func(t *testing.T) {
		done, last := make(chan struct{}), new(call)
		r := &Relay{ports: ports{streams: listener}, released: done, drained: done}
		r.Release()
		r.open.Store(last, nil)
		time.AfterFunc(finishTimeout/2, func() { r.open.Delete(last) })
		r.Finish(t.Context())
		if r.mayHaveUnsent() {
			t.Error("the call would be dropped")
		}
	})
}
