package e2e_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// stateFiler is the spec of an app that keeps plain files.
func stateFiler() rig.Spec {
	return rig.Quaystall().With(rig.Spec{"name": "filer", "image": images.App{Name: "filer", Package: "./test/apps/filer"}, "readers": "none", "sleep": "never"})
}

func stateSites() []string { return []string{"london", "paris", "rome"} }

func stateSiteOf(node string) string { return strings.TrimSuffix(node, "-1") }

// XXH3 only adds up what it reads, so the last 128 bytes of a block can give it any checksum.
// These follow 3,968 times "f". The first gives a checksum of zero, and the second that of 4,096 times "v".
const (
	stateHoleTail = "8a51e04b4c15a444c89f7ec90342b25eeac5ac83462ff468c581a0ffd879c79f170ddd51c75a0440d31655264a7740802b16be58217d8a708ff8b8d152bcb565" +
		"0edbe4c3787364ead353a08bd3ebc3c5b759716a1363eb175969f678f0da49d392fc5f58d4689e2b145f5fb747a1fc8fa158f0c8d031ce45f617f1d3160428af"
	stateTwinTail = "8a51e04ba4b851d9c89f7ec9ad542399eac5ac838fd245b0c581a0ff8000828c170ddd5180cd4e8dd316552683a60c952b16be58d4001d068ff8b8d1a1fb8ca9" +
		"11c030f4787364eaab2e1c18d3ebc3c504afd5ff1363eb179ac041e1f0da49d3af147994d4689e2b0d806e0d47a1fc8fd77bb9c0d031ce45b1689cfb160428af"
)

func stateBlockEndingIn(tail string) string {
	return strings.Repeat("f", 4096-len(tail)/2) + string(testkit.Must(hex.DecodeString(tail)))
}

func stateExpectFile(t *testing.T, s *rig.Service, when, name, want string) {
	t.Helper()
	if got := s.Expect("200", "paris-1", "GET /files/"+name, "").Body; got != want {
		t.Errorf("%s, %s has %d bytes that begin %.8q, and was saved as %d that begin %.8q", when, name, len(got), got, len(want), want)
	}
}

// statePeakBytes returns the most memory that a node's own process has had.
func statePeakBytes(c *rig.Cluster, node string) (bytes int64) {
	machines, err := c.Status(c.T.Context())
	c.Must(err)
	text, err := os.ReadFile(fmt.Sprint("/proc/", machines.Node(node).Pid, "/status"))
	c.Must(err)
	_, peak, _ := strings.Cut(string(text), "VmHWM:")
	_, err = fmt.Sscan(peak, &bytes)
	c.Must(err)
	return bytes << 10
}
