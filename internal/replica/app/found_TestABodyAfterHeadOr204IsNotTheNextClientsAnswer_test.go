package app

import (
	"testing"
)

// Nagle's algorithm holds the body back until the next request acknowledges the head, so the connection looks silent.
func TestABodyAfterHeadOr204IsNotTheNextClientsAnswer(t *testing.T) {
	for _, first := range []string{"GET /upload", "HEAD /upload", "DELETE /item"} {
		t.Run(first, func(t *testing.T) {
			send, wrong := strayServe(t, "ThreadingHTTPServer"), 0
			for range 10 {
				for range 3 {
					send("mallory", "GET /account", "")
				}
				send("mallory", first, "")
				alice, mallory := send("alice", "GET /account", ""), send("mallory", "GET /account", "")
				if alice != "200 the account of alice" || mallory != "200 the account of mallory" {
					if wrong++; wrong <= 2 {
						t.Logf("Alice got %q, and Mallory %q", alice, mallory)
					}
				}
			}
			if wrong > 0 {
				t.Errorf("in %d of 10 rounds a client got something other than its own answer", wrong)
			}
		})
	}
}
