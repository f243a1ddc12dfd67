package admin

import (
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

// checkNewKeys refuses a spec with a key that the previous release cannot read, while its nodes may run.
func checkNewKeys(declared spec.Spec, allows func(version.Feature) bool) error {
	for _, key := range []struct {
		name    string
		isUsed  bool
		feature version.Feature
	}{
		{"secrets", declared.SecretsFile != "", version.SecretRefs},
		{"readers: auto", declared.Readers == spec.ReadersAuto, version.AutoReaders},
		{"at_deploy", len(declared.DeployJobs()) > 0, version.DeployJobs},
		{"graphql` and `jsonrpc", declared.HasReadsByBody(), version.ReadsByBody},
	} {
		if key.isUsed && !allows(key.feature) {
			return errorf(Conflict, "the previous release cannot read `%s`; "+
				"deploy this spec after `driftwell upgrade finish`", key.name)
		}
	}
	if declared.NeedsLayers() && !allows(version.Layers) {
		return errorf(Conflict, "the previous release needs a `state`, with all `scratch` inside the app's; "+
			"deploy this spec after `driftwell upgrade finish`")
	}
	return nil
}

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
