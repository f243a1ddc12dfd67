package store

import (
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// readerJobs gives a reader the sidecars that the primary still runs, such as a server that might have been a job.
type readerJobs struct {
	volume   *volume.Volume
	launcher app.Launcher
}

func (j readerJobs) Due() ([]string, error) {
	if len(j.launcher.Spec.DeployJobs()) == 0 {
		return nil, nil
	}
	view := j.volume.View()
	defer view.Close()
	return deployjobs.In(view, j.launcher.Spec, j.launcher.Image).Due()
}

// Finish records nothing, since nothing that a reader does is kept.
func (readerJobs) Finish(...string) error { return nil }
