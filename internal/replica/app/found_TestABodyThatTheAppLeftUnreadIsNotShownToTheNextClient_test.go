package app

import (
	"strings"
	"testing"
)

func TestABodyThatTheAppLeftUnreadIsNotShownToTheNextClient(t *testing.T) {
	send := strayServe(t, "ThreadingHTTPServer")
	if got := send("alice", "POST /login", "user=alice&password=hunter2"); got != "302 " {
		t.Fatalf("Alice got %q", got)
	}
	if got := send("mallory", "GET /account", ""); got != "200 the account of mallory" {
		t.Errorf("Mallory's answer has Alice's password: %v\n%s", strings.Contains(got, "hunter2"), got)
	}
}
