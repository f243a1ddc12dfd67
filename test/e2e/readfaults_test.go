package e2e_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var readStorms = flag.Int("read-storms", 0, "random mixtures of faults to add to TestEveryLevelKeepsItsPromiseUnderFaults")

// restlessMix has clients change site faster than a commit travels, and visit sites that are cut off.
var restlessMix = load.Mix{
	Writes: 0.2, ReadAfterWrite: 0.9, Rereads: 0.5, Boards: 0.2, Hops: 0.6, Browsers: 0.3, Unkeyed: 0.1,
	Twins: 0.02, Reckless: 0.15, Forged: 0.005, Replays: 0.02,
}

// One service has a route at each level, and each route has its own clients and record.
func TestEveryLevelKeepsItsPromiseUnderFaults(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]rig.Spec{
		"live":            rig.Quaystall().With(rig.Spec{"readers": "live"}),
		"snapshot":        rig.Quaystall(),
		"snapshot-cached": rig.Hostile("cached"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const staleness = 700 * time.Millisecond
			c := rig.Up(t, rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo"))
			service := deployEverywhere(c, withEveryLevel(spec, staleness).With(rig.Spec{"limits": rig.Spec{"request_timeout": "5s"}}))
			runs := map[consistency.Level]*rig.Load{}
			for _, level := range consistency.Levels() {
				runs[level] = at(service, level).Load(load.Config{
					Level: string(level), Staleness: staleness, Rate: 70, Mix: restlessMix,
					MaxInFlight: 300, // thirty runs share this process's sockets
				})
			}

			nemesis := faults.New(service, runs[consistency.Session], rand.Uint64())
			nemesis.Alone(faults.Pause, status.RolePrimary)
			nemesis.Alone(faults.Isolate, status.RoleBackup)
			nemesis.Alone(faults.Mute, status.RolePrimary)
			nemesis.Alone(faults.OldDisk, status.RoleBackup)
			nemesis.Alone(faults.AppCrash, status.RolePrimary)
			nemesis.Alone(faults.PowerLoss, status.RolePrimary)
			nemesis.Alone(faults.Move, status.RoleBackup)
			for range *readStorms {
				nemesis.Storm(faults.All)
			}

			for _, run := range runs {
				run.Writes(max(0, 100-run.Run.Writes()))
			}
			for level, run := range runs {
				t.Logf("checking %s", level)
				run.Check(check.Options{})
				if (level != consistency.Linearizable || name == "live") && readsAtCopies(c, run) == 0 {
					t.Errorf("no %s read was answered away from the primary, so the level is untested", level)
				}
			}
			// The same clients do catch a copy that ignores their tokens.
			report, err := check.File(t.Context(), runs[consistency.Eventual].Path, check.Options{Level: "session"})
			c.Must(err)
			if !report.Broke(check.ReadYourWrites) {
				t.Error("no eventual read missed its client's write, so the clients are too gentle")
			}
		})
	}
}

func readsAtCopies(c *rig.Cluster, run *rig.Load) (reads int) {
	record, err := load.ReadFile(run.Path)
	c.Must(err)
	for _, a := range record.Attempts {
		if a.Kind == load.Read && a.Succeeded() && a.ServedBy != a.Primary {
			reads++
		}
	}
	return reads
}
