package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/version"
)

// FormatPrefix is followed by the directory's format in the name of an empty file, which needs no room on a full disk,
// and has no content to be damaged. The format is the highest cluster version that the node has known, and covers all
// that is in the directory: the log, volumes, images and caches. A program reads every format up to its own.
const FormatPrefix = "format-"

// Format returns dir's format, which is zero if it is new, or an error if this program must not use dir.
// A member takes what it cannot read for damage, and erases it, so this comes before all else.
func Format(dir string) (version.Cluster, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	var found version.Cluster
	for _, entry := range entries {
		if text, ok := strings.CutPrefix(entry.Name(), FormatPrefix); ok {
			format, _ := strconv.Atoi(text) // zero for some other file
			found = max(found, version.Cluster(format))
		}
	}
	if found > version.Newest {
		return 0, fmt.Errorf("%s is in format %d, and this program reads none past %d: "+
			"run the newer driftwell that wrote it", dir, found, version.Newest)
	}
	return found, nil
}

// StampFormat raises dir's format. Programs that do not know that format refuse dir from then on.
func StampFormat(dir string, format version.Cluster) error {
	path := filepath.Join(dir, fmt.Sprint(FormatPrefix, format))
	if _, err := os.Stat(path); err == nil {
		return nil // so that a node starts on a disk that takes no writes
	}
	if err := errors.Join(os.WriteFile(path, nil, 0o600), disk.OS{}.SyncDir(dir)); err != nil {
		return fmt.Errorf("mark %s with format %d: %w", dir, format, err)
	}
	return nil
}
