// Package reaper keeps a command's descendants away from its container's first process.
//
// The kernel gives an orphan to the nearest ancestor in its pid namespace that asks for orphans, or else to process 1.
// An app need not expect that: PostgreSQL takes any killed child for one of its own, and drops all its clients.
// In a program that imports this package, each process that libcontainer adds to a running container forks once. The
// child becomes the command. The parent, the reaper, runs only reaper.c, and waits for every descendant.
//
// The reaper is the process that libcontainer returns. It exits when it has no descendant left, and kills none itself.
// The package starts no goroutines.
package reaper

import "C"

import (
	"encoding/binary"
	"io"
	"syscall"

	_ "github.com/opencontainers/runc/libcontainer/nsenter" // has nsexec
)

// ReadStatus waits for the command's own end. The process must have been given two extra files, of which the second is
// the other end of report. It fails if the reaper dies first.
func ReadStatus(report io.Reader) (status syscall.WaitStatus, err error) {
	err = binary.Read(report, binary.NativeEndian, &status)
	return status, err
}
