// Package procstat asks the kernel about one thread. Cuts wait for the answer, and a library that parses all of a
// process's statistics takes several times as long.
package procstat

import (
	"bytes"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// Exiting reports whether a thread has begun to exit, or is gone. A process has the ID of its first thread.
func Exiting(thread int) bool {
	const (
		flagsField  = 6   // counted from the one after the thread's name
		flagExiting = 0x4 // the kernel's PF_EXITING
	)
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer func() { _ = unix.Close(fd) }()
	var buffer [512]byte
	n, _ := unix.Read(fd, buffer[:]) // After a failure there are no fields.
	line := buffer[:max(n, 0)]
	fields := bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:]) // The name may have spaces and brackets.
	if len(fields) <= flagsField {
		return true
	}
	flags, err := strconv.ParseUint(string(fields[flagsField]), 10, 64)
	return err != nil || flags&flagExiting != 0
}
