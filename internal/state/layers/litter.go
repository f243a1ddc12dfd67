package layers

import (
	"regexp"
)

var (
	bytecode    = regexp.MustCompile(`/__pycache__(/|$)|\.pyc$`)
	processFile = regexp.MustCompile(`(?i)^/(var/)?(run|lock)(/|$)|\.(pid|lock)$`)
	jvmCounters = regexp.MustCompile(`/hsperfdata_`)
	temporary   = regexp.MustCompile(`(?i)/[._]*te?mp_*(/|$)|\.te?mp$`)
	cache       = regexp.MustCompile(`(?i)/[._]*(py)?caches?_*(/|$)`)
	systemLog   = regexp.MustCompile(`^/var/log(/|$)`)
	toolFile    = regexp.MustCompile(`/\.\w+_history$|/\.(npm|viminfo|lesshst|wget-hsts)(/|$)|/nohup\.out$`)
	logDir      = regexp.MustCompile(`(?i)/[._]*logs?_*(/|$)`)
	logName     = regexp.MustCompile(`(?i)[._-]log(\.[0-9]+)?$`)
)

// IsBytecode reports whether an absolute path is that of code which an interpreter has compiled.
func IsBytecode(path string) bool { return bytecode.MatchString(path) }

// IsRuntimes reports whether a file is a language runtime's own, and so never shows in a response.
func IsRuntimes(path string) bool { return IsBytecode(path) || jvmCounters.MatchString(path) }

// IsProcessFile reports whether a file is named like a pid or lock file.
func IsProcessFile(path string) bool { return processFile.MatchString(path) }

// IsTrace reports whether a file only records that a process has run, whatever the spec says.
func IsTrace(path string) bool {
	return IsRuntimes(path) || IsProcessFile(path) || systemLog.MatchString(path)
}

// NamedLikeLog reports whether a file's name says that it is a log. Many stores name their write-ahead logs so too.
func NamedLikeLog(path string) bool { return logName.MatchString(path) }

// Litter goes by the usual names of files that hold no data. Its methods take absolute paths in a container.
type Litter struct {
	// BesideState says that the spec has a `state`, and so has said where its data is. Without one, a file in /tmp
	// may be all the data that there is, and so may one that is named like a log, as write-ahead logs are.
	BesideState bool
}

// Includes reports whether a file is litter. A reader may write such a file as it starts, or for the time of one read.
func (l Litter) Includes(path string) bool {
	if IsRuntimes(path) || IsProcessFile(path) {
		return true
	}
	isTemporary := temporary.MatchString(path) || cache.MatchString(path)
	return l.BesideState && (isTemporary || logDir.MatchString(path) || NamedLikeLog(path))
}

// SeemsNoData is a guess for the advice of `check`. It must never decide whether a file is kept.
func (l Litter) SeemsNoData(path string) bool {
	return l.Includes(path) || IsTrace(path) || cache.MatchString(path) || toolFile.MatchString(path)
}
