package auto

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
	"github.com/driftwell/driftwell/internal/testkit"
)

func headerOf(fields ...string) http.Header {
	h := http.Header{}
	for i := 0; i < len(fields); i += 2 {
		h.Add(fields[i], fields[i+1])
	}
	return h
}

func readOf(uri string, fields ...string) agreement.Read {
	read, _ := describe(&exchange.Request{Method: http.MethodGet, URI: uri, Header: headerOf(fields...)})
	return read
}

func TestWhatMakesACallerAndAResource(t *testing.T) {
	first := readOf("/v1/items/7?page=2", "Cookie", "a")
	for _, c := range []struct {
		other            agreement.Read
		caller, resource bool
	}{
		{readOf("/v1/items/7?page=2", "Cookie", "a", "Referer", "x", "X-Request-Id", "1"), true, true},
		{readOf("/v1/items/7?page=2", "Cookie", "b"), false, true},
		{readOf("/v1/items/7?page=2", "Cookie", "a", "X-Unheard-Of", "1"), false, true},
		{readOf("/v1/items/7?page=2", "Cookie", "a", "X-Real-Ip", "192.0.2.1"), false, true},
		{readOf("/v1/items/0b1c2d3e-4f?page=9", "Cookie", "a"), true, false},
		{readOf("/v2/items/7?page=2", "Cookie", "a"), true, false},
		{readOf("/v1/items/7?page=last", "Cookie", "a"), true, false},
		{readOf("/v1/items/7?page=2", "Cookie", "a", "Accept", "text/csv"), true, false},
	} {
		other := c.other
		got := [...]bool{other.Caller == first.Caller, other.Resource == first.Resource}
		if want := [...]bool{c.caller, c.resource}; got != want {
			t.Errorf("the same caller and resource: %v, want %v", got, want)
		}
	}
	if readOf("/a?_=1799582430123").Resource != readOf("/a?_=1799582439999").Resource {
		t.Error("a cache-busting time makes another resource")
	}
	if readOf("/a?since=1799582430123").Resource == readOf("/a?since=1799582439999").Resource {
		t.Error("a named time makes no other resource")
	}
}

func mustReply(t *testing.T, body string, fields ...string) reply {
	t.Helper()
	answer := &exchange.Answer{Status: http.StatusOK, Header: headerOf(fields...), Body: exchange.NewBody([]byte(body))}
	r, ok := replyOf(answer, time.Now())
	if !ok {
		t.Fatal("the answer cannot be compared")
	}
	return r
}

func zipped(text string, level int) string {
	var packed bytes.Buffer
	w := testkit.Must(gzip.NewWriterLevel(&packed, level))
	testkit.Must(w.Write([]byte(text)))
	_ = w.Close() // A buffer takes all.
	return packed.String()
}

func TestWhichAnswersAreTheSame(t *testing.T) {
	long, zip := strings.Repeat("word ", maxTextBytes), []string{"Content-Encoding", "gzip"}
	cookie := func(text string) reply { return mustReply(t, "", "Set-Cookie", text) }
	const expiry, later = "; Expires=Sun, 10 Jan 2027 06:00:00 GMT", "; Expires=Sun, 10 Jan 2027 06:00:09 GMT"
	for name, c := range map[string]struct {
		a, b   reply
		isSame bool
	}{
		"request IDs":  {mustReply(t, "a", "X-Request-Id", "1"), mustReply(t, "a", "X-Request-Id", "2"), true},
		"other fields": {mustReply(t, "a", "X-Total", "1"), mustReply(t, "a", "X-Total", "2"), false},
		"compression":  {mustReply(t, zipped(long, 1), zip...), mustReply(t, zipped(long, 9), zip...), true},
		"long ends":    {mustReply(t, long+"a"), mustReply(t, long+"b"), false},
		"expiries":     {cookie("s=1" + expiry), cookie("s=1" + later), true},
		"cookies":      {cookie("s=1" + expiry), cookie("s=2" + expiry), false},
		"deletions":    {cookie("s=1" + expiry), cookie("s=1; Expires=Thu, 01 Jan 1970 00:00:00 GMT"), false},
	} {
		if isSame := c.a.Fixed == c.b.Fixed && bytes.Equal(c.a.Text, c.b.Text); isSame != c.isSame {
			t.Errorf("%s: the same: %v", name, isSame)
		}
		if len(c.a.Text) > maxTextBytes {
			t.Errorf("%s: %d bytes are kept", name, len(c.a.Text))
		}
	}
	bomb := exchange.NewBody([]byte(zipped(strings.Repeat("0", 2*maxReplyBytes), 1)))
	if _, ok := replyOf(&exchange.Answer{Header: headerOf(zip...), Body: bomb}, time.Now()); ok {
		t.Error("a body was decoded beyond the bound")
	}
}

func TestOnlyAFileOfThatNameAndThoseBytesIsTheImages(t *testing.T) {
	root := t.TempDir()
	testkit.Check(t, os.MkdirAll(filepath.Join(root, "srv", "js"), 0o755))
	testkit.Check(t, os.WriteFile(filepath.Join(root, "srv", "js", "app.js"), []byte("code"), 0o644))
	var files imageFiles
	for c, want := range map[[2]string]bool{
		{"app.js", "code"}: true, {"app.js", "edit"}: false, {"other.js", "code"}: false,
	} {
		if got := files.has(t.Context(), root, c[0], mustReply(t, c[1])); got != want {
			t.Errorf("the image has %q: %v", c, got)
		}
	}
}

func TestHowLongAResponseIsShared(t *testing.T) {
	for fields, want := range map[[2]string]time.Duration{
		{"public, max-age=60", "Accept-Encoding"}: time.Minute,
		{"max-age=60, s-maxage=1", ""}:            time.Second,
		{"public, max-age=60", "cookie"}:          0,
		{"public, max-age=60", "*"}:               0,
		{"private, max-age=60", ""}:               0,
		{"public", ""}:                            0,
	} {
		if got := sharedLifetime(headerOf("Cache-Control", fields[0], "Vary", fields[1])); got != want {
			t.Errorf("%q is shared for %v", fields, got)
		}
	}
}
