package primary

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/tunnel"
)

func TestNoReaderIsShownHalfOfACall(t *testing.T) {
	withRig(t, func(r *rig) {
		r.readers = spec.ReadersSnapshot
		r.failOver()
		calls := tunnel.Request{Port: spec.Port{Name: tunnel.CallsPort, Port: 80}, MaxWait: time.Second}
		conn := testkit.Must(r.primary.Connect(r.t.Context(), calls))
		defer conn.Close()
		app := <-r.appEnds
		go func() { _, _ = io.Copy(io.Discard, app) }()
		call := func(id uint32) {
			var request bytes.Buffer
			frames := http2.NewFramer(&request, nil)
			testkit.Check(r.t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id}))
			testkit.Check(r.t, frames.WriteData(id, true, []byte("transfer")))
			testkit.Must(io.Copy(conn, iotest.OneByteReader(&request)))
		}
		testkit.Must(io.WriteString(conn, http2.ClientPreface))
		call(1)
		testkit.Check(r.t, http2.NewFramer(app, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
		r.changeUnasked("half")
		r.expectShown(toNone)

		<-time.After(callPauseInterval)
		go call(3) // It would overlap the first, and so must wait for a quiet cut.
		r.expectShown(toNone)
		testkit.Check(r.t, http2.NewFramer(app, nil).WriteData(1, true, []byte("done")))
		r.expectShown(toAll)
		r.changeUnasked("half of the second")
		r.expectShown(toNone)

		testkit.Check(r.t, http2.NewFramer(app, nil).WriteData(3, false, []byte("progress")))
		<-time.After(time.Hour)
		r.changeUnasked("more of the second")
		r.expectShown(toNone)
		testkit.Check(r.t, http2.NewFramer(app, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 3, EndStream: true}))
		r.expectShown(toAll)
	})
}
