package app

// DeployJobs is the state's record of the sidecars that have `at_deploy`.
type DeployJobs interface {
	// Due names those that have yet to succeed.
	Due() ([]string, error)
	// Finish is told of those that have, before any container that awaits them starts.
	Finish(names ...string) error
}

func (l Launcher) dueJobs() ([]string, error) {
	if l.DeployJobs == nil {
		return nil, nil
	}
	return l.DeployJobs.Due()
}

// MayRunDeployJobs reports whether a start would have more containers than one that knew nothing of the state.
func (l Launcher) MayRunDeployJobs() bool {
	due, err := l.dueJobs()
	return len(due) > 0 || err != nil
}
