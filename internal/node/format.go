package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/disk"
)

// The format of a node's directory covers all that is in it: the log, volumes,
// images and caches. A change that an older program would misread raises
// diskFormat; oldestDiskFormat follows once the code to read the old one is gone.
const (
	diskFormat       = 1
	oldestDiskFormat = 1
)

// formatPrefix is followed by the format in the name of an empty file, which needs
// no room on a full disk, and has no content to be damaged.
const formatPrefix = "format-"

// CheckFormat returns an error if this program must not use dir. A member takes
// what it cannot read for damage, and erases it, so this comes before all else.
func CheckFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	found := 0
	for _, entry := range entries {
		if text, ok := strings.CutPrefix(entry.Name(), formatPrefix); ok {
			format, _ := strconv.Atoi(text) // zero for some other file
			found = max(found, format)
		}
	}
	const way = "or start with an empty directory and let the other nodes refill it"
	switch {
	case found > diskFormat:
		return fmt.Errorf("%s is in format %d, and this program reads none past %d: run the newer driftwell that wrote it, %s", dir, found, diskFormat, way)
	case found > 0 && found < oldestDiskFormat:
		return fmt.Errorf("%s is in format %d, and this program reads none before %d: run the releases in between first, %s", dir, found, oldestDiskFormat, way)
	}
	return nil
}

// stampFormat checks dir's format, and marks it with this program's.
func stampFormat(dir string) error {
	if err := CheckFormat(dir); err != nil {
		return err
	}
	path := filepath.Join(dir, formatPrefix+strconv.Itoa(diskFormat))
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := errors.Join(os.WriteFile(path, nil, 0o600), disk.OS{}.SyncDir(dir)); err != nil {
		return fmt.Errorf("mark the format of %s: %w", dir, err)
	}
	return nil
}
