package cache

import (
	"iter"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

// Terms are what a response's header allows a shared cache. The zero value says nothing.
type Terms struct {
	// Private forbids keeping the response, even on a static route.
	Private bool
	// Public lets it pass between logins. Unlike in RFC 9111, no other directive implies that.
	Public bool
	// Lifetime is how much longer the response is fresh.
	Lifetime time.Duration
}

// IsFresh reports whether the header lets a shared cache serve the response without asking the app.
func (t Terms) IsFresh() bool { return !t.Private && t.Lifetime > 0 }

// TermsOf reads a response's header. Where directives disagree or are malformed, the strictest reading wins.
func TermsOf(h http.Header) Terms {
	t := Terms{Private: h["Set-Cookie"] != nil || h["Clear-Site-Data"] != nil}
	var forAll, forShared shortest
	mustAsk, quotes := false, 0
	for directive := range items(h["Cache-Control"]) {
		switch name, value, _ := strings.Cut(directive, "="); strings.ToLower(strings.TrimSpace(name)) {
		case "private", "no-store":
			t.Private = true
		case "no-cache":
			mustAsk = true
		case "public":
			t.Public = t.Public || quotes%2 == 0 // not as a word in another directive's value
		case "max-age":
			forAll.add(seconds(value))
		case "s-maxage":
			forShared.add(seconds(value))
		}
		quotes += strings.Count(directive, `"`)
	}
	for _, name := range [...]string{"Cdn-Cache-Control", "Surrogate-Control"} { // Here they can only forbid.
		control := strings.ToLower(strings.Join(h[name], ","))
		t.Private = t.Private || strings.Contains(control, "private") || strings.Contains(control, "no-store")
		mustAsk = mustAsk || strings.Contains(control, "no-cache")
	}
	switch {
	case mustAsk:
	case forShared.given:
		t.Lifetime = forShared.time
	case forAll.given:
		t.Lifetime = forAll.time
	case h["Expires"] != nil: // Both dates are by the app's clock.
		expires, expiresErr := http.ParseTime(h.Get("Expires"))
		if date, err := http.ParseTime(h.Get("Date")); err == nil && expiresErr == nil {
			t.Lifetime = expires.Sub(date)
		}
	}
	if t.Lifetime > 0 {
		t.Lifetime -= seconds(h.Get("Age"))
	}
	return t
}

// shortest is the least of the times that were added.
type shortest struct {
	given bool
	time  time.Duration
}

func (s *shortest) add(d time.Duration) {
	if !s.given || d < s.time {
		*s = shortest{true, d}
	}
}

// seconds is zero for what is no number.
func seconds(text string) time.Duration {
	n, _ := strconv.ParseUint(strings.Trim(text, `"`), 10, 31) // One that is too large becomes the largest.
	return time.Duration(n) * time.Second
}

// items yields the members of a field that is a list.
func items(lines []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, line := range lines {
			for item := range strings.SplitSeq(line, ",") {
				if item = strings.TrimSpace(item); item != "" && !yield(item) {
					return
				}
			}
		}
	}
}

// MayHaveCredentials errs towards yes, since an app may take a key from a header of any name.
func MayHaveCredentials(request http.Header) bool {
	for name := range request {
		if !exchange.IsOrdinary(name) {
			return true
		}
	}
	return false
}

const (
	addressField = "X-Real-Ip"
	// strangersAddress is no client's, since RFC 7526 has retired its network. Unlike those that are kept for
	// documents, it is not one that libraries call private.
	strangersAddress = "192.88.99.99"
)

// Anonymous returns a copy of a request's header that has no credentials, and does not say where its client is.
func Anonymous(request http.Header) http.Header {
	request = request.Clone()
	maps.DeleteFunc(request, func(name string, _ []string) bool { return !exchange.IsOrdinary(name) })
	delete(request, "Referer")
	request.Set(addressField, strangersAddress)
	request.Set("X-Forwarded-For", strangersAddress)
	return request
}

// maySteer reports whether a framework may take orders from a field, and not name it in Vary.
// With such a field one client could have an empty file kept for everybody.
func maySteer(name string) bool {
	return !exchange.IsOrdinary(name) && name != "Cookie" && name != "Authorization"
}

// TrimStatic removes such fields from a request on a static route, so that its response can be kept.
func TrimStatic(request http.Header) {
	maps.DeleteFunc(request, func(name string, _ []string) bool { return maySteer(name) })
}

// asksAfresh reports whether a request limits the age of its response, as a reload does.
func asksAfresh(request http.Header) bool {
	return request["Cache-Control"] != nil || request["Pragma"] != nil
}

// IsPlainGet reports whether a request is of the only kind whose responses are kept.
func IsPlainGet(r *http.Request) bool {
	for _, name := range [...]string{"Range", "If-Match", "If-Unmodified-Since", "Upgrade"} {
		if r.Header[name] != nil {
			return false
		}
	}
	return r.Method == http.MethodGet && r.ContentLength == 0
}
