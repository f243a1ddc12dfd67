package release

import (
	"cmp"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// Names are what an app is told that it is called. It may have named its store after them, so they go with its state.
type Names struct {
	HostName string `json:"host_name,omitempty"`
	// Key is the value of [spec.InstanceVariable], if it has one.
	Key string `json:"key,omitempty"`
}

// NamesIn returns those of the release's app in a service or an instance. An instance always has its own key.
func (r Release) NamesIn(service string) Names {
	names := Names{cmp.Or(r.Former.HostName, r.Spec.Name), r.Former.Key}
	if r.Spec.HasInstances() {
		names.Key = cmp.Or(id.KeyOf(service), spec.TrialKey)
	} else if own, isSet := r.Spec.Env[spec.InstanceVariable]; isSet && names.Key != "" {
		names.Key = own
	}
	return names
}
