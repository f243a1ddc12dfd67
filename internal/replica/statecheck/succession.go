package statecheck

import (
	"fmt"
	"path"
	"slices"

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
	if s.State == "" || mount.Lookups > mountLookups(next) {
		return nil
	}
	contrast := fmt.Sprintf("the release before it has `state: %s`", s.State)
	if next.Replicated() == s.State || !next.SingleDirectory() { // one of several cannot move unless that is forced
		if !s.OpensAtStart {
			return nil
		}
		contrast = "the release before it reads that data when it starts"
	}
	return fmt.Errorf("the app started without looking at the existing data under `state: %s`, and %s. "+
		"Correct `state` or the app's settings, or use --force if they are right", next.Replicated(), contrast)
}

// mountLookups counts the names that are looked up to mount the state and scratch directories, before the app runs.
func mountLookups(s spec.Spec) uint64 {
	mounted := slices.Clone(s.Scratch)
	for _, dir := range s.Directories() {
		mounted = append(mounted, dir.InVolume)
	}
	dirs := map[string]bool{}
	for _, dir := range mounted {
		for ; dir != "."; dir = path.Dir(dir) {
			dirs[dir] = true
		}
	}
	return uint64(len(dirs))
}
