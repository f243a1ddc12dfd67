package spec

import (
	"path"
	"slices"
	"strings"
)

// MadeDirectory is one of a container's `directories` that lies in the replicated state.
type MadeDirectory struct {
	// Sidecar names the container. It is empty for the app's.
	Sidecar string
	// InVolume is relative to the volume's root.
	InVolume string
}

// MakesDirectories reports whether any container has `directories`.
func (s Spec) MakesDirectories() bool {
	return slices.ContainsFunc(s.Containers(), func(c Sidecar) bool { return len(c.MadeDirs) > 0 })
}

// MadeInState returns those that the volume must hold.
func (s Spec) MadeInState() (made []MadeDirectory) {
	for _, c := range s.Containers() {
		for _, dir := range c.MadeDirs {
			if inVolume := s.locate(c, dir); inVolume != "" {
				made = append(made, MadeDirectory{c.Name, inVolume})
			}
		}
	}
	return made
}

// MadeInRoot returns the rest of one container's.
func (s Spec) MadeInRoot(c Sidecar) []string {
	return slices.DeleteFunc(slices.Clone(c.MadeDirs), func(dir string) bool { return s.locate(c, dir) != "" })
}

// locate returns where the volume has a container's path, if that lies below one of its state's mounts.
func (s Spec) locate(c Sidecar, name string) (inVolume string) {
	innermost := ""
	consider := func(mount string, dir Directory) {
		if below, ok := strings.CutPrefix(name, mount+"/"); ok && len(mount) > len(innermost) {
			innermost, inVolume = mount, path.Join(dir.InVolume, below)
		}
	}
	for _, dir := range s.Directories() {
		if dir.Sidecar == c.Name {
			consider(dir.Path, dir)
		}
		for _, share := range c.Shares {
			if share.Shows(dir) {
				consider(share.Path, dir)
			}
		}
	}
	return inVolume
}
