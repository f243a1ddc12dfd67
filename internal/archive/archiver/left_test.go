package archiver

// A service may leave the store some time before it is deleted.

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// deletedAs returns the archive's last state, with the endings that the catalog has. The first is that state's.
func (r *rig) deletedAs(endings ...catalog.Ending) *restore.Moment {
	record := r.record
	record.State, record.Endings = catalog.Deleted, endings
	o := testkit.Must(new(restore.Restorer).Find(r.t.Context(), record))
	o.Archive = r.archive
	return testkit.Must(o.At(r.t.Context(), r.now(), true))
}

func TestKeysAreNotTakenForWholeIfTheArchiveLacksADeletedServicesEnd(t *testing.T) {
	r := newRig(t)
	r.shipped(r.lead())
	stored, _, _ := r.volume.Committed()
	whole := catalog.Ending{Incarnation: 1, Last: catalog.Last{Version: stored, Release: 1}}
	for name, c := range map[string]struct {
		endings []catalog.Ending
		fails   bool
	}{
		"stored to its end":  {[]catalog.Ending{whole}, false},
		"written afterwards": {[]catalog.Ending{{Incarnation: 1, Last: catalog.Last{Version: stored + 1, Release: 2}}}, true},
		"deleted by force":   {[]catalog.Ending{{Incarnation: 1, Last: catalog.Last{Release: 1}}}, true},
		"a later namesake":   {[]catalog.Ending{whole, {Incarnation: 2, Last: whole.Last}}, true},
	} {
		err := r.deletedAs(c.endings...).CarryKeys(t.Context(), nil, func(operator.Progress) {})
		if (err != nil) != c.fails || err != nil && !strings.Contains(err.Error(), "lacks the last writes") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestKeysAreNotTakenForWholeThoughADeletionRecordedNoVersion(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	r.unshipped(1)
	r.crash(a)
	if r.deletedAs(catalog.Ending{Incarnation: 1}).CarryKeys(t.Context(), nil, func(operator.Progress) {}) == nil {
		t.Error("a key was left out in silence")
	}
}

func TestAnInstancesKeysAreWholeOnlyIfItsArchiveHasItsTombstone(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		r := newRig(t)
		parent := r.record
		r.record.ID = id.Service{Name: "shop/ada", Incarnation: 2}
		a := r.lead()
		r.shipped(a)
		if isForced {
			r.unshipped(1)
			r.crash(a)
		} else {
			r.retire(a)
		}
		forgotten := catalog.NoInstance("shop/ada", parent)
		o := testkit.Must(new(restore.Restorer).Find(t.Context(), forgotten))
		o.Archive, o.Owner = r.archive, archive.OwnerOf(parent).Instance(forgotten)
		err := testkit.Must(o.At(t.Context(), r.now(), true)).CarryKeys(t.Context(), nil, func(operator.Progress) {})
		if (err != nil) != isForced {
			t.Errorf("after a deletion with force %t: %v", isForced, err)
		}
	}
}

func TestAServicesKeysAreNotWholeIfItsDeletionLeftInstancesUnarchived(t *testing.T) {
	r := newRig(t)
	r.retire(r.lead())
	for last, fails := range map[*catalog.Last]bool{
		{Version: 1, Release: 1}: false, {Release: 1}: true, {Version: 1, Release: 1, InstancesUnarchived: true}: true,
	} {
		m := r.deletedAs(catalog.Ending{Incarnation: 1, Last: *last})
		m.Code.Spec = "{name: shop, image: shop, port: 80, state: /data, instances: {key: header X-Key}}"
		if err := m.CarryKeys(t.Context(), nil, func(operator.Progress) {}); (err != nil) != fails {
			t.Errorf("%+v: %v", *last, err)
		}
	}
}

func TestADeletedServiceDoesNotGoBackToAStoreThatItHadLeft(t *testing.T) {
	r := newRig(t)
	r.shipped(r.lead())
	own := spec.Archive{Wanted: true, To: "s3://own"}
	last := catalog.Last{Release: 2, Safeguards: spec.Safeguards{Archive: own}}
	m := r.deletedAs(catalog.Ending{Incarnation: 1, Last: last})
	if got := testkit.Must(spec.Parse("", []byte(m.Spec))).Archive; got != own {
		t.Errorf("the restored spec has the archive %+v", got)
	}
}
