package member

import (
	"errors"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/store"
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
