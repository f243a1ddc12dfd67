package primary

import (
	"math"
	"net/http"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

// Hold implements [stream.Gate], for any bytes that come from the Primary's container.
func (p *Primary) Hold() stream.Hold { return p.commits.nextHold() }

// maxStreams leaves the app a quarter of its open files for everything else.
func maxStreams(s spec.Spec) int64 {
	if s.Resources.Files == 0 {
		return math.MaxInt64 // The default is beyond the node's room.
	}
	return int64(s.Resources.Files) * 3 / 4
}

// maxStreamsAndPolls leaves an eighth of them for the clients that have few long polls.
func maxStreamsAndPolls(s spec.Spec) int64 {
	if s.Resources.Files == 0 {
		return math.MaxInt64
	}
	return int64(s.Resources.Files) * 7 / 8
}

// Streams returns the number of open streams.
func (p *Primary) Streams() int { return p.streams.Len() }

// gateStream makes the rest of a response that is a stream pass through the gate.
func (p *Primary) gateStream(current *run, req *exchange.Request, response *exchange.Answer) {
	if response.Stream != nil {
		if response.Status == http.StatusSwitchingProtocols {
			p.viewer.tell(current.doubts.OpenedSocket)
			response.Stream = p.watchWebSocket(current, req.URI, response.Stream)
		}
		// A file is sent to one client, so the app keeps no other waiting for it.
		isFile := exchange.Download.In(response.Header) || response.Header.Get("Content-Disposition") != ""
		response.Stream = p.streams.Add(current.streams, response.Stream, req.Client(), isFile)
	}
}
