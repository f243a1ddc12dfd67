package statecheck

import (
	"fmt"
	"path"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// Succession is what a new release's start is compared with. The zero Succession accepts any start.
type Succession struct {
	// State is where the serving release has the data.
	State string
	// OpensAtStart is set if that release opens some of it before it is healthy.
	OpensAtStart bool
}

// Judge returns an error if a release that has just become healthy, on a new mount
// with these figures, ignores the existing state. Some apps open their files only
// when a request comes, so they pass as long as `state` stays where it was.
func (s Succession) Judge(next spec.Spec, mount capture.Stats) error {
	if s.State == "" || mount.Lookups > scratchLookups(next.Scratch) {
		return nil
	}
	contrast := fmt.Sprintf("the release before it has `state: %s`", s.State)
	if next.State.String() == s.State {
		if !s.OpensAtStart {
			return nil
		}
		contrast = "the release before it reads that data when it starts"
	}
	return fmt.Errorf("the app started without looking at the existing data under `state: %s`, and %s. "+
		"Correct `state` or the app's settings, or use --force if they are right", next.State, contrast)
}

// scratchLookups counts the names that are looked up to mount the scratch directories, before the app runs.
func scratchLookups(scratch []string) uint64 {
	dirs := map[string]bool{}
	for _, dir := range scratch {
		for ; dir != "."; dir = path.Dir(dir) {
			dirs[dir] = true
		}
	}
	return uint64(len(dirs))
}
