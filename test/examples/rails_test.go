//go:build examples

package examples_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARailsWorkerFinishesEveryNoteThroughAPowerLossAndAMove(t *testing.T) {
	t.Parallel()
	c := threeSites(t)
	service := deployInLondon(c, example{name: "rails"}.spec(c))
	notes := 0
	use := func() {
		for range 10 {
			notes++
			service.Expect("201", "tokyo-1", "POST /notes", fmt.Sprint("note-", notes))
		}
		for id := 1; id <= notes; id++ {
			want := fmt.Sprintf("note-%d (seen by the worker)", id)
			testkit.Polling{Every: 50 * time.Millisecond, For: time.Minute}.Await(t, want, func() bool {
				return service.Send("newyork-1", fmt.Sprint("GET /notes/", id), "").Body == want
			})
		}
	}
	use()
	losePowerAndMove(service, &power{}, use)
	service.Verify()
}
