package admin

// A cluster's only node has no other to vouch for it, and so proves that it is still alone: see
// [credentials.Node.LoneKey].

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const headerLoneProof = "Driftwell-Lone-Proof"

// LoneNode is a cluster's only node, and the hash of the key by which it shows that.
type LoneNode struct {
	Node id.Node `json:"node"`
	Hash string  `json:"hash"`
}

func (s *Server) hasCompany() bool { return len(s.Catalog.Nodes()) > 1 }

// loneNode returns nil unless this is the cluster's only node.
func (s *Server) loneNode() *LoneNode {
	s.loneKey.Lock()
	defer s.loneKey.Unlock()
	if !s.Catalog.Loaded() || s.hasCompany() {
		return nil
	}
	hash, err := s.Credentials.MakeLoneKey()
	if err != nil {
		s.Logger.Warn("this node cannot prove to tenants that it is the only one", "error", err)
		return nil
	}
	return &LoneNode{s.self, hash}
}

// eraseLoneKeyInCompany runs until ctx ends.
func (s *Server) eraseLoneKeyInCompany(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.Catalog.NodesChanged()
		s.loneKey.Lock()
		if s.hasCompany() {
			err := s.Credentials.EraseLoneKey()
			if err != nil {
				s.Logger.Error("remove lone.key from this node's credentials, since it is no longer alone", "error", err)
			}
		}
		s.loneKey.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// withLoneProof adds the proof to each response, while there is one.
func (s *Server) withLoneProof(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key := s.Credentials.LoneKey(); key != "" && r.TLS != nil && !s.hasCompany() {
			proof, _ := pki.Prove(key, r.TLS) // without one, the client refuses
			w.Header().Set(headerLoneProof, proof)
		}
		next.ServeHTTP(w, r)
	})
}

// provenLoneKey returns the hash of the key that a response has proved, if any.
func provenLoneKey(response *http.Response) string {
	standIn := pki.Proven(response.Header.Get(headerLoneProof), response.TLS)
	if standIn == "" {
		return ""
	}
	return credentials.HashOfLoneKey(standIn)
}

// checkStillAlone fails if the configuration trusts a node only while that is alone, and it does not prove so.
func (c *Client) checkStillAlone(ctx context.Context) error {
	if c.config.WhileAlone == "" {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, raceTimeout)
	defer cancel()
	r := c.trust.Load().askRevocations(asking, c.config.Endpoints[0].Address)
	if r.err != nil {
		return noNodeAnswers(ctx, r.err)
	}
	if r.loneKey == c.config.WhileAlone {
		return nil
	}
	return errorf(Unavailable, "no more is sent to %s: the configuration dates from when that was the cluster's only "+
		"node, and lists no other that could say whether it has been revoked. Ask the operator for a new file, or add "+
		"--trust %[1]s if you know the node to be yours", r.from)
}
