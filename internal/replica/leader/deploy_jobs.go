package leader

import (
	"strings"

	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// primaryJobs is the record of deploy jobs in a primary's volume.
type primaryJobs struct {
	*deployjobs.Record
	leader *Leader
	mount  sandbox.Mount
}

func (l *Leader) deployJobs(launcher app.Launcher, head store.Head) app.DeployJobs {
	return primaryJobs{deployjobs.In(head.View, launcher.Spec, launcher.Image), l, head.Mount}
}

// Finish writes the record at once, so that every later response commits with it.
func (j primaryJobs) Finish(names ...string) error {
	if _, err := j.mount.ChangesSoFar(); err != nil { // The record must not get ahead of what the job wrote.
		return err
	}
	if err := j.Record.Finish(names...); err != nil {
		return err
	}
	j.leader.cfg.Sandbox.Record("deploy-job-done",
		strings.Join(names, ", ")+" has succeeded, and runs again only with another image or command")
	go func() { // An idle app causes no cut. If this one fails, the next has the record.
		_ = j.leader.Amend(j.leader.ctx, func(*volume.View) error { return nil })
	}()
	return nil
}
