package compose

import (
	"os"
	"path"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/spec"
)

// neverReplicated are local in every container.
var neverReplicated = []string{"/run", "/var/run", "/dev/shm"}

// divideState makes each directory that Docker would have kept the state of one container, and a share of any others.
func (c *conversion) divideState(order []*service) {
	// A directory begins as its owner's image has it. Docker fills it from the first container that mounts it, such as
	// a PHP server that the web server stands in front of.
	fillsFirst := func(s *service) bool {
		return slices.Contains(c.web.needs, s) && s.Image != c.web.Image && !c.runsOnce(s)
	}
	first, rest := partition(order, fillsFirst)
	order = slices.Concat(first, []*service{c.web}, rest)

	mounts, written := map[string]int{}, map[string]bool{}
	for _, s := range order {
		// With a slash after each, a directory comes just before those inside it.
		slices.SortStableFunc(s.kept, func(a, b mount) int { return strings.Compare(a.target+"/", b.target+"/") })
		for _, m := range s.kept {
			mounts[m.source]++
			written[m.source] = written[m.source] || !m.readOnly
		}
	}
	owners := map[string]spec.Share{}
	for _, s := range order {
		for _, m := range s.kept {
			_, owned := owners[m.source]
			isOthers := m.source != "" && (owned || m.readOnly && written[m.source])
			if !isOthers && !slices.ContainsFunc(s.converted.State, func(dir string) bool { return within(m.target, dir) }) {
				s.converted.State = append(s.converted.State, m.target)
				owners[m.source] = spec.Share{Sidecar: s.converted.Name, From: m.target}
			}
		}
	}
	for _, s := range order {
		var targets []string
		for _, m := range s.kept {
			if targets = append(targets, m.target); m.source != "" && mounts[m.source] > 1 {
				c.share(s, m, owners[m.source])
			} else if m.source != "" && !slices.Contains(s.converted.State, m.target) {
				c.refuseFolding(s, m, mounts)
			}
			if m.readOnly && slices.Contains(s.converted.State, m.target) {
				c.notef(s, "%s is no longer read-only, since no other container writes to it.", m.target)
			}
			c.seed(s, m)
			c.refusePartOfAnother(s, m)
		}
		for _, file := range s.converted.Files {
			c.refuseFrozenCopy(s, file)
		}
		c.keepLocal(s, targets)
		c.listMountPoints(s, targets)
	}
}

// partition keeps the order within each part.
func partition(all []*service, is func(*service) bool) (those, others []*service) {
	return slices.DeleteFunc(slices.Clone(all), func(s *service) bool { return !is(s) }),
		slices.DeleteFunc(slices.Clone(all), is)
}

func (c *conversion) share(s *service, m mount, owner spec.Share) {
	switch {
	case owner.From == "":
		c.refusef(s, "volumes",
			"The shared volume at %s lies inside another volume wherever it is written. Move it out.", m.target)
	case owner.Sidecar != s.converted.Name || owner.From != m.target:
		owner.Path, owner.ReadOnly = m.target, m.readOnly
		s.converted.Shares = append(s.converted.Shares, owner)
	}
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

// keepLocal makes scratch of each tmpfs. It may hold a pid file, beside which the app will not start.
func (c *conversion) keepLocal(s *service, kept []string) {
	scratch := c.Scratch[s.converted.Name]
	for _, dir := range s.tmpfs() {
		inAny := func(dirs []string) bool {
			return slices.ContainsFunc(dirs, func(outer string) bool { return within(dir, outer) })
		}
		holdsKept := slices.ContainsFunc(kept, func(inner string) bool { return within(inner, dir) })
		switch {
		case inAny(scratch), !inAny(kept) && (inAny(neverReplicated) || belongsToKernel(dir)):
		case inAny(kept) && (holdsKept || !inAny(s.converted.State)):
			c.notef(s, "The tmpfs at %s is not carried over, so its files are replicated and outlast a restart. "+
				"Have the command empty it.", dir)
		case inAny(kept):
			scratch = append(scratch, dir)
			c.notef(s, "The tmpfs at %s has become `scratch`, which also starts empty and stays local, but is on a disk.", dir)
		default:
			scratch = append(scratch, dir)
			c.notef(s, "The tmpfs at %s has become `scratch`, which is on a disk and loses its options. "+
				"If the image has that directory, it starts with the image's files, owner and mode.", dir)
		}
	}
	c.Scratch[s.converted.Name] = scratch
	c.UsualScratch[s.converted.Name] = s.usualScratch(slices.Concat(kept, scratch))
}

// listMountPoints has the spec make each directory that Docker makes for a mount, unless a mount of its own does.
func (c *conversion) listMountPoints(s *service, kept []string) {
	scratch := c.Scratch[s.converted.Name]
	for _, dir := range slices.Concat(kept, s.tmpfs()) {
		isMount := slices.Contains(s.converted.Mounted(), dir) || slices.Contains(scratch, dir)
		inReadOnly := slices.ContainsFunc(s.converted.Shares, func(share spec.Share) bool {
			return share.ReadOnly && within(path.Dir(dir), share.Path)
		})
		covers := func(outer string) bool { return within(path.Dir(dir), outer) }
		isCovered := !slices.Contains(kept, dir) && slices.ContainsFunc(scratch, covers) ||
			slices.ContainsFunc(s.converted.Files, func(file spec.File) bool { return covers(file.Path) })
		switch {
		case isMount && !inReadOnly, dir == "/tmp", slices.Contains(everyContainerHas, dir):
		case isCovered, belongsToKernel(dir):
			c.notef(s, "No directory is made for the mount at %s. If it is missing, have the command make it.", dir)
		case !slices.Contains(s.converted.MadeDirs, dir):
			s.converted.MadeDirs = append(s.converted.MadeDirs, dir)
		}
	}
}

func within(dir, outer string) bool { return strings.HasPrefix(dir+"/", outer+"/") }

func overlap(a, b string) bool { return within(a, b) || within(b, a) }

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
