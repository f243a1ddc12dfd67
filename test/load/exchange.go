package load

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json" // the standard one was a tenth of the generator's work
	"github.com/zeebo/xxh3"
)

const (
	keyHeader      = "Idempotency-Key"
	maxAnswerBytes = 16 << 20
	maxDetailBytes = 200
)

// A request is what stays the same from one attempt to the next.
type request struct {
	number uint32
	kind   Kind
	home   *site
	due    time.Duration
	timed  bool
	// timeout is how long the current attempt waits, if that is less than usual.
	timeout time.Duration

	stalls    []int64 // sorted; a write has one
	body      []byte  // nil for a read
	reference string
	key       string
	caller    string
	invalid   bool // the app will turn it down

	heard    int64 // see [Attempt]
	rival    uint32
	prefix   string // of a queued write's path
	location string // of an inquiry
}

func (q *request) target() (method, path string) {
	switch {
	case q.location != "":
		return http.MethodGet, q.location
	case q.body != nil:
		return http.MethodPost, fmt.Sprintf("%s/stalls/%d/bookings", q.prefix, q.stalls[0])
	case len(q.stalls) == 1:
		return http.MethodGet, fmt.Sprintf("/stalls/%d", q.stalls[0])
	}
	ids := make([]string, len(q.stalls))
	for i, id := range q.stalls {
		ids[i] = strconv.FormatInt(id, 10)
	}
	return http.MethodGet, "/stalls?ids=" + strings.Join(ids, ",")
}

// An outcome is an attempt, with what its client needs of the answer to go on.
type outcome struct {
	Attempt
	header   http.Header
	namedKey string
}

// attempt sends q once, with the given headers, which it takes over. It records nothing.
func (r *Run) attempt(q *request, g *gateway, header http.Header) outcome {
	o := outcome{Attempt: Attempt{Request: q.number, Kind: q.kind, Gateway: g.index, Home: q.home.gateways[0].index, Due: q.due, Heard: q.heard, Rival: q.rival}}
	o.set(Timed, q.timed)
	o.set(FromBrowser, isBrowsers(header))
	if q.key != "" {
		o.Traits |= Keyed
		header.Set(keyHeader, q.key)
	}
	if q.body != nil {
		header.Set("Content-Type", "application/json")
		header.Set("Authorization", q.caller)
		if page := header.Get("Referer"); page != "" {
			header.Set("Origin", strings.TrimSuffix(page, "/"))
		}
	}
	method, path := q.target()
	o.Sent = r.Elapsed()
	m := message{method, path, r.hostFor(header), header, q.body}
	resp, body, err := r.roundTrip(g, m, cmp.Or(q.timeout, r.config.AttemptTimeout))
	o.Done = r.Elapsed()
	if err != nil {
		o.Fate, o.Detail = Lost, err.Error()
		o.set(Abandoned, q.timeout > 0 && o.Done-o.Sent >= q.timeout)
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
			o.Fate = NotSent
		}
		return o
	}
	o.observe(q, resp, body)
	return o
}

func (r *Run) roundTrip(g *gateway, m message, timeout time.Duration) (*http.Response, []byte, error) {
	_, reachable := g.state()
	return g.pool.exchange(reachable, m, time.Now().Add(timeout))
}

func (a *Attempt) set(t Traits, on bool) {
	if on {
		a.Traits |= t
	}
}

// observe notes what an answer holds. Whether that is allowed is for the checker to say.
func (o *outcome) observe(q *request, resp *http.Response, body []byte) {
	h := resp.Header
	o.header, o.Status = h, uint16(resp.StatusCode)
	o.Code, o.ServedBy, o.Primary = h.Get("Driftwell-Error"), h.Get("Driftwell-Served-By"), h.Get("Driftwell-Primary")
	o.set(Replayed, h.Get("Idempotent-Replayed") == "true")
	o.set(HasToken, h.Get(sessionHeader) != "")
	o.set(HasTiming, h.Get("Server-Timing") != "")
	o.Timing = parseTiming(h.Get("Server-Timing"))
	o.set(HasRetryAfter, h.Get("Retry-After") != "")
	switch {
	case o.Code != "":
		o.observeProblem(q, body)
	case o.Status == http.StatusAccepted:
		o.observeAccepted(q)
		return
	case q.body != nil || q.location != "":
		o.Digest = digest(resp, body)
		o.observeWrite(q, body)
	case o.Status == http.StatusOK:
		o.observeRead(q, body)
	}
	if !o.Traits.Has(Fits) {
		o.Detail = cmp.Or(o.Detail, string(body))
		o.Detail = o.Detail[:min(len(o.Detail), maxDetailBytes)]
	}
}

func (o *outcome) observeProblem(q *request, body []byte) {
	var problem struct {
		Title, Detail string
		Status        uint16
	}
	o.set(IsProblem, strings.HasPrefix(o.header.Get("Content-Type"), "application/problem+json") &&
		json.Unmarshal(body, &problem) == nil && problem.Title != "" && problem.Status == o.Status)
	o.Detail, o.namedKey = problem.Detail, o.header.Get(keyHeader)
	o.set(NamesKey, o.namedKey != "" && (q.key == "" || q.key == o.namedKey))
}

func (o *outcome) observeWrite(q *request, body []byte) {
	if q.invalid {
		o.set(Fits, o.Status == http.StatusBadRequest)
		return
	}
	var b booking
	if o.Status == http.StatusCreated && json.Unmarshal(body, &b) == nil {
		o.Ticket, o.Print = b.Ticket, b.print()
		o.set(Fits, b.Reference == q.reference && b.Stall == q.stalls[0])
	}
}

func (o *outcome) observeRead(q *request, body []byte) {
	var board struct {
		LastTicket int64 `json:"last_ticket"`
		stall
		Stalls []stall
	}
	if json.Unmarshal(body, &board) != nil {
		return
	}
	if len(q.stalls) == 1 {
		board.Stalls = []stall{board.stall}
	}
	o.Ticket = board.LastTicket
	for _, s := range board.Stalls {
		shown := Stall{ID: s.ID, Count: s.Bookings}
		for _, b := range s.Latest {
			shown.Latest = append(shown.Latest, b.print())
		}
		o.Stalls = append(o.Stalls, shown)
	}
	o.set(Fits, slices.EqualFunc(q.stalls, o.Stalls, func(id int64, s Stall) bool { return id == s.ID }))
}

// digest covers what a replay must repeat. The headers left out belong to one
// exchange or one connection. The apps set no cookies of their own.
func digest(resp *http.Response, body []byte) uint64 {
	sum := xxh3.HashSeed(body, uint64(resp.StatusCode))
	for name, values := range resp.Header {
		switch name {
		case "Connection", "Content-Length", "Idempotent-Replayed", keyHeader, "Server-Timing", "Set-Cookie":
		default:
			if !strings.HasPrefix(name, "Driftwell-") {
				sum += xxh3.HashString(name + ":" + strings.Join(values, "\n"))
			}
		}
	}
	return sum
}

// stall and booking are the app's JSON.
type stall struct {
	ID, Bookings int64
	Latest       []booking
}

type booking struct {
	Ticket, Stall, Sequence            int64
	ID, Reference, Customer, Day, Note string
	CreatedAt                          string `json:"created_at"`
}

func (b booking) print() uint32 {
	text := strings.Join([]string{b.ID, b.Reference, b.Customer, b.Day, b.Note, b.CreatedAt}, "\x00")
	return uint32(xxh3.HashStringSeed(text, uint64(b.Ticket<<40^b.Sequence<<16^b.Stall)))
}
