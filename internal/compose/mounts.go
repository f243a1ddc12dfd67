package compose

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/spec"
)

// A directory with more than this is data, such as a library of music, and not a part of each release.
const maxSettingsBytes, maxSettingsEntries = 64 << 20, 10_000

// startScripts begins the paths at which many images look for scripts to run as they start.
const startScripts = "/docker-entrypoint"

var (
	// A writable directory that has only such files is taken for settings. People seldom bother to write :ro.
	settingsExtensions = strings.Fields(".cnf .conf .sh .sql .template")
	dataExtensions     = strings.Fields(".db .log .rdb .sqlite .sqlite3")
	// everyContainerHas lists what a container has without any mount.
	everyContainerHas = strings.Fields("/dev/random /dev/shm /dev/urandom")
)

// mount is a directory that Docker would have kept for a container.
type mount struct {
	// source is the same for all mounts of one directory. It is empty for a volume that has no name.
	source, target string
	readOnly       bool
	// hostPath is the source as the file gives it, if that is on the host.
	hostPath string
}

// resolve returns the same text for every path that leads to one of the host's files.
func (c *conversion) resolve(hostPath string) string {
	if c.resolved[hostPath] == "" {
		c.resolved[hostPath] = realPath(hostPath)
	}
	return c.resolved[hostPath]
}

// unwrapBinds replaces each volume that is only a name for a directory of the host's with a mount of that directory.
func (c *conversion) unwrapBinds(s *service) {
	s.Volumes = slices.Clone(s.Volumes)
	for i, v := range s.Volumes {
		options := c.project.Volumes[v.Source].DriverOpts
		flags, dir := strings.Split(options["o"], ","), options["device"]
		binds := slices.Contains(flags, "bind") || slices.Contains(flags, "rbind")
		if v.Type != types.VolumeTypeVolume || !binds || dir == "" {
			continue
		}
		if !filepath.IsAbs(dir) {
			dir = filepath.Join(c.project.WorkingDir, dir)
		}
		s.Volumes[i].Type = types.VolumeTypeBind
		s.Volumes[i].Volume = cmp.Or(v.Volume, new(types.ServiceVolumeVolume)) // which shows that it was a volume
		s.Volumes[i].Source = filepath.Join(dir, s.Volumes[i].Volume.Subpath)
	}
}

// volumes returns a service's own mounts, and those that it takes from others.
func (c *conversion) volumes(s *service) []types.ServiceVolumeConfig {
	all := slices.Clone(s.Volumes)
	add := func(v types.ServiceVolumeConfig) {
		covers := func(own types.ServiceVolumeConfig) bool { return path.Clean(own.Target) == path.Clean(v.Target) }
		if !slices.ContainsFunc(all, covers) && !slices.Contains(s.tmpfs(), path.Clean(v.Target)) {
			all = append(all, v)
		}
	}
	for _, from := range s.VolumesFrom {
		name, mode, _ := strings.Cut(from, ":")
		lender, err := c.named(name)
		if err != nil || len(lender.VolumesFrom) > 0 {
			c.refusef(s, "volumes_from",
				"volumes_from names %s, which is not a service with volumes of its own. List the volumes.", from)
			continue
		}
		for _, v := range c.volumes(lender) {
			v.ReadOnly = v.ReadOnly || mode == "ro"
			add(v)
		}
	}
	if s.declared != nil {
		for _, dir := range s.declared.Volumes {
			add(types.ServiceVolumeConfig{Type: types.VolumeTypeVolume, Target: dir})
		}
	}
	for i, v := range all {
		if v.Type == types.VolumeTypeVolume && v.Source == "" { // volumes_from can share it all the same
			all[i].Source = s.Name + ":" + strings.ReplaceAll(path.Clean(v.Target), "/", ":")
		}
	}
	return all
}

// sortMounts makes each of a service's mounts one of its files, or a directory to keep, or says why it is neither.
func (c *conversion) sortMounts(s *service) {
	for _, v := range c.volumes(s) {
		m := mount{source: path.Clean(v.Source), target: path.Clean(v.Target), readOnly: v.ReadOnly}
		bound := v.Type == types.VolumeTypeBind
		if bound {
			m.hostPath, m.source = m.source, c.resolve(m.source)
		}
		switch {
		case v.Type == types.VolumeTypeTmpfs: // see keepLocal
		case slices.Contains(everyContainerHas, m.target):
			c.notef(s, "The mount at %s is left out, since the container has its own.", m.target)
		case !bound && v.Type != types.VolumeTypeVolume:
			c.refusef(s, "volumes", "The mount at %s has the type %s.", m.target, v.Type)
		case bound && belongsToKernel(m.hostPath) || belongsToKernel(m.target):
			c.refusef(s, "volumes",
				"It mounts %s. A container cannot reach its machine's devices, sockets or processes.", path.Clean(v.Source))
		case m.target == "/etc/localtime" || m.target == "/etc/timezone":
			c.notef(s, "The mount at %s is left out, since it belongs to the host. Set TZ in `env`.", m.target)
		case s.mountsFile(v):
			c.mountFile(s, m)
		case bound && v.Volume != nil && !v.ReadOnly: // A volume is for data, whatever it holds so far.
			s.kept = append(s.kept, m)
		case bound:
			c.mountDirectory(s, m)
		default:
			volume := c.project.Volumes[v.Source]
			if bool(volume.External) || cmp.Or(volume.Driver, "local") != "local" || len(volume.DriverOpts) > 0 {
				c.notef(s, "%s is replicated, but is no longer the volume %s that is kept elsewhere. "+
					"Bring its data with `driftwell deploy --import`.", m.target, v.Source)
			}
			options := cmp.Or(v.Volume, new(types.ServiceVolumeVolume))
			if options.NoCopy {
				c.notef(s, "nocopy is not carried over, so %s begins with any files that the image has there.", m.target)
			}
			m.source = path.Join(cmp.Or(volume.Name, m.source), options.Subpath) // Two keys may name one volume.
			s.kept = append(s.kept, m)
		}
	}
	for _, secret := range s.Secrets {
		object, defined := c.project.Secrets[secret.Source]
		c.mountObject(s, "/run/secrets", types.FileReferenceConfig(secret), types.FileObjectConfig(object), defined)
		c.notef(s, "The secret %s is a file of the release, which nodes store unencrypted. "+
			"If the app can take it from a variable, prefer `driftwell secrets set`.", secret.Source)
	}
	for _, config := range s.Configs {
		object, defined := c.project.Configs[config.Source]
		c.mountObject(s, "/", types.FileReferenceConfig(config), types.FileObjectConfig(object), defined)
	}
}

func (c *conversion) mountFile(s *service, m mount) {
	info, err := os.Stat(m.source)
	awaitsContent := err == nil && info.Size() == 0
	switch {
	case m.readOnly:
	case awaitsContent || slices.Contains(dataExtensions, path.Ext(m.target)):
		c.refusef(s, "volumes",
			"It writes to the single file %s, and only directories are replicated. Mount its directory.", m.target)
		return
	default:
		c.notef(s, "The file %s is now read-only. If the app writes to it, mount its directory instead.", m.target)
	}
	c.addFile(s, spec.File{Path: m.target, Source: m.hostPath})
}

func (c *conversion) addFile(s *service, file spec.File) {
	const othersRead = 0o004
	if info, err := os.Stat(file.Source); file.Source != "" && err != nil {
		c.notef(s, "The file for %s does not exist. Create it before you deploy.", file.Path)
	} else if err == nil && info.Mode()&othersRead == 0 {
		c.notef(s, "%s loses its mode %04o: it is root's, and all in the container can read it. "+
			"If a program refuses such a key, have the command copy it first.", file.Path, info.Mode().Perm())
	}
	s.converted.Files = append(s.converted.Files, file)
}

func (c *conversion) mountDirectory(s *service, m mount) {
	small, onlySettings := survey(m.source)
	switch {
	case (small || !disk.Exists(m.source)) && !c.isWritten(m.source):
	case small && (onlySettings || strings.HasPrefix(m.target, startScripts)):
		c.notef(s, "%s holds only settings or scripts, so it is now read-only. If the app writes there, "+
			"move it from `files` to `state`.", m.target)
	default:
		s.kept = append(s.kept, m)
		return
	}
	c.addFile(s, spec.File{Path: m.target, Source: m.hostPath})
}

// seed has a state directory begin with the files that the host has for it, if those are few.
func (c *conversion) seed(s *service, m mount) {
	isShare := slices.ContainsFunc(s.converted.Shares, func(share spec.Share) bool { return share.Path == m.target })
	if isVolume := !path.IsAbs(m.source); isVolume || isShare {
		return
	}
	if small, _ := survey(m.source); small && !isPlaceholder(m.source) && slices.Contains(s.converted.State, m.target) {
		s.converted.Seeds = append(s.converted.Seeds, spec.File{Path: m.target, Source: m.hostPath})
		c.notef(s, "%s begins as a copy of the host's directory, so stop whatever writes there before you deploy. "+
			"Remove its `seed` after the first deploy.", m.target)
		return
	}
	c.notef(s, "%s is replicated, but does not begin with the host's files. "+
		"Bring data with `driftwell deploy --import`, and list code and settings under `files`.", m.target)
}

// isPlaceholder reports whether a directory has only the files by which Git is made to keep an empty one.
func isPlaceholder(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return !slices.Contains([]string{".gitignore", ".gitkeep", ".keep"}, entry.Name())
	})
}

// isWritten reports whether any service can write to a directory of the host's, or to a part of it.
func (c *conversion) isWritten(dir string) bool {
	return slices.ContainsFunc(c.services, func(s *service) bool {
		return slices.ContainsFunc(s.Volumes, func(v types.ServiceVolumeConfig) bool {
			return v.Type == types.VolumeTypeBind && c.canWrite(s, c.bound(v), dir)
		})
	})
}

// survey reports whether a directory has some files but not many, and whether all of those look like settings.
func survey(dir string) (small, onlySettings bool) {
	var entries, files, settings int
	var bytes int64
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		isSpecial := err == nil && entry.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0
		entries++
		if entries > maxSettingsEntries || isSpecial {
			return errors.ErrUnsupported
		} else if err != nil || entry.IsDir() {
			return err
		}
		files++
		if slices.Contains(settingsExtensions, filepath.Ext(name)) {
			settings++
		}
		info, err := entry.Info()
		if err == nil {
			bytes += info.Size()
		}
		return err
	})
	return err == nil && files > 0 && bytes <= maxSettingsBytes, settings == files
}

// mountObject gives a container one of the project's secrets or configs. Unless it says where, that is in dir.
func (c *conversion) mountObject(
	s *service, dir string, use types.FileReferenceConfig, object types.FileObjectConfig, defined bool,
) {
	file := spec.File{Path: path.Clean(cmp.Or(use.Target, use.Source)), Source: object.File, Text: object.Content}
	if !path.IsAbs(file.Path) {
		file.Path = path.Join(dir, file.Path)
	}
	if object.Environment != "" {
		file.Text, defined = c.project.Environment[object.Environment]
	}
	if !defined || bool(object.External) {
		c.refusef(s, "", "Nothing gives the content of %s. Define it with `file`, or set its variable.", use.Source)
		return
	}
	if use.UID != "" || use.GID != "" || use.Mode != nil {
		c.notef(s, "The uid, gid and mode of %s are not carried over. It is root's, and all can read it.", file.Path)
	}
	if isSecret := dir != "/"; isSecret && file.Text != "" {
		c.PrivateTexts = append(c.PrivateTexts, file.Text)
	}
	c.addFile(s, file)
}
