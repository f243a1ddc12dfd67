// Package statecheck notices a new release that does not find its data: one that becomes healthy without looking at
// the existing state. That is a sign and not proof, so whatever it holds back can be forced.
//
// It starts no goroutines.
package statecheck

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// Succession is what a new release's start is compared with. The zero Succession accepts any start.
type Succession struct {
	// State is where the serving release has the data.
	State string
	// OpensAtStart is set if that release opens or makes files there before it is
	// healthy, and FindsAtStart if some of those were there before.
	OpensAtStart, FindsAtStart bool
	// FindsIn has the directories in which it finds files, where the next release has several.
	FindsIn []spec.Directory
	// Assumed says that those are set only because that release could not be started to find out.
	Assumed bool
}

// Judge returns an error if a release that has just become healthy, on a new mount
// with these figures, ignores the existing state. Some apps open their files only
// when a request comes, so they pass as long as `state` stays where it was.
func (s Succession) Judge(next spec.Spec, mount capture.Stats) error {
	state := next.Replicated()
	moved := next.SingleDirectory() && state != s.State // one of several cannot move unless that is forced
	contrast := "the release before it reads that data when it starts"
	if s.Assumed {
		contrast = "the release before it could not be started to see whether it does"
	}
	switch missed := Missed(s.FindsIn, next, mount); {
	case s.State == "":
		return nil
	case moved && (strings.HasPrefix(s.State, state+"/") || strings.HasPrefix(state, s.State+"/")):
		// The app may well find some file under its new name, and still miss its data.
		return fmt.Errorf("what is now in %s would be directly in %s, so no file would keep its path. To keep the paths, export the service, "+
			"rearrange the files, delete it, and deploy it with --import. Use --force if the app expects its files at the new paths", s.State, state)
	case len(missed) > 0:
		state = missed[0].String()
	case mount.Found > 0:
		return nil
	case moved:
		contrast = fmt.Sprintf("the release before it has `state: %s`", s.State)
	case !s.FindsAtStart && (!s.OpensAtStart || mount.Lookups > mountLookups(next)):
		return nil
	}
	return fmt.Errorf("the app started without looking at the existing data under `state: %s`, and %s. "+
		"Correct `state` or the app's settings, or use --force if they are right", state, contrast)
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
