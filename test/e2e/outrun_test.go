package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// Each of this app's reads gives the primary a new version, and a reader takes longer to start than the primary is away.
func TestAClientsOwnReadsDoNotOutrunTheSnapshotForEver(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(80*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("cached").With(rig.Spec{"consistency": "session", "env": map[string]string{apps.EnvStartTime: "200ms"}}), "--primary", "london")
	c.Run("copy", "add", s.Name, "--site", "rome")
	var token string
	read := func(node string) (servedBy string, advanced bool) {
		answer := s.Expect("200", node, "GET /locked", "", "Driftwell-Session", token)
		advanced, token = answer.Header.Get("Driftwell-Session") != token, answer.Header.Get("Driftwell-Session")
		return answer.Header.Get("Driftwell-Served-By"), advanced
	}
	read("london-1") // makes the lock file
	if _, advanced := read("london-1"); !advanced {
		t.Fatal("a read at the primary made no new version, so this tests nothing")
	}

	// There is no pause between reads, in which the snapshot could catch up.
	far := 0
	for near, deadline := 0, time.Now().Add(rig.Patience); near < 50; near++ {
		if by, _ := read("rome-1"); by != "rome" {
			near, far = 0, far+1
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d reads went to the primary, and the client is still not served near", far)
		}
	}
	text := string(c.Run("status", s.Name))
	t.Logf("%d reads went to the primary first:\n%s", far, text)
	if !strings.Contains(text, "readers answered") || strings.Contains(text, "answered 100.0%") {
		t.Error("the status does not explain the reads")
	}
}
