package main

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// printCPUs prints on how many CPUs the process began, and on how many it may run once it has asked for all.
func printCPUs() {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Fill()
	check(unix.SchedSetaffinity(0, &set))
	set.Zero()
	check(unix.SchedGetaffinity(0, &set))
	fmt.Println(runtime.NumCPU(), set.Count())
}
