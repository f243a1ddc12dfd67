package flusher

import "golang.org/x/sys/unix"

// A process's descriptors are shared by all of a node's mounts, and apps choose how many files are open. So each
// set of files may have a few, and more only while some share of the process's limit is not reached.
const ownDescriptors = 32

// share is a number of quarters.
type share uint64

const (
	// forSpeed is for what can be done without.
	forSpeed share = 2
	// forLookups is for files without which an app's lookup fails.
	forLookups share = 3
)

// allows reports whether a set that has so many descriptors may keep a new one.
// The kernel gives out the lowest free number, so that says how many are in use.
func (s share) allows(fd, held int) bool {
	var limit unix.Rlimit
	return held < ownDescriptors || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && uint64(fd) < limit.Cur/4*uint64(s)
}
