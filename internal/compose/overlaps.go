package compose

// Mounts can overlap in a container, or at their sources. A spec keeps only whole directories, so most overlaps
// would change who sees which files, and are refused.

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/spec"
)

// handWrittenEndings end the names of files that people write, and that programs only read.
var handWrittenEndings = strings.Fields(".cfg .cnf .conf .env .ini .sh .template .toml .yaml .yml Caddyfile")

// leadsTo reports whether a mount shows the source of another, just where that one is mounted.
func (m mount) leadsTo(inner mount) bool {
	below, isPart := strings.CutPrefix(inner.source, m.source+"/")
	return m.source != "" && isPart && path.Join(m.target, below) == inner.target
}

func (c *conversion) bound(v types.ServiceVolumeConfig) mount {
	return mount{source: c.resolve(v.Source), target: path.Clean(v.Target), readOnly: v.ReadOnly}
}

// canWrite reports whether s can change some of source through m. It cannot if it has that read-only over itself.
func (c *conversion) canWrite(s *service, m mount, source string) bool {
	protects := func(v types.ServiceVolumeConfig) bool {
		return v.Type == types.VolumeTypeBind && v.ReadOnly && m.leadsTo(c.bound(v)) && within(source, c.resolve(v.Source))
	}
	return !m.readOnly && m.source != "" && overlap(source, m.source) && !slices.ContainsFunc(s.Volumes, protects)
}

// refuseFolding is for a mount that is to become a plain directory of the state around it.
// Mounts counts those of each source.
func (c *conversion) refuseFolding(s *service, inner mount, mounts map[string]int) {
	refuse := func(outer, consequence string) {
		c.refusef(s, "volumes", "The mount at %s lies inside %s, and a spec can only make it a part of that, so %s. "+
			"Move it out, or remove one of the two.", inner.target, outer, consequence)
	}
	for _, outer := range s.kept {
		if outer.target == inner.target || !within(inner.target, outer.target) {
			continue
		}
		liesBetween := func(f spec.File) bool { return within(inner.target, f.Path) && within(f.Path, outer.target) }
		switch {
		case inner.readOnly && !outer.readOnly:
			refuse(outer.target, "it would not be read-only")
		case outer.leadsTo(inner):
			continue
		case outer.source != "" && mounts[outer.source] > 1:
			refuse(outer.target, "its files would show wherever else that is mounted")
		case slices.ContainsFunc(slices.Concat(s.converted.Seeds, s.converted.Files), liesBetween):
			refuse(outer.target, "the host's files would take the place of its own")
		default:
			continue
		}
		return
	}
}

// refusePartOfAnother refuses a mount that shows a part of another one, unless it is just where that has the part.
// Each would get a directory of its own, so that a backup job, say, would find nothing to save.
func (c *conversion) refusePartOfAnother(s *service, inner mount) {
	for _, other := range c.services {
		for _, outer := range other.kept {
			isPart := outer.source != "" && outer.source != inner.source && within(inner.source, outer.source)
			bothHaveBoth := isPart && slices.Contains(s.kept, outer) && slices.Contains(other.kept, inner)
			if isPart && (!bothHaveBoth || !outer.leadsTo(inner)) {
				c.refusef(s, "volumes", "%s shows a part of what %s has at %s, and only whole directories can be shared. "+
					"Mount the same directory in both.", inner.target, other.Name, outer.target)
				return
			}
		}
	}
}

// refuseFrozenCopy refuses one of a container's files if some container can change the original.
func (c *conversion) refuseFrozenCopy(s *service, file spec.File) {
	if file.Source == "" {
		return
	}
	copied := mount{source: c.resolve(file.Source), target: file.Path}
	for _, other := range c.services {
		for _, m := range other.kept {
			coversCopy := other == s && copied.leadsTo(m)
			if !c.canWrite(other, m, copied.source) || coversCopy {
				continue
			}
			if s.isHandWritten(file) {
				c.notef(s, "%s is now a copy, and shows no change that %s makes under %s.", file.Path, other.Name, m.target)
			} else {
				c.refusef(s, "volumes", "%s shows what %s writes under %s, and would be a copy that never changes. "+
					"Mount the same directory in both.", file.Path, other.Name, m.target)
			}
			return
		}
	}
}

// isHandWritten tells settings from data. Many projects mount their whole tree, with every container's settings.
func (s *service) isHandWritten(file spec.File) bool {
	hasEnding := func(ending string) bool { return strings.HasSuffix(file.Source, ending) }
	isItsMount := func(v types.ServiceVolumeConfig) bool { return path.Clean(v.Target) == file.Path }
	isSecretOrConfig := !slices.ContainsFunc(s.Volumes, isItsMount) && len(s.Secrets)+len(s.Configs) > 0
	switch info, err := os.Stat(file.Source); {
	case err != nil, slices.Contains(dataExtensions, path.Ext(file.Source)):
		return false
	case isSecretOrConfig, strings.HasPrefix(file.Path, startScripts):
		return true
	case info.IsDir():
		dumps, _ := fs.Glob(os.DirFS(file.Source), "*.sql") // the pattern is valid
		return len(dumps) == 0
	}
	return slices.ContainsFunc(handWrittenEndings, hasEnding)
}
