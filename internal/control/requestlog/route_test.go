package requestlog

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"strings"
	"testing"
)

func TestARouteKeepsNamesAndNothingElse(t *testing.T) {
	for request, want := range map[string]string{
		"GET /":                                        "GET /",
		"GET /api/v2/orders/1234/items/":               "GET /api/v2/orders/*/items/",
		"GET /wiki/Main_Page":                          "GET /wiki/Main_Page",
		"POST /index.php?title=Pay&action=edit":        "POST /index.php?title&action",
		"GET /download?hunter&b1g5ecret=1":             "GET /download",
		"GET /users/ann@example.com":                   "GET /users/*",
		"GET /cart;jsessionid=abc":                     "GET /*",
		"GET /password-reset/horse/battery":            "GET /password-reset/*/*",
		"GET /oauth2_token/horse":                      "GET /*/*",
		"GET /a/b/c/d/e/f/g/h/i/j":                     "GET /a/b/c/d/e/f/g/h/**",
		"GET /\x1b[2J/<img src=x>/\u202eabc/ok\n":      "GET /*/*/*/*",
		"sEcr3t /.well-known/getUser":                  "* /.well-known/getUser",
		"GET http://ann:hunter@example.com/page?q=abc": "GET /*//*/page?q",
	} {
		method, target, _ := strings.Cut(request, " ")
		if got := Route(method, target); got != want {
			t.Errorf("%q became %q, want %q", request, got, want)
		}
	}
}

func TestRandomTokensAreHidden(t *testing.T) {
	for range 20_000 {
		secret := make([]byte, 16)
		_, _ = rand.Read(secret)
		tokens := []string{hex.EncodeToString(secret), base64.RawURLEncoding.EncodeToString(secret), rand.Text()}
		for _, token := range tokens {
			if route := Route("GET", "/files/"+token+"?"+token+"="); route != "GET /files/*" && !isWordy.MatchString(token) {
				t.Fatalf("%s became %s", token, route)
			}
		}
	}
}

// isWordy matches the one token in some millions that has no digit, and no capital without two small letters after it.
var isWordy = regexp.MustCompile(`^[-_]?([A-Z]?[a-z]+[-_]?)+$`)

func FuzzRoute(f *testing.F) {
	f.Add("GET", "/a/b?c=d&e=f")
	safe := regexp.MustCompile(`^[A-Z*]+ /[-\w.:/*]*(\?[-\w.:&]+)?$`)
	f.Fuzz(func(t *testing.T, method, target string) {
		if route := Route(method, target); len(route) > 500 || !safe.MatchString(route) {
			t.Errorf("%q %q became %q", method, target, route)
		}
	})
}
