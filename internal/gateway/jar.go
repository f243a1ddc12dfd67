package gateway

// A browser's session is its cookies at one host, the service's home. Their tokens cover all that it has seen since
// its cookies were last cleared, and two more cookies show that nothing from before then is missing:
//
//   - The name cookie is random, and is set whenever a request lacks it. It never gets the same value twice.
//   - The proof cookie repeats that name, and is set by a linearizable read whose request carried the name.
//     The service must have no stream open at the first such read: one may be this browser's, whose mark was cleared.
//
// If both come and agree, nothing was cleared since that read began. The read covered all that was seen before it, and
// each later response has left its token. See journal/browser-sessions.md.

import (
	"crypto/rand"
	"net"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	nameCookie, proofCookie = "Driftwell-Jar", "Driftwell-Proof"
	// hostPrefix keeps other hosts of the domain from setting a cookie. Browsers take it only with Secure.
	hostPrefix = "__Host-"

	codeNotHome exchange.Code = "not-home"
)

// jar is what a request shows of its browser's cookies as a whole.
type jar struct {
	// counts is set for a browser at the home, over a connection on which nobody else can set its cookies.
	counts bool
	// prefix comes before the names of the two cookies, whose values are name and proof.
	prefix      string
	name, proof string
	// isProven is set if the proof is for this name and this release.
	isProven bool
	// fromHome is set if a page of the home sent the request. Another origin's page may have been shown more.
	fromHome bool
	// proves is set if the response is that of a linearizable read that has ruled out an unmarked stream.
	proves bool
}

// isWhole reports whether the tokens in the cookies cover all that the browser has seen.
func (j *jar) isWhole() bool { return j.isProven && j.fromHome }

// awaitsFirstProof reports whether the jar has a name that no release has proved.
func (j *jar) awaitsFirstProof() bool {
	return j.counts && j.name != "" && !strings.HasPrefix(j.proof, j.name+".")
}

// readJar turns a browser away from any host but the home, whose cookies would not learn what it saw there.
func (v *clientRequest) readJar() *problem {
	j := &v.session.jar
	*j = (jar{})
	if !v.session.inBrowser || v.cfg.Domain == "" {
		return nil
	}
	home := v.svc.Spec.HomeIn(v.cfg.Domain)
	if home == "" || v.svc.findAgain != nil { // A tenant's own way in is not the public's.
		return nil
	}
	// Cookies ignore the port. A final dot makes another host.
	if host, port, _ := strings.Cut(v.r.Host, ":"); !strings.EqualFold(host, home) {
		return v.sendHome(home, port)
	}
	if v.session.secure {
		j.prefix = hostPrefix
	} else if !strings.HasSuffix(home, ".localhost") { // which browsers never look for on another machine
		return nil
	}
	j.counts, j.fromHome = true, v.r.Header.Get("Sec-Fetch-Site") == "same-origin"
	for name, value := range cookiesOf(v.r) {
		if name, isOurs := strings.CutPrefix(name, j.prefix); isOurs && name == nameCookie && isJarName(value) {
			j.name = value
		} else if isOurs && name == proofCookie {
			j.proof = value
		}
	}
	j.isProven = j.name != "" && j.proof == v.proof()
	return nil
}

// isJarName reports whether a client's text is safe to repeat in a cookie, as all that [rand.Text] returns is.
func isJarName(text string) bool { return httpguts.ValidHeaderFieldName(text) }

// proof names the release too, since an earlier one may have served the browser at other hosts.
func (v *clientRequest) proof() string {
	text := append(make([]byte, 0, 80), v.session.jar.name...)
	text = strconv.AppendUint(append(text, '.'), uint64(v.svc.ID.Incarnation), 10)
	return string(strconv.AppendUint(append(text, '.'), uint64(v.svc.Release), 10))
}

// sendHome returns the redirect or the refusal for a request at another host, or nil if it is to be served there.
func (v *clientRequest) sendHome(home, port string) *problem {
	// A preflight never has the session header, though the request that follows may.
	if !surelySentByBrowser(v.r) || isPreflight(v.r) {
		return nil
	}
	if !isNavigation(v.r) && v.svc.Router.Route(v.r).Level == consistency.Static { // It shows nothing of the state.
		return nil
	}
	if p := malformed(v.r); p != nil {
		return p
	}
	if port != "" {
		home = net.JoinHostPort(home, port)
	}
	origin := "http://" + home
	if v.session.secure {
		origin = "https://" + home
	}
	status := http.StatusMisdirectedRequest // After a redirect, a script's request would come without cookies.
	if isNavigation(v.r) {
		status = http.StatusTemporaryRedirect
		v.w.Header().Set("Location", origin+v.r.URL.RequestURI())
	}
	return newProblem(status, codeNotHome, "Browsers must use "+origin+". This request had no effect.")
}

func isNavigation(r *http.Request) bool {
	return r.Header.Get("Sec-Fetch-Mode") == "navigate" || r.Header["Upgrade-Insecure-Requests"] != nil
}

// surelySentByBrowser errs towards no, unlike [sentByBrowser], so that webhooks and monitors may use any host. It
// misses only requests over plain HTTP that the home's pages, which use HTTPS, cannot send.
func surelySentByBrowser(r *http.Request) bool {
	fromPage := r.Header["Origin"] != nil || r.Header["Referer"] != nil
	return r.Header["Sec-Fetch-Site"] != nil || isNavigation(r) || fromPage && hasBrowsersAgent(r)
}

// writeJar takes the browser one step nearer to a proof, on a response of the app's that sets a token.
func (v *clientRequest) writeJar() {
	switch j := &v.session.jar; {
	case !j.counts, v.session.setsNoCookie:
	case j.name == "":
		v.session.setCookie(v.w.Header(), j.prefix+nameCookie, rand.Text())
	case j.proves && !j.isProven:
		v.session.setCookie(v.w.Header(), j.prefix+proofCookie, v.proof())
	}
}

// isOwnCookie reports whether a pair from a Cookie field, or a whole Set-Cookie field, is Driftwell's.
func isOwnCookie(text string) bool {
	name, _, _ := strings.Cut(text, "=")
	name = strings.TrimPrefix(strings.TrimSpace(name), hostPrefix)
	return isSessionCookie(text) || name == nameCookie || name == proofCookie
}
