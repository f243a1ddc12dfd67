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
)

// The format of a node's directory covers all that is in it: the log, volumes,
// images and caches. A change that an older program would misread raises
// Format; oldestFormat follows once the code to read the old one is gone.
const (
	Format       = 2
	oldestFormat = 1
)

// FormatPrefix is followed by the format in the name of an empty file, which needs
// no room on a full disk, and has no content to be damaged.
const FormatPrefix = "format-"

// upgradedPrefix is followed by a version of the peer protocol, in the name of another such file.
const upgradedPrefix = "protocol-"

// CheckFormat returns an error if this program must not use dir. A member takes
// what it cannot read for damage, and erases it, so this comes before all else.
func CheckFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	found := 0
	for _, entry := range entries {
		if text, ok := strings.CutPrefix(entry.Name(), FormatPrefix); ok {
			format, _ := strconv.Atoi(text) // zero for some other file
			found = max(found, format)
		}
	}
	const way = "or start with an empty directory and let the other nodes refill it"
	switch {
	case found > Format:
		return fmt.Errorf("%s is in format %d, and this program reads none past %d: run the newer driftwell that wrote it, %s", dir, found, Format, way)
	case found > 0 && found < oldestFormat:
		return fmt.Errorf("%s is in format %d, and this program reads none before %d: run the releases in between first, %s", dir, found, oldestFormat, way)
	}
	return nil
}

// StampFormat checks dir's format, and marks it with this program's.
func StampFormat(dir string) error {
	if err := CheckFormat(dir); err != nil {
		return err
	}
	return mark(dir, FormatPrefix+strconv.Itoa(Format))
}

// Upgraded reports whether [MarkUpgraded] was called for this version of the peer protocol.
func Upgraded(dir string, protocol int) bool {
	return marked(dir, upgradedPrefix+strconv.Itoa(protocol))
}

// MarkUpgraded records that all the cluster's nodes speak a version of the peer protocol.
func MarkUpgraded(dir string, protocol int) error {
	return mark(dir, upgradedPrefix+strconv.Itoa(protocol))
}

func marked(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func mark(dir, name string) error {
	if marked(dir, name) {
		return nil
	}
	if err := errors.Join(os.WriteFile(filepath.Join(dir, name), nil, 0o600), disk.OS{}.SyncDir(dir)); err != nil {
		return fmt.Errorf("mark %s with %s: %w", dir, name, err)
	}
	return nil
}
