package check

import (
	"fmt"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/test/load"
)

// The rules for streams. A booking that is sent over a WebSocket is a write like any
// other, so [Saved] says that each reply means saved, and [AtMostOnce] that it arrives at
// most once. [NeverRolledBack] and [Converges] cover messages as they do reads.
const (
	StreamOrder       Rule = "stream-order"        // messages come whole, once, in order and without gaps
	SocketOrder       Rule = "socket-order"        // what a client sends takes effect in order, up to some point
	ClosesCleanly     Rule = "closes-cleanly"      // a WebSocket ends with 1012 between frames, unless its gateway dies
	ReadsFollowStream Rule = "reads-follow-stream" // at the session levels, a read reflects the client's messages
)

const (
	closeServiceRestart = 1012
	// closeFellBehind is how the test apps end the stream of a client that cannot keep up.
	closeFellBehind = 1013
)

func (c *checker) checkStreams() {
	for i := range c.record.Streams {
		s := &c.record.Streams[i]
		c.checkOpeningAndEnding(s)
		c.checkMessages(s)
		c.checkSocketOrder(s)
	}
	if c.promises(ReadYourWrites) || c.promises(MonotonicReads) {
		c.successes(load.Read, func(a *load.Attempt) {
			if a.Ticket < a.Heard {
				c.fail(ReadsFollowStream, a, "a read showed ticket %d after its client's stream had shown %d", a.Ticket, a.Heard)
			}
		})
	}
}

func (c *checker) failStream(rule Rule, s *load.Stream, format string, args ...any) {
	kind, g := "events", c.record.Header.Gateways[s.Gateway]
	if s.Socket {
		kind = "WebSocket"
	}
	c.fail(rule, nil, "%s\n        %s of client %d at %s %s, %v to %v: %d %s, served by %s, %d messages, %s: %s",
		fmt.Sprintf(format, args...), kind, s.Client, g.Site, g.URL, s.Opened.Round(time.Millisecond), s.Ended.Round(time.Millisecond),
		s.Status, s.Code, s.ServedBy, len(s.Messages), s.Ending, s.Detail)
}

func (c *checker) checkOpeningAndEnding(s *load.Stream) {
	if s.Ending != load.NeverOpened && s.ServedBy != s.Primary {
		c.failStream(Contract, s, "a stream ran elsewhere than at the primary, %s", s.Primary)
	}
	switch s.Ending {
	case load.NeverOpened:
		retryable := s.Code != "" && (s.Status == http.StatusServiceUnavailable || s.Status == http.StatusGatewayTimeout)
		if s.Status != 0 && !retryable {
			c.failStream(Contract, s, "no such answer is documented for the opening of a stream")
		}
	case load.Garbled:
		c.failStream(StreamOrder, s, "a stream carried what the app should not have sent")
	case load.Closed:
		if s.Socket && s.CloseCode != closeServiceRestart && s.CloseCode != closeFellBehind {
			c.failStream(ClosesCleanly, s, "a WebSocket closed with %d", s.CloseCode)
		}
	case load.Severed:
		if s.Socket && s.GatewayLived {
			c.failStream(ClosesCleanly, s, "a WebSocket ended without a close frame, or within another frame, though its gateway lived")
		}
	case load.Stalled:
		if s.GatewayLived {
			c.failStream(Converges, s, "a stream stayed open, but never showed the closing write")
		}
	case load.Left:
	}
}

// checkMessages reports only the first fault of each kind on a stream, since the rest follow from it.
func (c *checker) checkMessages(s *load.Stream) {
	for i, m := range s.Messages {
		if m.Number != int64(i+1) {
			c.failStream(StreamOrder, s, "message %d came in place of %d, at %v", m.Number, i+1, m.At)
			break
		}
	}
	for _, m := range s.Messages {
		if len(c.record.Final) == 0 || m.Ticket < c.record.Final[0].Ticket {
			continue // from before the run, of which the record knows too little
		}
		if b := c.booking(m.Ticket); b == nil || b.Print != m.Print {
			c.failStream(NeverRolledBack, s, "message %d, at %v, showed a ticket %d that is not in the history", m.Number, m.At, m.Ticket)
			break
		}
	}
}

func (c *checker) checkSocketOrder(s *load.Stream) {
	for i := 1; i < len(s.Writes); i++ {
		earlier, later := c.effects[s.Writes[i-1]], c.effects[s.Writes[i]]
		if later != nil && (earlier == nil || earlier.Ticket > later.Ticket) {
			c.failStream(SocketOrder, s, "request %d made ticket %d, but request %d, sent before it, had made none by then", s.Writes[i], later.Ticket, s.Writes[i-1])
			return
		}
	}
}

// A StreamSummary describes the streams of a run.
type StreamSummary struct {
	Messages int            `json:"messages"`
	Replies  int            `json:"replies"`
	Reads    int            `json:"reads"`   // that followed a message
	Endings  map[string]int `json:"endings"` // such as "socket closed 1012" and "events left"
}

func (c *checker) summarizeStreams() {
	summary := &c.report.Streams
	summary.Endings = map[string]int{}
	for _, s := range c.record.Streams {
		ending := "events " + s.Ending.String()
		if s.Socket {
			ending = "socket " + s.Ending.String()
		}
		if s.CloseCode != 0 {
			ending += fmt.Sprint(" ", s.CloseCode)
		}
		summary.Endings[ending]++
		summary.Messages += len(s.Messages)
	}
	for i := range c.record.Attempts {
		if a := &c.record.Attempts[i]; a.Succeeded() && a.Traits.Has(load.OverSocket) {
			summary.Replies++
		} else if a.Succeeded() && a.Heard > 0 {
			summary.Reads++
		}
	}
}
