package check_test

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A bug is one way in which the fake breaks its word.
type bug string

const (
	rollsBack         bug = "rolls back half of its history"
	showsUncommitted  bug = "shows a booking that never commits"
	tearsBoards       bug = "reads the stalls of a board at different moments"
	dropsFromListing  bug = "loses a booking from the middle"
	forgetsKeys       bug = "forgets keys"
	runsRefused       bug = "runs a write and says 503"
	runsRefusedKeyed  bug = "runs a write, says 503, and replays it to the retry"
	runsDoubtfulLater bug = "runs a write after saying in-doubt"
	doubtsAnswered    bug = "says in-doubt about a write that it answered"
	changesReplay     bug = "changes a header in replays"
	hidesReplay       bug = "does not mark replays"
	dropsAnswers      bug = "says answer-gone at once"
	ignoresBody       bug = "replays for another body"
	ignoresCaller     bug = "replays for another caller"
	omitsRetryAfter   bug = "omits Retry-After"
	omitsKey          bug = "omits the key from a 504"
	omitsServedBy     bug = "omits Driftwell-Served-By"
	omitsErrorToken   bug = "omits the token from errors"
	resetsErrorToken  bug = "gives errors a token that covers nothing"
	omitsCookie       bug = "sets no cookie"
	plainErrors       bug = "has errors in plain text"
	trustsTokens      bug = "accepts damaged tokens"
	tearsState        bug = "lets the app see torn state"
	stopsReplicating  bug = "leaves a site behind for good"
)

// A stale view is up to fakeLagTickets behind; for bounded-staleness, also at most fakeLag.
const (
	fakeLagTickets = 200
	fakeLag        = 400 * time.Millisecond
)

type fakeBooking struct {
	ID        string `json:"id"`
	Ticket    int    `json:"ticket"`
	Stall     int    `json:"stall"`
	Sequence  int    `json:"sequence"`
	Reference string `json:"reference"`
	Customer  string `json:"customer"`
	at        time.Time
}

type fakeStall struct {
	LastTicket int           `json:"last_ticket,omitempty"`
	ID         int           `json:"id"`
	Bookings   int           `json:"bookings"`
	Latest     []fakeBooking `json:"latest,omitempty"`
}

type fakeAnswer struct {
	body, caller string // of the request
	inDoubt      bool
	status       int
	requestID    string
	booking      fakeBooking
}

// A fake is Driftwell and a booking app in one. Without a bug it keeps exactly the
// promises of its level, while being as stale and as unreliable as they allow.
type fake struct {
	level string
	bug   bug

	mu         sync.Mutex
	history    []fakeBooking
	byStall    map[int][]fakeBooking
	answers    map[string]*fakeAnswer
	postponed  []fakeBooking
	rolledBack bool
}

func newFake(level string, b bug) *fake {
	return &fake{level: level, bug: b, byStall: map[int][]fakeBooking{}, answers: map[string]*fakeAnswer{}}
}

// An exchange is one request at one site, with the session that it carries.
type exchange struct {
	*fake
	site        string
	w           http.ResponseWriter
	r           *http.Request
	wrote, read int
}

func (f *fake) gateway(site string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || r.URL.Path == "/.driftwell/health" {
			return
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		x := &exchange{fake: f, site: site, w: w, r: r}
		switch {
		case !x.readToken() && f.bug != trustsTokens:
			x.problem(400, "bad-token")
		case oneIn(20):
			x.problem(503, "starting")
		case r.Method == http.MethodPost:
			x.write(string(body))
		case r.URL.Path == "/bookings":
			x.list()
		default:
			x.board()
		}
	}
}

func oneIn(n int) bool { return rand.N(n) == 0 }

func token(wrote, read int) string {
	return fmt.Sprintf("%d.%d.%d", wrote, read, crc32.ChecksumIEEE(fmt.Append(nil, wrote, read)))
}

func (x *exchange) readToken() bool {
	text := x.r.Header.Get("Driftwell-Session")
	if cookie, err := x.r.Cookie("session"); err == nil {
		text = cookie.Value
	}
	_, _ = fmt.Sscanf(text, "%d.%d.", &x.wrote, &x.read)
	return text == "" || text == token(x.wrote, x.read)
}

func (x *exchange) send(status int, body any) {
	h := x.w.Header()
	if status < 500 || x.bug != omitsErrorToken {
		h.Set("Driftwell-Session", token(x.wrote, x.read))
	}
	if x.bug != omitsCookie {
		h.Set("Set-Cookie", "session="+token(x.wrote, x.read)+"; Path=/")
	}
	if x.bug != omitsServedBy {
		h.Set("Driftwell-Served-By", x.site)
	}
	h.Set("Driftwell-Primary", "west")
	h.Set("Server-Timing", "app;dur=1")
	x.w.WriteHeader(status)
	_ = json.NewEncoder(x.w).Encode(body)
}

func (x *exchange) problem(status int, code string) {
	x.w.Header().Set("Driftwell-Error", code)
	if x.bug != plainErrors {
		x.w.Header().Set("Content-Type", "application/problem+json")
	}
	if x.bug != omitsRetryAfter {
		x.w.Header().Set("Retry-After", "1")
	}
	if x.bug == resetsErrorToken {
		x.wrote, x.read = 0, 0
	}
	x.send(status, map[string]any{"title": code, "status": status})
}

func (x *exchange) write(body string) {
	key, caller := x.r.Header.Get("Idempotency-Key"), x.r.Header.Get("Authorization")
	if key == "" {
		key = fmt.Sprint("own-", rand.Uint64())
	}
	if saved := x.answers[key]; saved != nil && x.bug != forgetsKeys {
		x.replay(saved, body, caller)
		return
	}
	a := &fakeAnswer{body: body, caller: caller, status: 400, requestID: fmt.Sprint(rand.Uint64()), inDoubt: oneIn(30)}
	x.answers[key] = a
	_ = json.Unmarshal([]byte(body), &a.booking)
	_, _ = fmt.Sscanf(x.r.URL.Path, "/stalls/%d/", &a.booking.Stall)
	switch {
	case a.booking.Customer == "":
	case a.inDoubt && x.bug == runsDoubtfulLater:
		x.postponed = append(x.postponed, a.booking)
	case !a.inDoubt || oneIn(2):
		a.status, a.booking = 201, x.commit(a.booking)
	}
	switch {
	case oneIn(30):
		panic(http.ErrAbortHandler)
	case oneIn(20):
		if x.bug != omitsKey {
			x.w.Header().Set("Idempotency-Key", key)
		}
		x.problem(504, "outcome-unknown")
	case x.bug == runsRefused && oneIn(10), x.bug == runsRefusedKeyed && x.r.Header.Get("Idempotency-Key") != "" && oneIn(10):
		x.problem(503, "overloaded")
	default:
		x.answer(a)
	}
}

func (x *exchange) replay(a *fakeAnswer, body, caller string) {
	switch {
	case body != a.body && x.bug != ignoresBody, caller != a.caller && x.bug != ignoresCaller:
		x.problem(422, "key-reused")
	case x.bug == dropsAnswers:
		x.problem(409, "answer-gone")
	case x.bug == doubtsAnswered:
		x.problem(409, "in-doubt")
	default:
		if x.bug != hidesReplay {
			x.w.Header().Set("Idempotent-Replayed", "true")
		}
		if x.bug == changesReplay {
			a.requestID += "!"
		}
		x.answer(a)
	}
}

func (x *exchange) answer(a *fakeAnswer) {
	if a.inDoubt {
		x.problem(409, "in-doubt")
		return
	}
	x.wrote = max(x.wrote, a.booking.Ticket)
	x.w.Header().Set("X-Request-Id", a.requestID)
	x.w.Header()["Date"] = nil // or the server would make up another for each replay
	x.send(a.status, a.booking)
}

func (f *fake) commit(b fakeBooking) fakeBooking {
	if f.bug == rollsBack && len(f.history) == 300 && !f.rolledBack {
		for _, lost := range f.history[150:] {
			f.byStall[lost.Stall] = f.byStall[lost.Stall][:len(f.byStall[lost.Stall])-1]
		}
		f.history, f.rolledBack = f.history[:150], true
	}
	if len(f.postponed) > 1 {
		late := f.postponed[0]
		f.postponed = f.postponed[1:]
		f.commit(late)
	}
	b.ID, b.at = fmt.Sprint(rand.Uint64()), time.Now()
	b.Ticket, b.Sequence = len(f.history)+1, len(f.byStall[b.Stall])+1
	f.history, f.byStall[b.Stall] = append(f.history, b), append(f.byStall[b.Stall], b)
	return b
}

// view picks the last ticket that a read shows.
func (x *exchange) view() int {
	last := len(x.history)
	if x.bug == stopsReplicating && x.site == "east" {
		return min(last, 50)
	}
	floor := map[string]int{
		"linearizable": last, "read-your-writes": x.wrote, "monotonic-reads": x.read,
		"session": max(x.wrote, x.read), "causal": max(x.wrote, x.read), "sequential": max(x.wrote, x.read),
	}[x.level]
	if x.level == "bounded-staleness" {
		floor = sort.Search(last, func(i int) bool { return time.Since(x.history[i].at) < fakeLag })
	}
	if oneIn(2) {
		last = min(last, max(floor, last-rand.N(fakeLagTickets)))
	}
	x.read = max(x.read, last)
	return last
}

func (x *exchange) list() {
	after, _ := strconv.Atoi(x.r.URL.Query().Get("after"))
	last, page := x.view(), []fakeBooking{}
	for _, b := range x.history[min(after, last):last] {
		if b.Ticket != 100 || x.bug != dropsFromListing {
			page = append(page, b)
		}
	}
	x.send(200, map[string]any{"bookings": page})
}

func (x *exchange) board() {
	if x.bug == tearsState && oneIn(20) {
		x.send(500, "TORN STATE")
		return
	}
	last := x.view()
	if text, ok := strings.CutPrefix(x.r.URL.Path, "/stalls/"); ok {
		one := x.stall(text, last)
		one.LastTicket = last
		x.send(200, one)
		return
	}
	var stalls []fakeStall
	at := last
	for text := range strings.SplitSeq(x.r.URL.Query().Get("ids"), ",") {
		if stalls = append(stalls, x.stall(text, at)); x.bug == tearsBoards {
			at = last / 2
		}
	}
	x.send(200, map[string]any{"last_ticket": last, "stalls": stalls})
}

func (f *fake) stall(text string, last int) fakeStall {
	id, _ := strconv.Atoi(text)
	count, latest := 0, []fakeBooking{}
	for _, b := range f.byStall[id] {
		if b.Ticket <= last {
			count, latest = b.Sequence, append([]fakeBooking{b}, latest[:min(len(latest), 2)]...)
		}
	}
	if f.bug == showsUncommitted && count > 0 && oneIn(10) {
		latest[0].ID = "from a deposed primary"
	}
	return fakeStall{ID: id, Bookings: count, Latest: latest}
}
