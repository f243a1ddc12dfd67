package statecheck

// Each state directory is judged by itself, since one container's finds say nothing of another's.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// Judged returns those state directories of a release that the next has too, where it has several. It leaves out
// those of a container that may not have started by the time that either release is healthy.
func Judged(old, next spec.Spec) []spec.Directory {
	return slices.DeleteFunc(old.Directories(), func(dir spec.Directory) bool {
		isKept := slices.Contains(next.Container(dir.Sidecar).State, dir.Path) && !next.SingleDirectory()
		return !isKept || !isAwaited(old.Container(dir.Sidecar)) || !isAwaited(next.Container(dir.Sidecar))
	})
}

func isAwaited(c spec.Sidecar) bool {
	showsReadiness := c.Port != 0 || len(c.HealthCheck.Command) > 0 || c.Run == spec.RunOnce
	return c.Name == "" || showsReadiness && !c.AfterApp && !c.AtDeploy
}

// Missed returns those of some directories in which a start of a spec has found no file.
func Missed(dirs []spec.Directory, s spec.Spec, mount capture.Stats) []spec.Directory {
	return slices.DeleteFunc(slices.Clone(dirs), func(dir spec.Directory) bool {
		if s.SingleDirectory() {
			return mount.Found > 0
		}
		_, found := mount.FoundIn[spec.NestedPath(dir.Sidecar, dir.Path)]
		return found
	})
}

// FindsAll reports whether a start has found some file, and one in each of the directories.
func FindsAll(dirs []spec.Directory, s spec.Spec, mount capture.Stats) bool {
	return mount.Found > 0 && len(Missed(dirs, s, mount)) == 0
}
