package gateway

import (
	"net/http"
	"strings"
	"testing"
)

func TestOnlyReadsWithOneLoginOnOneConnectionHaveOneSender(t *testing.T) {
	alice, bob := strings.Repeat("a", minLoginBytes), strings.Repeat("b", minLoginBytes)
	get := func(path string, header ...string) *http.Request { return request("GET", path, "", header...) }
	login := func(header ...string) *http.Request { return get("/1", append(header, "Authorization", alice)...) }
	token := "Driftwell-Session.2.0=" + newWorld(t).token(2, 0)
	withCookie := func(path, cookie string) *http.Request { return get(path, "Cookie", cookie) }
	from := func(address string) *http.Request { return login("X-Forwarded-For", address) }
	for name, tc := range map[string]struct {
		first, second *http.Request
		elsewhere     bool
		isSame        bool
	}{
		"one login": {first: login(), second: get("/2", "Authorization", alice, "Accept", "*/*"), isSame: true},
		"one cookie": {
			first: withCookie("/1", "sid="+alice), second: withCookie("/2", token+"; sid="+alice), isSame: true,
		},
		"another connection": {first: login(), second: login(), elsewhere: true},
		"another login":      {first: login(), second: get("/1", "Authorization", bob)},
		"no login":           {first: get("/1"), second: get("/1")},
		"a short one":        {first: get("/1", "Authorization", "none"), second: get("/2", "Authorization", "none")},
		"a preference":       {first: get("/1", "Cookie", "theme="+alice), second: get("/2", "Cookie", "theme="+alice)},
		"only a token":       {first: get("/1", "Cookie", token), second: get("/2", "Cookie", token)},
		"another cookie":     {first: login("Cookie", "u=1"), second: login("Cookie", "u=2")},
		"an unknown field":   {first: login("X-Who", "1"), second: login("X-Who", "2")},
		"another address":    {first: from("192.0.2.7"), second: from("192.0.2.8")},
		"a login in the URL": {
			first: get("/?token=1", "Authorization", alice), second: get("/?token=2", "Authorization", alice),
		},
		"a write": {first: login(), second: request("POST", "/1", "", "Authorization", alice)},
		"a body":  {first: login(), second: request("GET", "/1", "x", "Authorization", alice)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.set("a", primaryAt("a", 7))
			conn := noteOpened(t.Context(), nil)
			senderOf := func(r *http.Request) string {
				expect(t, w.do(r.WithContext(conn)), http.StatusOK, "")
				return w.attempts[len(w.attempts)-1].req.Sender()
			}
			senderOf(tc.first)
			first := senderOf(tc.first)
			if tc.elsewhere {
				conn = noteOpened(t.Context(), nil)
			}
			for range 2 {
				if second := senderOf(tc.second); (second != "" && second == first) != tc.isSame {
					t.Errorf("the senders are %q and %q", first, second)
				}
			}
		})
	}
}
