package diskspace

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATenantsUploadsTogetherLeaveAQuarterOfTheRoom(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		var uploads Uploads
		begin := func(what string, tenant id.Tenant, roomMiB, wantMiB int64) func() {
			left, end := uploads.Begin(tenant, roomMiB<<20)
			if left != wantMiB<<20 {
				t.Errorf("%s leaves %d MiB, and not %d", what, left>>20, wantMiB)
			}
			return end
		}
		endStalled := begin("the first", "mallory", 360, 90)
		time.Sleep(time.Hour)
		begin("one beside it", "mallory", 90, 90)()
		begin("another tenant's", "alice", 80, 20)()
		endStalled()
		begin("one just after it", "mallory", 90, 90)()
		time.Sleep(time.Minute)
		begin("a later one", "mallory", 80, 20)()
		begin("one at a full disk", "bob", -90, 0)()
		begin("one at a large disk", "carol", 1<<20, 512)()
	})
}
