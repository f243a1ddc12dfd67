package cli

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARestoreOfALostClustersLastStateIsResumedAtNow(t *testing.T) {
	const then = "2027-01-08T14:30:00Z"
	chosen := admin.Moment{Asked: testkit.Must(time.Parse(time.RFC3339, then))}
	for _, c := range []struct{ at, key, want string }{{"now", "k", "now"}, {"now", "", then}, {"10m", "k", then}} {
		request := testkit.Must(parseMoment(c.at))
		request.Key = c.key
		if resumeAt(request, chosen) != c.want {
			t.Errorf("%+v: got %s", c, resumeAt(request, chosen))
		}
	}
}
