package compose

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
)

// maxComparedMounts bounds the work of comparing each mount with the others. It is far more than a spec can have.
const maxComparedMounts = 128

// state returns the directories that Docker would have kept for the container: its volumes, those
// that its image declares, and the host's directories to which it can write.
func (c *conversion) state(s *service) (state []string) {
	var dirs []string
	mounted := s.tmpfs()
	for _, v := range s.Volumes {
		mounted = append(mounted, path.Clean(v.Target))
		if c.keeps(s, v) {
			dirs = append(dirs, path.Clean(v.Target))
		}
	}
	if s.declared != nil {
		for _, dir := range s.declared.Volumes {
			if !slices.Contains(mounted, path.Clean(dir)) {
				dirs = append(dirs, path.Clean(dir))
			}
		}
	}
	if s == c.web {
		for _, dir := range c.options.State {
			dirs = append(dirs, path.Clean(dir))
		}
	}
	// With a slash after each, a directory comes just before those inside it.
	slices.SortFunc(dirs, func(a, b string) int { return strings.Compare(a+"/", b+"/") })
	for _, dir := range dirs {
		if len(state) == 0 || !within(dir, state[len(state)-1]) {
			state = append(state, dir)
		}
	}
	c.keepLocal(s, dirs)
	return state
}

// tmpfs returns the directories that Docker would have kept in memory, each before those inside it.
func (s *service) tmpfs() (dirs []string) {
	for _, mount := range s.Tmpfs {
		dir, _, _ := strings.Cut(mount, ":") // Options may follow.
		dirs = append(dirs, path.Clean(dir))
	}
	for _, v := range s.Volumes {
		if v.Type == types.VolumeTypeTmpfs {
			dirs = append(dirs, path.Clean(v.Target))
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// keepLocal makes scratch of each tmpfs that lies in one of the kept directories. It may hold a pid file, beside which the app will not start.
func (c *conversion) keepLocal(s *service, kept []string) {
	dirs := s.tmpfs()
	for _, dir := range dirs[:min(len(dirs), maxComparedMounts)] {
		switch {
		case !slices.ContainsFunc(kept, func(outer string) bool { return within(dir, outer) }):
		case s != c.web || slices.ContainsFunc(kept, func(inner string) bool { return within(inner, dir) }):
			c.notef(s, "The tmpfs at %s is not carried over, so its files are replicated and outlast a restart. Have the command empty it, or keep them outside `state`.", dir)
		case !slices.ContainsFunc(c.Scratch, func(outer string) bool { return within(dir, outer) }):
			c.Scratch = append(c.Scratch, dir)
			c.notef(s, "The tmpfs at %s has become `scratch`, which also starts empty and stays local, but is on a disk.", dir)
		}
	}
}

func within(dir, outer string) bool { return strings.HasPrefix(dir+"/", outer+"/") }

// keeps reports whether a mount becomes a state directory, and notes any difference that remains.
func (c *conversion) keeps(s *service, v types.ServiceVolumeConfig) bool {
	bound := v.Type == types.VolumeTypeBind
	switch {
	case v.Type == types.VolumeTypeTmpfs: // see keepLocal
	case !bound && v.Type != types.VolumeTypeVolume:
		c.notef(s, "The mount at %s is not carried over, because its type is %s.", v.Target, v.Type)
	case bound && belongsToKernel(v.Source) || belongsToKernel(v.Target):
		c.notef(s, "The mount at %s is not carried over. A container cannot reach its machine's devices, sockets or processes.", v.Target)
	case s.mountsFile(v) && !v.ReadOnly:
		c.notef(s, "The file mounted at %s is not carried over. If the app only reads it, put it in the image. What it writes there would be lost, so such a file must be in a `state` directory.", v.Target)
	case s.mountsFile(v):
		c.notef(s, "The file mounted at %s is not carried over. If the app needs it, put it in the image.", v.Target)
	case v.ReadOnly:
		c.notef(s, "The read-only mount at %s is not carried over. If the app needs its files, put them in the image.", v.Target)
	case bound:
		c.notef(s, "%s is replicated, but does not begin with the host's files. Bring data with `driftwell deploy --import`, and put code and settings in the image.", v.Target)
		return true
	default:
		if volume := c.project.Volumes[v.Source]; bool(volume.External) || volume.Driver != "" && volume.Driver != "local" || len(volume.DriverOpts) > 0 {
			c.notef(s, "%s is replicated, but is no longer the volume %s that is kept elsewhere. Bring its data with `driftwell deploy --import`.", v.Target, v.Source)
		}
		return true
	}
	return false
}

func belongsToKernel(name string) bool {
	return name == "/" || path.Ext(name) == ".sock" || within(name, "/dev") || within(name, "/proc") || within(name, "/sys")
}

// mountsFile guesses from the names if the host's path does not exist yet. A file is called one on both sides,
// whereas a directory of data may well be named after a domain or a version.
func (s *service) mountsFile(v types.ServiceVolumeConfig) bool {
	if v.Type != types.VolumeTypeBind {
		return false
	}
	if info, err := os.Stat(v.Source); err == nil {
		return !info.IsDir()
	}
	declared := s.declared != nil && slices.ContainsFunc(s.declared.Volumes, func(dir string) bool { return path.Clean(dir) == path.Clean(v.Target) })
	return !declared && hasExtension(v.Source) && hasExtension(v.Target)
}

// hasExtension is false for names such as conf.d and .config.
func hasExtension(name string) bool {
	extension := path.Ext(strings.TrimPrefix(path.Base(name), "."))
	return extension != "" && extension != ".d"
}

// refuseSharedVolumes names each mount that shows the same files as an earlier one, or some of them, if either can
// write. A spec would give each a directory of its own, so that a backup job, say, would find nothing to save.
func refuseSharedVolumes(kept []*service) error {
	type mount struct {
		user           *service
		source, target string
		readOnly       bool
	}
	var earlier []mount
	var shared []string
	for _, s := range kept {
		for _, from := range s.VolumesFrom {
			shared = append(shared, fmt.Sprintf("%s takes the volumes of %s", s.Name, from))
		}
		for _, v := range s.Volumes {
			if v.Source == "" || s.mountsFile(v) || v.Type == types.VolumeTypeBind && belongsToKernel(v.Source) {
				continue
			}
			m := mount{s, path.Clean(v.Source), path.Clean(v.Target), v.ReadOnly}
			if v.Volume != nil {
				m.source = path.Join(m.source, v.Volume.Subpath)
			}
			// One mount may lie inside another just where it does at the source.
			leadsTo := func(outer, inner mount) bool {
				return outer.user == inner.user && outer.target+strings.TrimPrefix(inner.source, outer.source) == inner.target
			}
			i := slices.IndexFunc(earlier, func(other mount) bool {
				inside := within(m.source, other.source) && !leadsTo(other, m)
				around := within(other.source, m.source) && !leadsTo(m, other)
				written := !m.readOnly || !other.readOnly
				return written && (inside || around)
			})
			if i >= 0 {
				shared = append(shared, fmt.Sprintf("the volume %s is shared by %s at %s and %s at %s",
					v.Source, earlier[i].user.Name, earlier[i].target, s.Name, m.target))
			}
			if len(earlier) < maxComparedMounts {
				earlier = append(earlier, m)
			}
		}
	}
	if len(shared) == 0 {
		return nil
	}
	return fmt.Errorf("%s. A spec cannot share a directory, so each mount would miss the other's files. "+
		"Mount it only once: run the programs that need it from one image", strings.Join(shared, "; "))
}
