package archiver

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/testkit"
)

// onlyRecord is a [Catalog] of one name.
type onlyRecord struct{ record catalog.Service }

func (c onlyRecord) Service(string) (catalog.Service, bool) { return c.record, true }

func (c onlyRecord) FetchStored(context.Context, string) (catalog.Service, error) {
	return c.record, nil
}

func TestADeletedServicesArchiveExpiresBesideAnIdleNamesake(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	old := r.shipped(a)[2]
	r.retire(a)
	r.reincarnate(false)
	a = r.lead()
	kept := r.shipped(a)
	r.settle(a)
	r.stopAll()
	sweep := func(after time.Duration) {
		r.age(after)
		testkit.Must(Sweep(t.Context(), a.cfg.Stores, onlyRecord{r.record}, r.now()))
	}
	sweep(0)
	sweep(40 * time.Minute)
	r.expect(old)
	sweep(40 * time.Minute)
	r.expectFailure(old, archive.ErrNotArchived, "begins at")
	r.expectRunnable(kept[0])
}
