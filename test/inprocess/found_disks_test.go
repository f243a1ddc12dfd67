package inprocess

import (
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// disksFailOneLogRead fails the first read of the log that follows a read of a volume's index, as when a copy is opened.
func disksFailOneLogRead() crashdisk.Fault {
	opened, failed := false, false
	return func(op crashdisk.Op, path string) error {
		if opened = opened || op == crashdisk.Write && strings.HasSuffix(path, "/index"); opened && !failed && op == crashdisk.Read && strings.HasSuffix(path, ".wal") {
			failed = true
			return syscall.EIO
		}
		return nil
	}
}
