package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/driftwell/driftwell/internal/testkit"
)

// relayedCall returns what a client gets of an app's response to a call.
func relayedCall(t *testing.T, body io.Reader, trailer http.Header) (string, http.Header) {
	w := newWorld(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		v := clientRequest{
			cfg: &w.cfg, draining: &w.Gateway.draining, w: out, r: r, svc: w.svc, state: w.stateOf(w.svc.ID),
			session: readSession(w.svc, r), transfers: &w.transfers, bursts: &w.bursts,
		}
		v.relayCall(&http.Response{
			StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {grpcType}},
			Body: io.NopCloser(body), Trailer: trailer,
		})
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	response := testkit.Must(server.Client().Post(server.URL, grpcType, http.NoBody))
	got := testkit.Must(io.ReadAll(response.Body))
	testkit.Check(t, response.Body.Close())
	return string(got), response.Trailer
}

func TestACallKeepsTrailersOfAnyName(t *testing.T) {
	sent := http.Header{headerGRPCStatus: {"0"}, "If-Version": {"7"}, "Authorization": {"renewed"}}
	if body, got := relayedCall(t, strings.NewReader("reply"), sent); body != "reply" || !reflect.DeepEqual(got, sent) {
		t.Errorf("the call gave %q, and ended with %v", body, got)
	}
}

func TestAnInterruptedCallEndsAfterAWholeMessage(t *testing.T) {
	const message = "\x00\x00\x00\x00\x03abc"
	for cut := range 3 * len(message) {
		sent := strings.Repeat(message, 3)[:cut]
		for _, body := range []io.Reader{strings.NewReader(sent), iotest.OneByteReader(strings.NewReader(sent))} {
			got, trailer := relayedCall(t, io.MultiReader(body, iotest.ErrReader(io.ErrUnexpectedEOF)), nil)
			if got != sent[:cut-cut%len(message)] || trailer.Get(headerGRPCStatus) != "14" {
				t.Fatalf("%q became %q, and ended with %v", sent, got, trailer)
			}
		}
	}
}

func TestAnInterruptedCallEndsBeforeAHugeMessage(t *testing.T) {
	if testkit.KnownBug(t, "it ended inside the message") {
		return
	}
	beginning := strings.NewReader("\x00\x02\x00\x00\x00abc")
	if got, _ := relayedCall(t, io.MultiReader(beginning, iotest.ErrReader(io.ErrUnexpectedEOF)), nil); got != "" {
		t.Error("it ended inside the message")
	}
}
