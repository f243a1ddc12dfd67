package gateway

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"github.com/driftwell/driftwell/internal/exchange"
)

// Proxies are the networks of the operator's load balancers. Only they are
// believed about who the client is and whether it used HTTPS.
type Proxies []netip.Prefix

func (p Proxies) include(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(address) })
}

// isSecure reports whether the client used HTTPS, which a proxy may have ended.
func (p Proxies) isSecure(r *http.Request) bool {
	said := r.Header["X-Forwarded-Proto"] // A proxy may add its line after a client's own.
	return r.TLS != nil || len(said) > 0 && said[len(said)-1] == "https" && p.include(exchange.ParseAddress(r.RemoteAddr))
}

// clientOf returns what [exchange.Request.Client] will say of r.
func (p Proxies) clientOf(r *http.Request) string {
	first, _, _ := strings.Cut(p.chain(r.Header["X-Forwarded-For"], exchange.ParseAddress(r.RemoteAddr)), ",")
	return exchange.ClientAt(first)
}

// setForwarded makes h, a copy of r's header, say where r came from, and removes
// all that a client could have put there to pose as Driftwell or as a proxy.
func (p Proxies) setForwarded(h http.Header, r *http.Request, vouched []string) {
	sender := exchange.ParseAddress(r.RemoteAddr)
	trusted := p.include(sender)
	for name := range h {
		plain := name
		if !isPlainName(name) {
			plain = strings.Map(asInCGI, name)
		}
		alias := plain != name
		if alias {
			plain = http.CanonicalHeaderKey(plain)
		}
		isRewritten := plain == "X-Forwarded-For" || exchange.NamesClientAddress(plain)
		isBelieved := trusted && !alias && (isRewritten || slices.Contains(vouched, plain))
		// Under CGI a Proxy field becomes HTTP_PROXY, which redirects the app's own calls.
		if isReserved(plain) || plain == "Proxy" || replacesPath(plain) ||
			(isFromProxy(plain) || isRewritten) && !isBelieved || alias && isInterpreted(plain) {
			delete(h, name)
		}
	}
	set, client := fieldSetter(h, 4), ""
	if sender.IsValid() { // Otherwise it is not trusted either, and the field is gone.
		chain := p.chain(h["X-Forwarded-For"], sender)
		set("X-Forwarded-For", chain)
		client, _, _ = strings.Cut(chain, ",")
	}
	set("X-Real-Ip", client)
	if trusted { // A proxy passes on such fields as it does not know.
		for name := range h {
			if exchange.NamesClientAddress(name) {
				h[name] = []string{client}
			}
		}
	}
	set("X-Forwarded-Host", r.Host)
	if p.isSecure(r) {
		set("X-Forwarded-Proto", "https")
	} else {
		set("X-Forwarded-Proto", "http")
	}
}

// isPlainName reports whether a name has only ASCII's letters, digits and hyphens, as nearly all do.
func isPlainName(name string) bool {
	for _, b := range []byte(name) {
		isLetter := 'a' <= b|0x20 && b|0x20 <= 'z'
		if !isLetter && b != '-' && (b < '0' || b > '9') {
			return false
		}
	}
	return true
}

// asInCGI makes a hyphen of all punctuation, which CGI and the interfaces derived from it do not tell apart.
func asInCGI(r rune) rune {
	if unicode.IsLetter(r) || unicode.IsDigit(r) {
		return r
	}
	return '-'
}

// chain returns the addresses from the client's to the sender's. It believes each
// one that a proxy added, and drops whatever the client claimed to come before it.
func (p Proxies) chain(claimed []string, sender netip.Addr) string {
	if len(claimed) == 0 {
		return sender.String()
	}
	hops := []string{sender.String()}
	for _, text := range slices.Backward(strings.Split(strings.Join(claimed, ","), ",")) {
		earlier := exchange.ParseAddress(strings.TrimSpace(text))
		if !earlier.IsValid() || !p.include(sender) {
			break
		}
		hops, sender = append(hops, earlier.String()), earlier
	}
	slices.Reverse(hops)
	return strings.Join(hops, ", ")
}

// isFromProxy reports whether apps take a field for the word of a proxy in front of them.
func isFromProxy(canonicalName string) bool {
	switch canonicalName {
	case "Forwarded", "X-Forwarded", "X-Real-Ip", "X-Original-Host", "X-Url-Scheme", "Front-End-Https":
		return true
	}
	return strings.HasPrefix(canonicalName, "X-Forwarded-")
}

// replacesPath reports whether some apps route by a field in place of the request's path, which would pass by the spec's routes.
func replacesPath(canonicalName string) bool {
	return canonicalName == "X-Original-Url" || canonicalName == "X-Rewrite-Url"
}

// isInterpreted reports whether the app must see a field only as the gateway did.
func isInterpreted(canonicalName string) bool {
	return canonicalName == headerKey || canonicalName == "Content-Length" || canonicalName == "Transfer-Encoding"
}
