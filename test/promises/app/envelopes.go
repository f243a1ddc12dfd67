package main

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
)

var enclosedOrder = regexp.MustCompile(`\{"Write":[^}]*\}`)

// serveEnvelope stands for a server of GraphQL or JSON-RPC. It writes if there is an order anywhere in the body.
func (s *store) serveEnvelope(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	order := enclosedOrder.Find(body)
	switch {
	case err != nil:
		w.WriteHeader(http.StatusBadRequest)
	case order == nil:
		s.serveRead(w, r)
	default:
		r.Body = io.NopCloser(bytes.NewReader(order))
		s.serveWrite(w, r)
	}
}
