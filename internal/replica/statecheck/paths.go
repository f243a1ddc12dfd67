package statecheck

import "regexp"

var (
	disposable = regexp.MustCompile(`(?i)^/(var/)?(run|lock)(/|$)|/[._]*(te?mp|logs?|(py)?caches?)_*(/|$)|` +
		`\.(pid|lock|pyc|te?mp)$`)
	compiled      = regexp.MustCompile(`/__pycache__(/|$)|\.pyc$`)
	namedLikeLock = regexp.MustCompile(`(?i)^([^/]*:)?/(var|run|var/run)/lock(/|$)|[./](pid|lock)$`)
	namedLikeLog  = regexp.MustCompile(`(?i)[._-]log(\.[0-9]+)?$`)
)

// Disposable reports whether, by the common conventions, an app may lose the file or
// directory at an absolute path: temporary files, caches, directories of logs, locks and pid files.
func Disposable(path string) bool { return disposable.MatchString(path) }

// NamedLikeLog reports whether a file's name says that it is a log. Many stores name their
// write-ahead logs so too, so such a file is harmless only beside a `state` that holds data.
func NamedLikeLog(path string) bool { return namedLikeLog.MatchString(path) }
