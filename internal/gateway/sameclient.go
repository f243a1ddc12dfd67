package gateway

// Without keep_alive, a connection to the app carries the requests of one client only. A client's own connection does
// not show who that is, since it may be a load balancer's which nobody has declared. Nor do equal headers: a URL may
// hold a secret, and a response may hand one out. So two reads count as one client's only if they also have one login.

import (
	"crypto/rand"
	"hash/maphash"
	"net/http"
	"strings"
	"sync"

	"github.com/driftwell/driftwell/internal/exchange"
)

// minLoginBytes is the length of the shortest value that is taken for one client's secret.
const minLoginBytes = 16

var senderSeed = maphash.MakeSeed()

// lastSender is who sent the latest read on a connection.
type lastSender struct {
	mu  sync.Mutex
	sum uint64
	// name is random, and is made when a second read in a row has that sum.
	name string
}

// nameSender lets a read follow its client's earlier ones on a connection to the app.
func (v *clientRequest) nameSender(req *exchange.Request) {
	// A static read's response is shown to other clients.
	isPlainRead := !req.Write && !v.isStatic && req.Method == http.MethodGet && v.r.ContentLength == 0
	if !isPlainRead || v.svc.Spec.KeepAlive || !hasLogin(v.r) {
		return
	}
	if name := connectionOf(v.r).sender.follow(sumSender(v.r)); name != "" {
		req.SetSender(name)
	}
}

// follow returns no name for a client's first read, which is often its last.
func (s *lastSender) follow(sum uint64) (name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sum != s.sum {
		s.sum, s.name = sum, ""
	} else if s.name == "" {
		s.name = rand.Text()
	}
	return s.name
}

// hasLogin errs towards no.
func hasLogin(r *http.Request) bool {
	if values := r.Header["Authorization"]; len(values) > 0 && len(values[0]) >= minLoginBytes {
		return true
	}
	for name, value := range cookiesOf(r) {
		if len(value) < minLoginBytes || isSessionCookie(name) { // Many clients have the same token.
			continue
		}
		name = strings.ToLower(name)
		isJar := name == strings.ToLower(hostPrefix+nameCookie)
		if isJar || strings.Contains(name, "sess") || strings.HasSuffix(name, "sid") {
			return true
		}
	}
	return false
}

// sumSender covers all that could tell two senders apart, including what a proxy has added and the app will not see.
func sumSender(r *http.Request) (sum uint64) {
	add := func(name, value string) { sum += maphash.Comparable(senderSeed, [2]string{name, value}) }
	add("", r.Host)
	if exchange.SuggestsLogin(r.URL.RawQuery) {
		add("?", r.URL.RawQuery)
	}
	for name, values := range r.Header {
		if name != "Cookie" && !differsByRequest(name) {
			add(name, strings.Join(values, "\n"))
		}
	}
	for name, value := range cookiesOf(r) {
		if !isSessionCookie(name) {
			add(";"+name, value)
		}
	}
	return sum
}

// differsByRequest reports whether one client's reads usually differ in a field, which holds no login.
func differsByRequest(canonicalName string) bool {
	switch canonicalName {
	case headerSession, "Accept", "Accept-Encoding", "Cache-Control", "Content-Type", "If-Modified-Since", "If-None-Match",
		"If-Range", "Origin", "Pragma", "Priority", "Range", "Referer", "Upgrade-Insecure-Requests",
		"Baggage", "Traceparent", "Tracestate", "X-Request-Id", "X-Requested-With":
		return true
	}
	return strings.HasPrefix(canonicalName, "Sec-Fetch-")
}
