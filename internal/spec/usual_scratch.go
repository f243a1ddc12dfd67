package spec

import (
	"regexp"
	"slices"
	"strings"
)

// CacheDir is where the Filesystem Hierarchy Standard has programs keep what they can make again.
const CacheDir = "/var/cache"

// systemCaches are those that a base image comes with, and that no request writes.
var systemCaches = []string{
	"adduser", "apk", "apt", "bpf", "debconf", "dictionaries-common", "dnf", "ldconfig", "man", "misc", "private", "yum",
}

// IsAppsCache reports whether an absolute path in an image lies below [CacheDir], and is not the base system's.
func IsAppsCache(name string) bool {
	below, isBelow := strings.CutPrefix(name, CacheDir+"/")
	owner, _, _ := strings.Cut(below, "/")
	return isBelow && !slices.Contains(systemCaches, strings.TrimPrefix(owner, ".wh."))
}

// UsualScratch returns the directories of logs and caches that a draft may suggest for a container, so that a read
// which writes there waits for no commit. They are only those that the standard reserves for such files, since an
// app's own logs/ or /tmp may hold its data.
//
// Even so, one is left out if it overlaps a mount, or if a setting, such as a variable or a word of the command, names
// anything in it but a file like app.log. Kafka, for one, is often told to keep its data in /var/log.
func UsualScratch(mounts, settings []string) []string {
	return slices.DeleteFunc([]string{"/var/log", CacheDir}, func(dir string) bool {
		named := regexp.MustCompile(regexp.QuoteMeta(dir)+`\b[^\s"',;]*`).FindAllString(strings.Join(settings, " "), -1)
		return slices.ContainsFunc(named, func(name string) bool { return !strings.HasSuffix(name, ".log") }) ||
			slices.ContainsFunc(mounts, func(mount string) bool { return IsWithin(mount, dir) || IsWithin(dir, mount) })
	})
}
