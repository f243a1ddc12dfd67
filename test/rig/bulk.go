package rig

import (
	"io"
	"net/http"
	"strings"
)

// Open is [Service.Send] for bodies that are too large to hold. A request's body is sent in chunks.
// The caller reads and closes the response's.
func (s *Service) Open(node, request string, body io.Reader, headers ...string) *http.Response {
	c := s.Cluster
	c.T.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(c.T.Context(), method, c.Gateway(node)+path, body)
	c.Must(err)
	for req.Host = s.Name; len(headers) > 0; headers = headers[2:] {
		req.Header.Add(headers[0], headers[1])
	}
	resp, err := http.DefaultTransport.RoundTrip(req)
	c.Must(err)
	return resp
}
