package gateway

import (
	"net/http"
	"strconv"
	"testing"
	"time"
)

func TestMillisecondsAreWrittenAsStrconvWould(t *testing.T) {
	for micros := range time.Duration(12_000) {
		want := strconv.FormatFloat(float64(micros)/1000, 'f', -1, 64)
		if got := string(appendMillis(nil, micros*time.Microsecond)); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

func TestCookiesAreWrittenAsNetHTTPWould(t *testing.T) {
	for _, secure := range []bool{false, true} {
		want := http.Cookie{Name: "a", Value: "b", Path: "/", HttpOnly: true, Secure: secure, SameSite: http.SameSiteLaxMode}
		h := http.Header{}
		(&session{secure: secure}).setCookie(h, "a", "b")
		if h.Get("Set-Cookie") != want.String() {
			t.Errorf("got %q, want %q", h.Get("Set-Cookie"), want.String())
		}
	}
}

func TestAddingToAFieldChangesNoneThatSharesItsMemory(t *testing.T) {
	h := http.Header{}
	set := fieldSetter(h, 2)
	set("A", "A")
	set("B", "B")
	copyAppHeader(h, http.Header{"C": {"C"}, "Date": {"Date"}, "Content-Type": {"Content-Type"}})
	for name := range h {
		h.Add(name, "more")
	}
	for name, values := range h {
		if values[0] != name {
			t.Errorf("%s has %q", name, values)
		}
	}
}
