package app

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
)

// A tenant's app is no more trusted than a client.
func FuzzAppAnswer(f *testing.F) {
	f.Add(ok)
	f.Add("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201 Created\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")
	spool, err := exchange.NewSpool(exchange.SpoolConfig{Dir: f.TempDir()})
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, answer string) {
		c := &client{spool: spool, maxBodyBytes: testBodyLimit, dial: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				if _, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
					_, _ = io.WriteString(far, answer)
				}
				_ = far.Close()
			}()
			return near, nil
		}}
		defer c.close()
		got, err := post(c, nil)
		if _, body, _ := strings.Cut(got, " "); err == nil && len(body) > testBodyLimit {
			t.Errorf("an answer of %d bytes got through", len(body))
		}
	})
}
