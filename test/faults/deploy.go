package faults

import (
	"fmt"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// Deploys are operations for a hostile app, and are not among [All]. Each begins a
// release with a schema of its own, which [rig.Service.WatchReleases] can tell
// apart, at the service's own level or a stronger one.
var Deploys = []Fault{
	deploy("deploy", `event=released`, func(_ *Blow, spec rig.Spec) rig.Spec { return spec }),
	deploy("deploy-image", `event=released`, func(b *Blow, spec rig.Spec) rig.Spec { return b.cluster.Rebuilt(spec, fmt.Sprint(b.deploys)) }),
	deploy("deploy-stricter", `event=released`, func(_ *Blow, spec rig.Spec) rig.Spec {
		return spec.With(rig.Spec{"consistency": "linearizable", "readers": "snapshot"})
	}),
	deploy("deploy-ruinous", `event=release-failed`, func(_ *Blow, spec rig.Spec) rig.Spec { return spec.WithEnv(apps.EnvMigrationFails, "yes") }),
}

func deploy(name, sign string, vary func(*Blow, rig.Spec) rig.Spec) Fault {
	return Fault{Name: name, Operation: true, sign: sign, strike: func(b *Blow) func() {
		b.deploys++
		spec := b.service.Spec.WithEnv(
			apps.EnvSchema, fmt.Sprint("deploy-", b.deploys),
			apps.EnvMigrationTime, pick(b.Nemesis, []string{"0s", "200ms", "1s"}),
			apps.EnvMigrationBytes, pick(b.Nemesis, []string{"0", "5000000"}))
		args := []string{"deploy", b.cluster.WriteSpec(vary(b, spec))}
		if b.heads() {
			args = append(args, "--skip-rehearsal")
		}
		b.finally = func() { b.service.Releases() }
		return b.command(args...)
	}}
}
