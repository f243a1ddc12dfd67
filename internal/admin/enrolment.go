package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// enrol needs no token: a request carries the authority's own signature.
func (s *Server) enrol(r *http.Request) (enrol.Grant, error) {
	const maxBytes = 16 << 10
	request, _, err := readJSONWithin[enrol.Request](r, maxBytes)
	if err != nil {
		return enrol.Grant{}, err
	}
	_ = r.Body.Close() // whatever follows would be buffered meanwhile
	grant, err := s.Registrar.Enrol(r.Context(), request)
	if errors.Is(err, enrol.ErrRefused) {
		return grant, errorf(Forbidden, "%v", err)
	} else if err != nil {
		return grant, errorf(Unavailable, "%v", err)
	}
	return grant, nil
}

func (s *Server) revoke(r *http.Request, revocation pki.Revocation) (enrol.Reach, error) {
	reach, err := s.Registrar.Revoke(context.WithoutCancel(r.Context()), revocation)
	if err != nil {
		return reach, errorf(Invalid, "%v", err)
	}
	return reach, nil
}

// revocations needs no token, since a client asks in order to learn where its token may go.
func (s *Server) revocations(*http.Request) ([]pki.Revocation, error) {
	return orEmpty(s.Credentials.Revocations()), nil
}

// Revoke puts a machine out of the cluster for good. It works with the catalog down.
func (c *Client) Revoke(ctx context.Context, revocation pki.Revocation) (enrol.Reach, error) {
	return ask[enrol.Reach](ctx, c, "POST", "/v1/revocations", revocation)
}

// CatalogMembers returns the names of the machines that store the catalog.
func (c *Client) CatalogMembers(ctx context.Context) ([]string, error) {
	return ask[[]string](ctx, c, "GET", "/v1/catalog/members", nil)
}
