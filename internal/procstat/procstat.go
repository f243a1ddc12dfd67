// Package procstat asks the kernel about one thread. Cuts wait for the answer, and a library that parses all of a
// process's statistics takes several times as long.
package procstat

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"
)

// Exiting reports whether a thread has begun to exit, or is gone. A process has the ID of its first thread.
func Exiting(thread int) bool {
	const (
		flagsField  = 6   // counted from the one after the thread's name
		flagExiting = 0x4 // the kernel's PF_EXITING
	)
	fields := statFields(thread)
	if len(fields) <= flagsField {
		return true
	}
	flags, err := strconv.ParseUint(string(fields[flagsField]), 10, 64)
	return err != nil || flags&flagExiting != 0
}

// Killed reports whether a thread has a fatal signal, has taken one, or is [Exiting].
func Killed(thread int) bool {
	const (
		flagsField, pendingField = 6, 28
		flagsOfDeath             = 0x4 | 0x400 // the kernel's PF_EXITING and PF_SIGNALED
	)
	fields := statFields(thread)
	if len(fields) <= pendingField {
		return true
	}
	pending, _ := strconv.ParseUint(string(fields[pendingField]), 10, 64) // The kernel turns any into SIGKILL.
	if pending&(1<<(unix.SIGKILL-1)) != 0 {
		return true
	}
	fields = statFields(thread) // It may have been taking the signal.
	if len(fields) <= flagsField {
		return true
	}
	flags, err := strconv.ParseUint(string(fields[flagsField]), 10, 64)
	return err != nil || flags&flagsOfDeath != 0
}

// restingPlaces matches the kernel's functions in which a frozen thread looks like one that waits for a disk.
// The freezer of cgroup v1 keeps threads in the first, and leaves those in the others where they are.
var restingPlaces = regexp.MustCompile(`refrigerator|vfork|kernel_clone|futex|nanosleep|sigtimedwait|unix_stream`)

// Frozen reports whether a thread that a freezer has told to stop has done so, or is gone.
func Frozen(thread int) bool {
	// The freezer's signal lets a thread begin no interruptible sleep but the freezer's own.
	if fields := statFields(thread); len(fields) == 0 || bytes.ContainsAny(fields[0], "STtZX") {
		return true
	}
	return restingPlaces.Match(read(thread, "wchan", make([]byte, 64)))
}

// BlockedIn returns the number of the system call in which a thread is waiting, if it is.
func BlockedIn(thread int) (number uint32, blocked bool) {
	first, _, _ := bytes.Cut(read(thread, "syscall", make([]byte, 16)), []byte(" "))
	n, err := strconv.ParseUint(string(first), 10, 32)
	return uint32(n), err == nil
}

// statFields returns those that follow the thread's name, which may have spaces and brackets.
func statFields(thread int) [][]byte {
	line := read(thread, "stat", make([]byte, 512))
	return bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:])
}

// read returns the beginning of one of a thread's files, or nothing after a failure.
func read(thread int, file string, buffer []byte) []byte {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/task/%[1]d/%s", thread, file), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(fd) }()
	n, _ := unix.Read(fd, buffer)
	return buffer[:max(n, 0)]
}
