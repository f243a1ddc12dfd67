package e2e_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// A running service cannot tell this job from two that are each finished. So `driftwell check` must not recommend a reader that shows it.
func TestAReaderShowsNoHalfOfAJobThatHoldsNoLock(t *testing.T) {
	c := &rig.Cluster{T: t}
	binary, err := rig.Binary()
	c.Must(err)
	samples := filepath.Join(t.TempDir(), "requests.yaml")
	c.Must(os.WriteFile(samples, []byte("- {request: 'POST /move?pause=20ms'}\n- {request: GET /coins}\n"), 0o600))
	out, _ := exec.CommandContext(t.Context(), binary, "check", c.WriteSpec(purseSpec()), "--requests", samples, "--json").Output()
	var report struct {
		Readers string `json:"recommended_readers"`
	}
	c.Must(json.Unmarshal(out, &report))
	if t.Logf("it recommends `readers: %s`", report.Readers); report.Readers == "none" {
		return
	}
	s := purseDeploy(t, purseSpec().With(rig.Spec{"readers": report.Readers}))
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=job", "") })
}
