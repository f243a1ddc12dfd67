package exchange

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/wire"
)

// IsOrdinary reports whether browsers or gateways add a field to any request by themselves. An app may take a login
// from a field of any other name.
func IsOrdinary(canonicalName string) bool {
	switch canonicalName {
	case "Accept", "Accept-Charset", "Accept-Encoding", "Accept-Language", "Cache-Control", "Content-Length", "Dnt",
		"If-Modified-Since", "If-None-Match", "Origin", "Pragma", "Priority", "Referer", "Save-Data",
		"Upgrade-Insecure-Requests", "User-Agent", "Via",
		"Sec-Fetch-Dest", "Sec-Fetch-Mode", "Sec-Fetch-Site", "Sec-Fetch-Storage-Access", "Sec-Fetch-User",
		"Sec-Gpc", "Sec-Purpose", "Sec-Speculation-Tags",
		"Sec-Ch-Ua", "Sec-Ch-Ua-Arch", "Sec-Ch-Ua-Bitness", "Sec-Ch-Ua-Form-Factors", "Sec-Ch-Ua-Full-Version",
		"Sec-Ch-Ua-Full-Version-List", "Sec-Ch-Ua-Mobile", "Sec-Ch-Ua-Model", "Sec-Ch-Ua-Platform",
		"Sec-Ch-Ua-Platform-Version", "Sec-Ch-Ua-Wow64",
		"Sec-Ch-Prefers-Color-Scheme", "Sec-Ch-Prefers-Reduced-Motion", "Sec-Ch-Prefers-Reduced-Transparency",
		"Sec-Ch-Device-Memory", "Sec-Ch-Dpr", "Sec-Ch-Viewport-Height", "Sec-Ch-Viewport-Width", "Sec-Ch-Width",
		"X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Port", "X-Forwarded-Proto", "X-Real-Ip":
		return true
	}
	return strings.HasPrefix(canonicalName, "Driftwell-") // No client's field of that name passes the gateway.
}

// NamesClientAddress reports whether apps may take a field for the client's address. Few proxies remove it.
func NamesClientAddress(canonicalName string) bool {
	switch canonicalName {
	case "Client-Ip", "X-Client-Ip", "True-Client-Ip", "X-Cluster-Client-Ip", "Cf-Connecting-Ip",
		"Fastly-Client-Ip", "Fly-Client-Ip", "X-Azure-Clientip", "X-Appengine-User-Ip", "X-Envoy-External-Address",
		"Proxy-Client-Ip", "Wl-Proxy-Client-Ip",
		"Forwarded-For", "X-Original-Forwarded-For", "X-Originating-Ip", "X-Remote-Ip", "X-Remote-Addr":
		return true
	}
	return false
}

// describesMessage reports whether a field is known to be about a request or its way, and not its sender.
func describesMessage(canonicalName string) bool {
	switch canonicalName {
	case "Content-Digest", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Md5", "Content-Range",
		"Content-Type", "Date", "Digest", "Early-Data", "Idempotency-Key", "If-Match", "If-Range", "If-Unmodified-Since",
		"Max-Forwards", "Prefer", "Range", "Repr-Digest", "X-Requested-With", "X-Idempotency-Key",
		"Device-Memory", "Downlink", "Ect", "Rtt", "Viewport-Width", //nolint:misspell // the effective connection type
		"Cdn-Loop", "Cf-Ipcountry", "Cf-Ray", "Cf-Visitor", "Forwarded", "Front-End-Https", "X-Amz-Cf-Id", "X-Amz-Date",
		"X-Azure-Ref", "X-Envoy-Internal", "X-Forwarded-Scheme", "X-Forwarded-Server", "X-Forwarded-Ssl", "X-Scheme",
		"X-Url-Scheme", "X-Varnish", "X-Queue-Start", "X-Request-Start", "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request":
		return true
	}
	return IsOrdinary(canonicalName) || NamesClientAddress(canonicalName)
}

// Every library has names of its own for these things, so they are known by the words in them.
var (
	attemptWords = []string{
		"attempt", "attempts", "retry", "retries", "redelivery", "timeout", "deadline", "timestamp",
		"trace", "traceid", "traceparent", "tracestate", "span", "spanid", "b3", "baggage", "correlation",
		"request-id", "requestid", "request-context", "datadog", "dynatrace", "instana", "newrelic", "sw8",
	}
	loginParts = []string{
		"account", "auth", "caller", "cert", "client", "credential", "customer", "email", "identity", "jwt", "key",
		"login", "org", "pass", "principal", "secret", "session", "tenant", "token", "user",
	}
)

// suggestsLogin reports whether a field's name has a word that logins often have.
func suggestsLogin(name string) bool {
	name = strings.ToLower(name)
	return slices.ContainsFunc(loginParts, func(part string) bool { return strings.Contains(name, part) })
}

// describesAttempt reports whether a field is for tracing or counting attempts, and so changes at a retry.
func describesAttempt(name string) bool {
	name = "-" + strings.ToLower(name) + "-"
	hasWord := func(word string) bool { return strings.Contains(name, "-"+word+"-") }
	return slices.ContainsFunc(attemptWords, hasWord) && !suggestsLogin(strings.ReplaceAll(name, "-client-", "-"))
}

// mayNameCaller reports whether an app could take a login from a field. It errs towards yes.
func mayNameCaller(canonicalName string) bool {
	return !describesMessage(canonicalName) && !describesAttempt(canonicalName)
}

// A Caller sums up the fields by which an app could know who sent a write, besides those in the write's fingerprint.
// A saved response goes only to a request with the same. It is empty for a request that has no such field.
type Caller string

// CallerOf errs towards taking a field for a login.
func CallerOf(key string, header http.Header) Caller {
	return sumUp(key, callerFields(header, func(string) bool { return true }))
}

// ReaderOf is [CallerOf] for the fields that a client can be asked to send with a read too.
func ReaderOf(key string, header http.Header) Caller {
	return sumUp(key, callerFields(header, func(name string) bool { return !guardsForms(name) }))
}

func sumUp(key string, fields wire.Writer) Caller {
	if len(fields) == 0 {
		return ""
	}
	fields.Text(key) // so that no two records show that they have one caller
	sum := sha256.Sum256(fields)
	return Caller(hex.EncodeToString(sum[:12]))
}

// guardsForms reports whether a field is such as X-Csrf-Token or X-Xsrf-Token, which goes with a cookie.
func guardsForms(name string) bool { return strings.Contains(name, "srf") }

// Logins encodes those fields of a [Caller] whose names suggest a login, which a client sends with its reads too.
func Logins(header http.Header) []byte {
	return callerFields(header, func(name string) bool { return suggestsLogin(name) && !guardsForms(name) })
}

func callerFields(header http.Header, counts func(name string) bool) (w wire.Writer) {
	var names []string
	for name := range header {
		inFingerprint := name == "Authorization" || name == "Cookie" || name == "X-Api-Key"
		if !inFingerprint && mayNameCaller(name) && counts(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		w.Text(name)
		w.Text(strings.Join(header[name], "\n"))
	}
	return w
}

// CallerFlag begins the name of a [Flag], which goes on with a [Caller].
const CallerFlag = "Driftwell-Caller-"

// Set notes the caller in the header of a response that is to be saved, or of a [Request.Recall].
func (c Caller) Set(h http.Header) { Flag(CallerFlag + string(c)).Set(h) }

// CallerIn returns what [Caller.Set] has noted.
func CallerIn(h http.Header) (_ Caller, found bool) {
	text, found := flagWithPrefix(h, CallerFlag)
	return Caller(text), found
}
