// Package rewind notices that the machine has been restored together with its memory.
//
// A hypervisor announces that by changing the VM generation ID. Linux, from 5.18, tells programs of it only in its log.
package rewind

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"syscall"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/zeebo/xxh3"
)

// KernelLog gives one record for each read.
const KernelLog = "/dev/kmsg"

// announcement is a whole record, since others can quote a tenant's words. Only the kernel has a priority below 8.
var announcement = regexp.MustCompile(`^[0-7],[^;]*;random: crng reseeded due to virtual machine fork\n`)

const maxRecordBytes = 8192

// Watch calls restored, once, at the first announcement that the log gains from now until stop has returned.
//
// generation stands for the last announcement so far, and is zero if there has been none. The boot clock has gone back
// with the memory, though the boot's ID is the same. So its readings can be compared only within one generation.
func Watch(log string, bookmark Bookmark, restored func()) (generation uint64, stop func(), err error) {
	fd, err := syscall.Open(log, syscall.O_RDONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		return 0, nil, fmt.Errorf("open %s: %w", log, err)
	}
	kept, earlier := bookmark.open()
	at := place{bootclock.ID(), earlier.Generation, earlier.NextRecord}
	record := make([]byte, maxRecordBytes)
	for { // What is there already came before this process read its disk.
		n, err := syscall.Read(fd, record)
		if n <= 0 && !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.EINTR) {
			break
		}
		if n <= 0 || recordNumber(record[:n]) < at.NextRecord {
			continue
		}
		number := recordNumber(record[:n])
		missedSome := earlier != place{} && number > at.NextRecord
		at.NextRecord = number + 1
		if announcement.Match(record[:n]) || missedSome && bookmark.Wary {
			at.Generation = xxh3.Hash(record[:n]) // It has a number and a time.
		}
	}
	at.save(kept)
	generation = at.Generation
	file, done := os.NewFile(uintptr(fd), log), make(chan struct{})
	go func() {
		defer close(done)
		for {
			switch n, err := file.Read(record); {
			case errors.Is(err, syscall.EPIPE): // Some records were overwritten, and the rest follow.
			case err != nil:
				return
			case announcement.Match(record[:n]):
				restored()
				return
			default:
				at.NextRecord = recordNumber(record[:n]) + 1
				at.save(kept)
			}
		}
	}()
	return generation, func() {
		_ = file.Close() // It was only read.
		<-done
		_ = kept.Close() // It is in memory, or nil.
	}, nil
}
