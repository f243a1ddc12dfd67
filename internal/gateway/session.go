package gateway

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// cookiePrefix is followed by the token's incarnation and version. A browser
	// keeps whichever cookie of a name arrived last, so under one name a slow
	// answer would set the session back. With a name for each version it can only
	// add an older cookie, which the next answer expires.
	cookiePrefix = headerSession
	// maxExpired keeps an answer's head small. Later answers expire the rest.
	maxExpired = 32
	// blankToken covers nothing, so it needs no signature and suits every service.
	blankToken = "new"
)

// session is what one request says its client has seen.
type session struct {
	service id.Service
	key     []byte
	// token is the latest of the valid ones that were sent, and at least the
	// beginning of the service's incarnation: an earlier one counts as absent.
	token consistency.Token
	// streamMark, unless zero, says that the client may have a stream open. It travels as the version
	// of a second token, of incarnation zero. A new value gives its cookie a new name, so that a
	// slow answer which drops one mark cannot expire a later one.
	streamMark id.Version
	cookies    []string // the names of those that were sent
	forged     bool
	secure     bool
}

func readSession(svc Service, r *http.Request) session {
	s := session{service: svc.ID, key: svc.TokenKey, token: consistency.Token{Service: svc.ID}}
	for _, list := range r.Header[headerSession] {
		for text := range strings.SplitSeq(list, ",") {
			s.add(strings.TrimSpace(text))
		}
	}
	for _, line := range r.Header["Cookie"] {
		for pair := range strings.SplitSeq(line, ";") {
			if isSessionCookie(pair) {
				name, text, _ := strings.Cut(strings.TrimSpace(pair), "=")
				s.cookies = append(s.cookies, name)
				s.add(text)
			}
		}
	}
	return s
}

func (s *session) add(text string) {
	if text == "" || text == blankToken {
		return
	}
	token, err := consistency.Verify(s.key, s.service.Name, text)
	switch {
	case err != nil:
		s.forged = true
	case token.Service.Incarnation == 0 && token.Version != s.streamMark:
		s.streamMark += token.Version // two different marks become a third, whose answer expires both cookies
	case token.After(s.token):
		s.token = token
	}
}

// markStream notes that the client is given a stream.
func (s *session) markStream() { s.streamMark = 1 + id.Version(rand.Uint32()) }

// problem returns nil if the request can be served under this session.
func (s *session) problem() *problem {
	switch {
	case s.forged:
		return newProblem(http.StatusBadRequest, codeForgedToken,
			"The session token was not issued for this service. Send the one from an earlier answer unchanged, or none.")
	case s.token.Service != s.service:
		return refusal(codeUnavailable, fmt.Sprintf(
			"The session is of %s, which this node has not heard of yet.", s.token.Service))
	}
	return nil
}

func (s *session) cover(version id.Version) { s.token.Version = max(s.token.Version, version) }

// write gives the client its token, and expires the cookies that it replaces.
// Forged ones go too, or a browser could never get past them.
func (s *session) write(h http.Header) {
	text, name := s.setCookie(h, s.token)
	var markName string
	if s.streamMark != 0 {
		var mark string
		mark, markName = s.setCookie(h, consistency.Token{Service: id.Service{Name: s.service.Name}, Version: s.streamMark})
		text += "," + mark
	}
	h[headerSession] = []string{text}
	for _, old := range s.cookies[:min(len(s.cookies), maxExpired)] {
		expired := http.Cookie{Name: old, Path: "/", MaxAge: -1}
		if old != name && old != markName && expired.Valid() == nil {
			h.Add("Set-Cookie", expired.String())
		}
	}
}

func (s *session) setCookie(h http.Header, token consistency.Token) (text, name string) {
	text = token.Sign(s.key)
	name = cookiePrefix + "." + strconv.FormatUint(uint64(token.Service.Incarnation), 10) + "." + strconv.FormatUint(uint64(token.Version), 10)
	cookie := http.Cookie{Name: name, Value: text, Path: "/", HttpOnly: true, Secure: s.secure, SameSite: http.SameSiteLaxMode}
	h.Add("Set-Cookie", cookie.String())
	return text, name
}

// echoToken hands back all the tokens that were sent, when there is no service to
// check them against. A client that keeps the latest answer's then keeps its session.
func echoToken(answer http.Header, r *http.Request) { answer.Set(headerSession, sentTokens(r)) }

func sentTokens(r *http.Request) string {
	tokens := slices.Clone(r.Header[headerSession])
	for _, cookie := range r.Cookies() {
		if isSessionCookie(cookie.Name) {
			tokens = append(tokens, cookie.Value)
		}
	}
	return cmp.Or(strings.Join(tokens, ","), blankToken)
}

// isSessionCookie takes a pair from a Cookie field, or a whole Set-Cookie field.
func isSessionCookie(text string) bool {
	return strings.HasPrefix(strings.TrimSpace(text), cookiePrefix)
}

// removeSessionCookies leaves the app's own cookies as they were spelled.
func removeSessionCookies(h http.Header) {
	lines := h["Cookie"]
	delete(h, "Cookie")
	for _, line := range lines {
		if strings.Contains(line, cookiePrefix) {
			line = strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(line, ";"), isSessionCookie), ";"))
		}
		if line != "" {
			h.Add("Cookie", line)
		}
	}
}
