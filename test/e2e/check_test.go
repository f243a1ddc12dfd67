package e2e_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// What a trial finds is tested in its own package. This is the command around it.
func TestCheckNeedsNoClusterAndSaysItsVerdictByExitCode(t *testing.T) {
	t.Parallel()
	c := &rig.Cluster{T: t}
	binary, err := rig.Binary()
	c.Must(err)
	image, err := images.Hostile.Archive(t.Context())
	c.Must(err)
	const samples = "- {request: POST /stalls/1/bookings, body: '" + aBooking + "'}\n- {request: GET /stalls/1}\n"

	for _, test := range []struct {
		store, readers, samples, flag string
		code                          int
		words                         string
	}{
		{"cached", "snapshot", samples, "--strict", 0, "`readers: live`? NO. The spec does not ask for that."},
		{"cached", "live", samples, "--json", 1, "remembers what it has read"},
		{"cached", "none", samples, "--json", 0, `"recommended_readers": "snapshot"`},
		{"journal", "none", samples, "--strict", 0, "Recommended: `readers: snapshot`."},
		{"journal", "live", samples, "--write", 0, "`readers: live`? Not refuted."},
		{"journal", "none", "", "--write", 1, "    keep_alive: true\n"},
		{"journal", "live", "", "--json", 1, `"outcome": "untested"`},
		{"journal", "live", "", "--strict", 1, "guessed from the spec"},
		{"journal", "live", "- {request: nonsense}", "--strict", 2, ""},
	} {
		t.Run(test.store+" "+test.readers+" "+test.flag, func(t *testing.T) {
			t.Parallel()
			c := &rig.Cluster{T: t}
			dir, scratch := t.TempDir(), t.TempDir()
			spec := fmt.Sprintf("{name: app, image: %q, command: [/hostile, %s], port: 8080, state: /data, health: /healthz, reads: [GET /], readers: %s}",
				image, test.store, test.readers)
			c.Must(os.WriteFile(filepath.Join(dir, "app.yaml"), []byte(spec), 0o600))
			if test.samples != "" {
				c.Must(os.WriteFile(filepath.Join(dir, "app.requests.yaml"), []byte(test.samples), 0o600))
			}
			var stderr strings.Builder
			cmd := exec.CommandContext(t.Context(), binary, "check", filepath.Join(dir, "app.yaml"), test.flag)
			cmd.Env, cmd.Stderr = []string{"TMPDIR=" + scratch}, &stderr
			out, err := cmd.Output()
			if cmd.ProcessState.ExitCode() != test.code || !strings.Contains(string(out), test.words) {
				t.Errorf("%+v: %v\n%s%s", test, err, out, &stderr)
			}
			var report struct{ OK bool }
			if test.flag == "--json" && (json.Unmarshal(out, &report) != nil || report.OK != (test.code == 0)) {
				t.Errorf("%+v: the JSON is %s", test, out)
			}
			if left, _ := os.ReadDir(scratch); len(left) > 0 {
				t.Errorf("%+v left %v behind", test, left)
			}
		})
	}
}
