package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// A story is a short record, written by hand, in which every promise is kept. Each bug changes one thing in it.
type story struct{ load.Record }

// A plantedBug must break its rule.
type plantedBug struct {
	rule  check.Rule
	plant func(*story)
}

func newStory() *story {
	return &story{load.Record{Header: load.Header{Level: "session", Gateways: []load.Gateway{{Site: "west"}}}, Complete: true}}
}

// add puts an attempt after all the others, with the headers that a gateway adds.
func (s *story) add(a load.Attempt) {
	a.Sent = time.Duration(len(s.Attempts)) * time.Second
	a.Done, a.ServedBy, a.Primary = a.Sent+time.Millisecond, "west", "west"
	a.Traits |= load.HasToken | load.HasTiming
	if a.Code != "" {
		a.Traits |= load.IsProblem | load.HasRetryAfter
	} else if a.Status != 202 {
		a.Traits |= load.Fits
	}
	s.Attempts = append(s.Attempts, a)
}

// run appends a request's booking to the history. A booking's print is its request's number.
func (s *story) run(request uint32) {
	ticket := int64(len(s.Final) + 1)
	s.Final = append(s.Final, load.Booking{Ticket: ticket, Stall: 1, Sequence: ticket, Request: request, Print: request})
}

// last returns the latest attempt of that kind at a request.
func (s *story) last(request uint32, kind load.Kind) *load.Attempt {
	for i, a := range slices.Backward(s.Attempts) {
		if a.Request == request && a.Kind == kind {
			return &s.Attempts[i]
		}
	}
	panic("the story has no such attempt")
}

func (s *story) answer(request uint32, kind load.Kind, status uint16, code string) {
	a := s.last(request, kind)
	a.Status, a.Code, a.Ticket, a.Traits = status, code, 0, load.HasToken|load.IsProblem
}

func testPlantedBugs(t *testing.T, tell func() *story, bugs map[string]plantedBug) {
	violations := func(t *testing.T, s *story) *check.Report {
		report := judge(t, &s.Record, check.Options{})
		report.Violations = slices.DeleteFunc(report.Violations, func(v check.Violation) bool { return v.Rule == check.EnoughEvidence })
		return report
	}
	if err := violations(t, tell()).Err(); err != nil {
		t.Fatalf("with no bug: %v", err)
	}
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			s := tell()
			bug.plant(s)
			wantBroken(t, violations(t, s), bug.rule)
		})
	}
}

// streamStory has a WebSocket on which requests 2 to 5 are sent. Two get replies, and a third
// runs, before a failover. Events show the same bookings until their gateway dies.
func streamStory() *story {
	s := newStory()
	s.add(load.Attempt{Request: 1, Kind: load.Write, Status: 201, Ticket: 1, Print: 1})
	s.add(load.Attempt{Request: 2, Kind: load.Write, Traits: load.OverSocket, Status: 201, Ticket: 2, Print: 2})
	s.add(load.Attempt{Request: 3, Kind: load.Write, Traits: load.OverSocket, Status: 201, Ticket: 3, Print: 3})
	s.add(load.Attempt{Request: 4, Kind: load.Write, Traits: load.OverSocket, Fate: load.Lost})
	s.add(load.Attempt{Request: 5, Kind: load.Write, Traits: load.OverSocket, Fate: load.Lost})
	s.add(load.Attempt{Request: 6, Kind: load.Read, Status: 200, Ticket: 3, Heard: 3})
	for request := range uint32(4) {
		s.run(request + 1)
	}
	messages := []load.Message{{Number: 1, Ticket: 2, Print: 2}, {Number: 2, Ticket: 3, Print: 3}, {Number: 3, Ticket: 4, Print: 4}}
	s.Streams = []load.Stream{
		{Socket: true, Status: 101, Messages: messages, Writes: []uint32{2, 3, 4, 5}, Ending: load.Closed, CloseCode: 1012, GatewayLived: true},
		{Status: 200, Messages: slices.Clone(messages), Ending: load.Severed},
		{Socket: true, Status: 101, Ending: load.Severed},
		{Socket: true, Status: 503, Code: "unavailable"},
	}
	return s
}

func TestPlantedBugsInStreams(t *testing.T) {
	testPlantedBugs(t, streamStory, map[string]plantedBug{
		"a message leaves before its commit":         {check.NeverRolledBack, func(s *story) { s.Final = s.Final[:3] }},
		"and its ticket then goes to another":        {check.NeverRolledBack, func(s *story) { s.Streams[1].Messages[2].Print = 99 }},
		"a reply leaves before its commit":           {check.Saved, func(s *story) { s.Final, s.Streams = s.Final[:2], nil }},
		"a message is doubled":                       {check.StreamOrder, func(s *story) { s.Streams[1].Messages[2] = s.Streams[1].Messages[1] }},
		"messages pass each other":                   {check.StreamOrder, func(s *story) { slices.Reverse(s.Streams[1].Messages[1:]) }},
		"a message is dropped":                       {check.StreamOrder, func(s *story) { s.Streams[1].Messages = s.Streams[1].Messages[1:] }},
		"a stream is reconnected in silence":         {check.StreamOrder, func(s *story) { s.Streams[0].Messages[2].Number = 1 }},
		"a message is spliced with another":          {check.StreamOrder, func(s *story) { s.Streams[1].Ending = load.Garbled }},
		"a client's bytes are replayed":              {check.AtMostOnce, func(s *story) { s.run(4) }},
		"a client's bytes are skipped":               {check.SocketOrder, func(s *story) { s.Final[3].Request = 5 }},
		"a client's bytes pass each other":           {check.SocketOrder, func(s *story) { s.run(4); s.Final[3].Request = 5 }},
		"a failover drops the connection":            {check.ClosesCleanly, func(s *story) { s.Streams[0].Ending = load.Severed }},
		"a failover closes with another code":        {check.ClosesCleanly, func(s *story) { s.Streams[0].CloseCode = 1011 }},
		"a failover leaves the stream open and mute": {check.Converges, func(s *story) { s.Streams[0].Ending = load.Stalled }},
		"a read ignores its client's stream":         {check.ReadsFollowStream, func(s *story) { s.last(6, load.Read).Ticket = 2 }},
		"a stream runs at a reader":                  {check.Contract, func(s *story) { s.Streams[1].ServedBy = "east" }},
		"a WebSocket is not supported":               {check.Contract, func(s *story) { s.Streams[3].Status = 501 }},
	})
}

// The requests of queueStory.
const (
	delivered uint32 = iota + 1
	winner           // it shares its key with the loser
	loser
	doubted
	refused
	turnedDown // by the app
)

func queueStory() *story {
	s := newStory()
	rivals := map[uint32]uint32{winner: loser, loser: winner}
	for _, request := range []uint32{delivered, winner, loser, doubted, turnedDown} {
		s.add(load.Attempt{Request: request, Kind: load.Queued, Rival: rivals[request], Status: 202, Traits: load.Receipt | load.NamesKey})
		s.add(load.Attempt{Request: request, Kind: load.Inquiry, Rival: rivals[request], Status: 202})
		s.add(load.Attempt{Request: request, Kind: load.Prying, Status: 404, Code: "unknown-request"})
	}
	s.add(load.Attempt{Request: refused, Kind: load.Queued, Status: 503, Code: "unavailable"})
	s.run(delivered)
	s.run(winner)
	s.add(load.Attempt{Request: delivered, Kind: load.Inquiry, Status: 201, Ticket: 1, Print: delivered})
	s.add(load.Attempt{Request: winner, Kind: load.Inquiry, Rival: loser, Status: 201, Ticket: 2, Print: winner})
	s.add(load.Attempt{Request: loser, Kind: load.Inquiry, Rival: winner, Status: 409, Code: "key-reused"})
	s.add(load.Attempt{Request: doubted, Kind: load.Inquiry, Status: 409, Code: "in-doubt"})
	s.add(load.Attempt{Request: turnedDown, Kind: load.Inquiry, Status: 400})
	s.Queue.Ended = []load.Listing{{Reason: "key-reused", Request: loser}, {Reason: "in-doubt", Request: doubted}}
	return s
}

func TestPlantedBugsInQueuedWrites(t *testing.T) {
	list := func(s *story, request uint32, reason string) {
		s.Queue.Ended = append(s.Queue.Ended, load.Listing{Reason: reason, Request: request})
	}
	testPlantedBugs(t, queueStory, map[string]plantedBug{
		"a write is lost with its holder":        {check.RunsOrIsListed, func(s *story) { s.Final[0].Request = 0 }},
		"one in doubt is dropped":                {check.RunsOrIsListed, func(s *story) { s.Queue.Ended = s.Queue.Ended[:1] }},
		"one in doubt that ran is dropped":       {check.RunsOrIsListed, func(s *story) { s.run(doubted); s.Queue.Ended = s.Queue.Ended[:1] }},
		"a reused key is not reported":           {check.RunsOrIsListed, func(s *story) { s.Queue.Ended = s.Queue.Ended[1:] }},
		"a write is never delivered":             {check.RunsOrIsListed, func(s *story) { s.Queue.Waiting = 1 }},
		"both holders deliver":                   {check.AtMostOnce, func(s *story) { s.run(delivered) }},
		"a refused write is delivered":           {check.RefusedIsVoid, func(s *story) { s.run(refused) }},
		"a refused write is kept":                {check.RefusedIsVoid, func(s *story) { list(s, refused, "in-doubt") }},
		"both requests with one key run":         {check.KeyRunsOnce, func(s *story) { s.run(loser) }},
		"the request that ran is reported":       {check.ListingIsTrue, func(s *story) { list(s, winner, "key-reused") }},
		"a retry is taken for a reuse":           {check.ListingIsTrue, func(s *story) { s.Queue.Ended[1].Reason = "key-reused" }},
		"a refused write uses up its key":        {check.RefusedIsVoid, func(s *story) { s.last(loser, load.Queued).Rival = refused }},
		"a listing has lost its body":            {check.ListingIsTrue, func(s *story) { list(s, 0, "expired") }},
		"a 202 has no Location":                  {check.Contract, func(s *story) { s.last(delivered, load.Queued).Traits &^= load.Receipt }},
		"a Location is forgotten":                {check.LocationIsTrue, func(s *story) { s.answer(delivered, load.Inquiry, 404, "unknown-request") }},
		"a Location says 202 for ever":           {check.LocationIsTrue, func(s *story) { s.last(doubted, load.Inquiry).Traits |= load.Overdue }},
		"a Location gives the rival's answer":    {check.LocationIsTrue, func(s *story) { s.answer(loser, load.Inquiry, 201, "") }},
		"a Location denies a run":                {check.LocationIsTrue, func(s *story) { s.answer(winner, load.Inquiry, 409, "key-reused") }},
		"a Location shows what is rolled back":   {check.Saved, func(s *story) { s.Final[0].Print = 99 }},
		"a stranger gets the answer":             {check.LocationIsPrivate, func(s *story) { s.answer(delivered, load.Prying, 201, "") }},
		"a stranger learns that a write waits":   {check.LocationIsPrivate, func(s *story) { s.answer(doubted, load.Prying, 202, "") }},
		"a stranger learns that one is in doubt": {check.LocationIsPrivate, func(s *story) { s.answer(doubted, load.Prying, 409, "in-doubt") }},
	})
}
