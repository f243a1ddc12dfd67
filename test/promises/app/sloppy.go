package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// stray is a body that looks like a whole answer.
const stray = "HTTP/1.1 200 OK\r\n" + chain.HeaderAnswers + ": nobody\r\nContent-Length: 0\r\n\r\n"

// serveSloppily has the faults of many small servers. It sends a body after HEAD, and with the 204 of
// /empty and the 304 of /same, and it does not read the body of /unread. It keeps each connection unless it is asked not to.
func serveSloppily(listener net.Listener, handler http.Handler) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			for in := bufio.NewReader(conn); ; {
				r, err := http.ReadRequest(in)
				if err != nil {
					return
				}
				answerSloppily(conn, r, handler)
				if r.Close {
					return
				}
			}
		}()
	}
}

func answerSloppily(conn net.Conn, r *http.Request, handler http.Handler) {
	answer := func(status int, body string) {
		fmt.Fprintf(conn, "HTTP/1.1 %d Sloppy\r\n%s: %s\r\nContent-Length: %d\r\n\r\n", status, chain.HeaderAnswers, r.Header.Get(chain.HeaderAttempt), len(body))
		time.Sleep(5 * time.Millisecond)
		fmt.Fprint(conn, body)
	}
	switch {
	case r.Method == http.MethodHead:
		answer(http.StatusOK, stray)
	case r.URL.Path == "/empty":
		answer(http.StatusNoContent, stray)
	case r.URL.Path == "/same":
		answer(http.StatusNotModified, stray)
	case r.URL.Path == "/unread":
		answer(http.StatusForbidden, "")
	default:
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, r)
		whole := w.Result()
		whole.ContentLength = int64(w.Body.Len())
		_ = whole.Write(conn)
	}
}
