package admin

import (
	"slices"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

// checkPorts returns an error unless this cluster can do what a spec says of `ports` and `uses`.
func checkPorts(gate *version.Gate, declared spec.Spec) error {
	if len(declared.Ports)+len(declared.Uses) > 0 && !gate.Allows(version.Ports) {
		return errorf(Conflict, "the previous release cannot read `ports` or `uses`; "+
			"deploy this spec after `driftwell upgrade finish`")
	}
	isPublic := func(port spec.Port) bool { return port.Expose != spec.ExposePrivate }
	if len(declared.Uses) > 0 || slices.ContainsFunc(declared.Ports, isPublic) {
		return errorf(Invalid, "this release reaches a port only through `driftwell proxy`; leave out `expose` and `uses`")
	}
	return nil
}
