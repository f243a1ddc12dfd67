package app

import (
	"sync"
	"testing"
	"time"
)

// A server with one worker serves a connection until it is closed. Clients that hang up after each request get on well with it,
// but a pooled connection that is used every 500 ms is never closed. A write that waits behind it has the app restarted.
func TestAPooledConnectionStarvesNoOther(t *testing.T) {
	send, until := strayServe(t, "HTTPServer"), time.Now().Add(5*time.Second)
	var users sync.WaitGroup
	for _, user := range []string{"alice", "bob", "carol"} {
		users.Go(func() {
			for ; time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
				if got := send(user, "GET /account", ""); got != "200 the account of "+user {
					t.Errorf("%s got %q", user, got)
				}
			}
		})
	}
	users.Wait()
}
