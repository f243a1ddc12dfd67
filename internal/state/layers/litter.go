package layers

import "regexp"

var (
	bytecode    = regexp.MustCompile(`/__pycache__(/|$)|\.pyc$`)
	processFile = regexp.MustCompile(`(?i)^/(var/)?(run|lock)(/|$)|\.(pid|lock)$|/hsperfdata_`)
	temporary   = regexp.MustCompile(`(?i)/[._]*(te?mp|(py)?caches?)_*(/|$)|\.te?mp$`)
	toolFile    = regexp.MustCompile(`/\.\w+_history$|/\.(npm|viminfo|lesshst|wget-hsts)(/|$)|/nohup\.out$`)
	logDir      = regexp.MustCompile(`(?i)/[._]*logs?_*(/|$)`)
	logName     = regexp.MustCompile(`(?i)[._-]log(\.[0-9]+)?$`)
)

// IsBytecode reports whether an absolute path is that of code which an interpreter has compiled.
func IsBytecode(path string) bool { return bytecode.MatchString(path) }

// NamedLikeLog reports whether a file's name says that it is a log. Many stores name their write-ahead logs so too.
func NamedLikeLog(path string) bool { return logName.MatchString(path) }

// Litter goes by the usual names of files that hold no data. Its methods take absolute paths in a container.
type Litter struct {
	// BesideState says that the spec has a `state`, and so has said where its data is. Without one, a file in /tmp
	// may be all the data that there is, and so may one that is named like a log, as write-ahead logs are.
	BesideState bool
}

// IsTrace reports whether a file only records that a process has run: a pid or lock file, bytecode or a log.
func (l Litter) IsTrace(path string) bool {
	isLog := l.BesideState && (logDir.MatchString(path) || logName.MatchString(path))
	return isLog || IsBytecode(path) || processFile.MatchString(path)
}

// ReaderMayChange reports whether a file is a trace, or a temporary one beside the state.
func (l Litter) ReaderMayChange(path string) bool {
	return l.IsTrace(path) || l.BesideState && temporary.MatchString(path)
}

// MayStayBehind reports whether a new image may start without a file. The old layer keeps it in any case.
func (l Litter) MayStayBehind(path string) bool {
	return l.IsTrace(path) || temporary.MatchString(path) || logDir.MatchString(path) || toolFile.MatchString(path)
}
