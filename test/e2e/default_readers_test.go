package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// The app marks a running job as failed when it starts, which is ordinary recovery from a crash.
func TestByDefaultNoAnswerShowsAReadersOwnRecovery(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "paris", "rome"))
	jotter := images.App{Name: "flawed-jotter", Package: "./internal/appcheck/testdata/jotter"}
	spec := rig.Spec{
		"name": "jobs", "image": jotter, "command": []string{"/flawed-jotter", "fails-jobs"},
		"port": 8080, "state": "/data", "consistency": "session", "reads": []string{"GET /"}, "placement": "manual",
	}
	s := deployEverywhere(c, spec)
	token := s.Expect("202", "paris-1", "POST /job?for=4s", "").Header.Get(tokenHeader)
	// A reader would take a moment to start, and longer to be replaced, so the job is also read well after its end.
	done := 0
	c.Eventually("the job to be done", func() error {
		answer := s.Expect("200", "paris-1", "GET /job", "", tokenHeader, token)
		switch token = answer.Header.Get(tokenHeader); answer.Body {
		case "running":
		case "done":
			done++
		default:
			t.Fatalf("an answer showed a state that was never committed, %q; the events are %v", answer.Body, c.Events(s.Name))
		}
		if done < 80 {
			return fmt.Errorf("it has been read as done %d times", done)
		}
		return nil
	})

	// A tenant who would ask for readers is told not to.
	requests := filepath.Join(t.TempDir(), "requests.yaml")
	c.Must(os.WriteFile(requests, []byte("[{request: 'POST /job?for=4s'}, {request: GET /job}]"), 0o600))
	expectRefusal(c, []string{"check", c.WriteSpec(spec), "--requests", requests},
		"Recommended: `readers: none`", "has not passed all") // Nothing fails, but these samples leave much untested.
	expectRefusal(c, []string{"check", c.WriteSpec(spec.With(rig.Spec{"readers": "snapshot"})), "--requests", requests}, "`readers: snapshot`? NO.")
}
