package status

import "github.com/driftwell/driftwell/internal/spec"

// Port is one of a spec's `ports`.
type Port struct {
	Name   string      `json:"name"`
	Port   int         `json:"port"`
	Expose spec.Expose `json:"expose"`
	Hold   spec.Hold   `json:"hold"`
	// Addresses are where the public connects, as host:port. Any of them will do.
	Addresses []string `json:"addresses,omitempty"`
}
