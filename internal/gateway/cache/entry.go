package cache

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

// An Entry is one kept response. It never changes. Its times are on the caller's monotonic clock.
type Entry struct {
	// The response shows all writes up to MinVersion, and none after Version. It may lack those between, since the
	// primary gives a read the version of any write that it overlapped.
	MinVersion, Version id.Version
	// Timeless says that no write can change the response, since it is static or immutable.
	Timeless bool

	static   bool
	terms    Terms
	storedAt time.Duration
	// selectors are the fields of its request on which the response depends. Those that were absent are nil.
	selectors http.Header

	status      int
	header      http.Header
	body        []byte
	primary     id.Site
	primaryNode id.Node
}

// NewEntry returns a copy of the response to a plain GET, or nil if it may not be kept. request is what the app got.
// committed is a version that had committed before the request was sent.
func NewEntry(request http.Header, committed id.Version, a *exchange.Answer, static bool, now time.Duration) *Entry {
	terms := TermsOf(a.Header)
	// A static 304 is kept too, or browsers that have the file would each go to the app until a new one came.
	isValidation := static && a.Status == http.StatusNotModified
	switch {
	case a.Stream != nil, a.Body.Len() > MaxBodyBytes, a.Status != http.StatusOK && !isValidation, terms.Private:
		return nil
	case slices.ContainsFunc(slices.Collect(maps.Keys(request)), maySteer):
		return nil
	case static:
	case !terms.IsFresh(), !terms.Public && mayHaveCredentials(request):
		return nil
	case strings.Contains(strings.ToLower(strings.Join(request["Cache-Control"], ",")), "no-store"):
		return nil
	}
	// Many apps forget to name Origin and Accept-Encoding.
	names := append(slices.Collect(items(a.Header["Vary"])), "Origin")
	if a.Header["Content-Encoding"] != nil {
		names = append(names, "Accept-Encoding")
	}
	if isValidation {
		names = append(names, "If-None-Match", "If-Modified-Since")
	}
	body, err := a.Body.Bytes()
	if err != nil || slices.Contains(names, "*") {
		return nil
	}
	header := detach(a.Header)
	// The member's flags were true only of that request.
	maps.DeleteFunc(header, func(name string, _ []string) bool { return strings.HasPrefix(name, "Driftwell-") })
	selectors := http.Header{}
	for _, name := range names {
		selectors[http.CanonicalHeaderKey(name)] = request.Values(name)
	}
	return &Entry{
		MinVersion: min(committed, a.Version), Version: a.Version, Timeless: static || terms.Immutable,
		static: static, terms: terms, storedAt: now, selectors: detach(selectors),
		status: a.Status, header: header, body: bytes.Clone(body), primary: a.Primary, primaryNode: a.PrimaryNode,
	}
}

// detach copies a header's text too, which may be part of a far larger buffer.
func detach(h http.Header) http.Header {
	own := make(http.Header, len(h))
	for name, values := range h.Clone() {
		for i := range values {
			values[i] = strings.Clone(values[i])
		}
		own[strings.Clone(name)] = values
	}
	return own
}

func (e *Entry) bytes() int64 {
	heads := exchange.HeadMemoryBytes(e.header, 0) + exchange.HeadMemoryBytes(e.selectors, 0)
	return overheadBytes + heads + int64(len(e.body))
}

func (e *Entry) isForSameRequests(other *Entry) bool {
	return maps.EqualFunc(e.selectors, other.selectors, slices.Equal)
}

// Suits reports whether HTTP's rules let the entry answer a plain GET, which the app would get with that header.
func (e *Entry) Suits(request http.Header, now time.Duration) bool {
	for name, values := range e.selectors {
		if !slices.Equal(request[name], values) {
			return false
		}
	}
	if e.static {
		return true
	}
	isFresh := now-e.storedAt < e.terms.Lifetime && !asksAfresh(request)
	return isFresh && (e.terms.Public || !mayHaveCredentials(request))
}

// Answer returns the response to a request that the entry suits.
func (e *Entry) Answer(request http.Header, now time.Duration) *exchange.Answer {
	a := &exchange.Answer{
		Status: e.status, Header: e.header.Clone(), Version: e.Version, Primary: e.primary, PrimaryNode: e.primaryNode,
	}
	if e.isUnchangedFor(request) {
		a.Status = http.StatusNotModified
	} else {
		a.Body = exchange.NewBody(e.body)
	}
	a.Header.Add("Cache-Status", "Driftwell; hit")
	age := now - e.storedAt
	if !e.static {
		a.Header.Set("Age", strconv.FormatInt(int64((seconds(e.header.Get("Age"))+age)/time.Second), 10))
		return a
	}
	for _, name := range [...]string{"Date", "Expires"} { // as the app would set them now
		if date, err := http.ParseTime(e.header.Get(name)); err == nil {
			a.Header.Set(name, date.Add(age).Format(http.TimeFormat))
		}
	}
	return a
}

// isUnchangedFor reports whether a request says that its client has this response already.
func (e *Entry) isUnchangedFor(request http.Header) bool {
	if request["If-None-Match"] == nil {
		// Only the same date will do, since after a rollback a file is older than the client's.
		modified := e.header.Get("Last-Modified")
		return modified != "" && modified == request.Get("If-Modified-Since")
	}
	own := strings.TrimPrefix(e.header.Get("Etag"), "W/")
	for tag := range items(request["If-None-Match"]) {
		if tag == "*" || own != "" && strings.TrimPrefix(tag, "W/") == own {
			return true
		}
	}
	return false
}
