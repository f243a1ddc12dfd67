package app

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestALongWriteIsAnsweredByAServerThatStopsReadingAtClose(t *testing.T) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	for _, stalls := range []bool{true, false} {
		testkit.Bubble(t, func(t *testing.T) {
			serve := func(conn net.Conn) {
				defer conn.Close()
				var raw strings.Builder
				r := testkit.Must(http.ReadRequest(bufio.NewReader(io.TeeReader(conn, &raw))))
				testkit.Must(io.Copy(io.Discard, r.Body))
				isUsual := strings.Contains(raw.String(), "Connection: close")
				if !r.Close || !stalls && !isUsual {
					t.Errorf("the server was not told to close as usual: %.200q", &raw)
				}
				if !stalls || !isUsual {
					_, _ = io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
				}
				_, _ = io.Copy(io.Discard, conn)
			}
			p := &parser{dial: func(context.Context) (net.Conn, error) {
				near, far := net.Pipe()
				go serve(far)
				return near, nil
			}}
			c := &client{dial: p.dial, spool: spool, stallsAtClose: p.stallsAtClose}
			body := exchange.NewBody([]byte(strings.Repeat("GET ", 2000)))
			_, err := c.do(&exchange.Request{Method: "PUT", URI: "/", Write: true, Body: body}, time.Now().Add(time.Minute))
			testkit.Check(t, err)
		})
	}
}
