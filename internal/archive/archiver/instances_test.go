package archiver

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheArchiveTellsOfAnInstanceThatACensusHadYetToFind(t *testing.T) {
	service, ada := newRig(t), newRig(t)
	ada.record.ID.Name, ada.dir, ada.store, ada.archive = "shop/ada", service.dir, service.store, service.archive
	directory := service.lead()
	service.shipped(directory)
	before := service.now()
	ada.wall.Store(before.Add(time.Minute).UnixNano())
	instance := ada.lead()
	ada.shipped(instance)
	during := ada.now()
	ada.shipped(instance)
	ada.retire(instance)
	after := ada.now()
	service.retire(directory)

	origin := testkit.Must(new(restore.Restorer).Find(t.Context(), service.record))
	origin.Archive = service.archive
	instances := map[string]any{"key": "header X-Key", "create": "on-write", "max": 9}
	for at, want := range map[time.Time][2][]string{before: {nil, {"ada"}}, during: {{"ada"}, nil}, after: {}} {
		m := testkit.Must(origin.At(t.Context(), at, false))
		m.Spec = spec.WithKeys(m.Spec, map[string]any{"instances": instances})
		unlisted, later, err := m.OtherKeys(t.Context())
		if err != nil || !slices.Equal(unlisted, want[0]) || !slices.Equal(later, want[1]) {
			t.Errorf("%v are unlisted and %v later, want %v: %v", unlisted, later, want, err)
		}
	}
}
