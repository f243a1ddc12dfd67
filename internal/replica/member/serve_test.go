package member

import (
	"errors"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/spec"
)

func TestAMemberOfAPrivateReleaseRefusesThePublic(t *testing.T) {
	for name, c := range map[string]struct{ private, public, queued, refused bool }{
		"the public":       {private: true, public: true, refused: true},
		"the tenant":       {private: true},
		"a queued write":   {private: true, public: true, queued: true},
		"a public release": {public: true},
	} {
		var m Member
		var releases store.Releases
		releases.Current.Number, releases.Current.Spec.Private = 2, c.private
		m.releases.Store(&releases)
		req := &exchange.Request{Release: 2, Write: true, Queued: c.queued, Header: http.Header{}}
		if c.public {
			exchange.FromPublic.Set(req.Header)
		}
		err := m.refuse(&view{run: new(run)}, req)
		if _, refused := errors.AsType[*exchange.Refused](err); refused != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAPartialCopyAnswersOnlyWhatItsOwnReleaseAllows(t *testing.T) {
	for name, c := range map[string]struct {
		declared spec.Spec
		routedBy id.Release
		answers  bool
	}{
		"snapshot readers":              {spec.Spec{Readers: spec.ReadersSnapshot}, 2, true},
		"`auto`, which runs no readers": {spec.Spec{Readers: spec.ReadersAuto}, 2, false},
		"a private release":             {spec.Spec{Readers: spec.ReadersSnapshot, Private: true}, 2, false},
		"a release that is on its way":  {spec.Spec{Readers: spec.ReadersSnapshot}, 3, false},
	} {
		var releases store.Releases
		releases.Current.Number, releases.Current.Spec = 2, c.declared
		req := &exchange.Request{Release: c.routedBy, Header: http.Header{}}
		exchange.FromPublic.Set(req.Header)
		if partialMayAnswer(&releases, req) != c.answers {
			t.Errorf("with %s, it answers: %t", name, !c.answers)
		}
	}
}
