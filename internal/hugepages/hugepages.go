//go:build linux

// Package hugepages moves the dense parts of a busy process's memory into huge pages.
//
// A node's blocks, trees and index are far larger than the processor's cache of addresses, and in a virtual machine
// each miss there walks two page tables. Many kernels give huge pages only on request, and Go makes none. To ask for
// them everywhere would nearly double a small node's memory, so only ranges that are resident already are moved.
// See journal/a-nodes-cpu.md.
//
// [Keep] starts the only goroutine.
package hugepages

import (
	"bytes"
	"context"
	"maps"
	"os"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	hugeBytes, pageBytes = 2 << 20, 4 << 10
	// A range is dense if no more than maxMissing of its pages are not resident. So memory grows by 3% at most.
	maxMissing = 16
	// A process that has used busyCores for lookInterval has its memory looked over.
	busyCores, lookInterval = 0.1, 2 * time.Second
	// A move holds up whoever touches its range. After each, the goroutine rests restFactor times as long as it took.
	restFactor = 20
	// refusalRest follows a move that has failed, since the kernel may have compacted memory in vain.
	refusalRest = time.Second
	// Go gives pages back, which splits a huge one. No range is tried again within retryAfter.
	retryAfter = 5 * time.Minute
)

// Keep goes on until stop is called. It does nothing if the operator has turned huge pages off.
func Keep() (stop func()) {
	if !areOnRequest() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		tried := attempts{}
		for used := threads.CPUTime(); notify.Sleep(ctx, lookInterval); used = threads.CPUTime() {
			if (threads.CPUTime() - used).Seconds() >= busyCores*lookInterval.Seconds() {
				tried.moveDense(ctx, anonymousRanges())
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

// areOnRequest reports whether the kernel has huge pages of the usual size, and gives them only to those who ask.
func areOnRequest() bool {
	const dir = "/sys/kernel/mm/transparent_hugepage/"
	mode, _ := os.ReadFile(dir + "enabled") // empty if the kernel has none
	return bytes.Contains(mode, []byte("[madvise]")) && os.Getpagesize() == pageBytes
}

// anonymousRanges returns where each huge page could begin in the process's private memory.
func anonymousRanges() (starts []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := self.ProcMaps() // none at a failure
	for _, m := range mappings {
		isAnonymous := m.Pathname == "" || strings.HasPrefix(m.Pathname, "[anon:")
		if isAnonymous && m.Perms.Write && m.Perms.Private {
			for at := (m.StartAddr + hugeBytes - 1) &^ (hugeBytes - 1); at+hugeBytes <= m.EndAddr; at += hugeBytes {
				starts = append(starts, at)
			}
		}
	}
	return starts
}

// attempts has the time of each range's last move, by its start. To move one that is still whole costs little.
type attempts map[uintptr]time.Time

func (tried attempts) moveDense(ctx context.Context, starts []uintptr) (moved int) {
	maps.DeleteFunc(tried, func(_ uintptr, at time.Time) bool { return time.Since(at) >= retryAfter })
	for _, start := range starts {
		if _, isRecent := tried[start]; isRecent || ctx.Err() != nil || missingPages(start) > maxMissing {
			continue
		}
		tried[start] = time.Now()
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, start, hugeBytes, unix.MADV_COLLAPSE)
		rest := restFactor * time.Since(tried[start])
		if errno == 0 {
			moved++
		} else {
			rest = max(rest, refusalRest)
		}
		notify.Sleep(ctx, rest)
	}
	return moved
}

func missingPages(start uintptr) (missing int) {
	var resident [hugeBytes / pageBytes]byte // None is, if the call fails.
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, start, hugeBytes, uintptr(unsafe.Pointer(&resident)))
	for _, page := range resident {
		missing += int(^page & 1)
	}
	return missing
}
