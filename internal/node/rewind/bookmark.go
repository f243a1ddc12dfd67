package rewind

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/driftwell/driftwell/internal/bootclock"
)

// A Bookmark is a file that tells the node's next process how far this one has read the kernel's log, and in which
// generation. The kernel overwrites its oldest records, and so forgets an announcement.
type Bookmark struct {
	Path string
	// Wary has records that were overwritten unread count as an announcement.
	Wary bool
}

// place is what a Bookmark holds.
type place struct{ Boot, Generation, NextRecord uint64 }

// open returns the earlier process's place, or the zero value. The file is nil if it cannot be kept.
func (b Bookmark) open() (file *os.File, earlier place) {
	_ = os.MkdirAll(filepath.Dir(b.Path), 0o700) // The next call fails if this has.
	file, err := os.OpenFile(b.Path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil || binary.Read(file, binary.LittleEndian, &earlier) != nil || earlier.Boot != bootclock.ID() {
		return file, place{}
	}
	return file, earlier
}

func (p place) save(file *os.File) {
	if file != nil {
		_ = binary.Write(io.NewOffsetWriter(file, 0), binary.LittleEndian, p) // An old place errs towards a restore.
	}
}

// recordNumber returns a record's second field, which counts from the machine's boot.
func recordNumber(record []byte) uint64 {
	_, rest, _ := bytes.Cut(record, []byte(","))
	field, _, _ := bytes.Cut(rest, []byte(","))
	number, _ := strconv.ParseUint(string(field), 10, 64) // Every record has one.
	return number
}
