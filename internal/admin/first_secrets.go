package admin

import (
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/control/release"
)

// checkFirstSecrets refuses a new service that lacks a secret which its spec refers to. An instance gets its service's.
func checkFirstSecrets(request Deployment, first release.Request) error {
	if request.Key != "" {
		return nil
	}
	if err := first.Code.Spec.CheckSecrets(slices.Collect(maps.Keys(first.Set))); err != nil {
		return errorf(Invalid, "%v", err)
	}
	return nil
}
