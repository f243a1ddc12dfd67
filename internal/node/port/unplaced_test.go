package port

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestUnderANameThatCannotBePlacedOnlyHTTPIsAnswered(t *testing.T) {
	p := startSecure(t, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprint(w, r.URL, " ", r.TLS.ServerName)
	})})
	for sent, isHTTP := range map[string]bool{"GET /health HTTP/1.0\r\n\r\n": true, "get\n": false, "": false} {
		conn := testkit.Must(tls.Dial("tcp", p.address, &tls.Config{ServerName: "unplaced", InsecureSkipVerify: true}))
		testkit.Must(io.WriteString(conn, sent))
		got, err := io.ReadAll(conn)
		isAnswered, isReset := strings.HasSuffix(string(got), "/health unplaced"), len(got) == 0 && err != nil
		if isAnswered != isHTTP || isReset == isHTTP {
			t.Errorf("%q got %q and %v", sent, got, err)
		}
		_ = conn.NetConn().Close()
	}
}
