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
	// Static says that the response depends on its release alone.
	Static bool
	// OnlyFor is the address to which the app gave a static response, unless that was a stranger's.
	OnlyFor string

	scope    Scope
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

// A Fetch is a plain GET that has gone to the app.
type Fetch struct {
	Scope Scope
	// Header is what the app got.
	Header http.Header
	Static bool
	// Committed is a version that had committed before the request was sent.
	Committed id.Version
	// SentAt is when the response's age begins.
	SentAt time.Duration
}

// IsKeepable reports whether a response is of a kind that is kept, if its request allows that.
func IsKeepable(a *exchange.Answer, static bool) bool {
	// A static 304 is kept too, or browsers that have the file would each go to the app until a new one came.
	hasFile := a.Status == http.StatusOK || static && a.Status == http.StatusNotModified
	isBuffered := a.Stream == nil && !a.Body.IsPassing()
	return hasFile && isBuffered && a.Body.Len() <= MaxBodyBytes && !TermsOf(a.Header).Private
}

// NewEntry returns a copy of a response, or nil if it may not be kept.
func NewEntry(f Fetch, a *exchange.Answer) *Entry {
	request, terms := f.Header, TermsOf(a.Header)
	switch {
	case !IsKeepable(a, f.Static), slices.ContainsFunc(slices.Collect(maps.Keys(request)), maySteer):
		return nil
	case MayHaveCredentials(request) && (f.Static || !terms.Public): // File servers say "public" behind a login too.
		return nil
	case f.Static:
	case !terms.IsFresh(), strings.Contains(strings.ToLower(strings.Join(request["Cache-Control"], ",")), "no-store"):
		return nil
	}
	// Many apps forget to name Origin and Accept-Encoding.
	names := append(slices.Collect(items(a.Header["Vary"])), "Origin")
	if a.Header["Content-Encoding"] != nil {
		names = append(names, "Accept-Encoding")
	}
	if a.Status == http.StatusNotModified {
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
	f.Scope.Host = strings.Clone(f.Scope.Host)
	var onlyFor string
	if address := request.Get(addressField); f.Static && address != strangersAddress {
		onlyFor = strings.Clone(address)
	}
	return &Entry{
		MinVersion: min(f.Committed, a.Version), Version: a.Version, Static: f.Static, OnlyFor: onlyFor,
		scope: f.Scope, terms: terms, storedAt: f.SentAt, selectors: detach(selectors),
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

// replaces reports whether the entry is for all the requests that an older one is for.
func (e *Entry) replaces(old *Entry) bool {
	return e.scope == old.scope && e.isFor(old.OnlyFor) && maps.EqualFunc(e.selectors, old.selectors, slices.Equal)
}

func (e *Entry) isFor(address string) bool { return e.OnlyFor == "" || e.OnlyFor == address }

// Suits reports whether HTTP's rules let the entry answer a plain GET, which the app would get with that header.
func (e *Entry) Suits(scope Scope, request http.Header, now time.Duration) bool {
	if scope != e.scope || !e.isFor(request.Get(addressField)) {
		return false
	}
	for name, values := range e.selectors {
		if !slices.Equal(request[name], values) {
			return false
		}
	}
	if e.Static {
		return true
	}
	isFresh := now-e.storedAt < e.terms.Lifetime && !asksAfresh(request)
	return isFresh && (e.terms.Public || !MayHaveCredentials(request))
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
	if !e.Static {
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
