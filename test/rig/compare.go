package rig

import (
	"encoding/json"
	"errors"

	"github.com/driftwell/driftwell/internal/control/operator"
)

// Compare runs `driftwell verify`, and returns what it found even if that is an error.
func (s *Service) Compare() (verification operator.Verification, err error) {
	out, err := s.Cluster.Try("verify", s.Name, "--json")
	return verification, errors.Join(err, json.Unmarshal(out, &verification))
}
