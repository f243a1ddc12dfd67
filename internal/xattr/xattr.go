// Package xattr reads the `user.*` extended attributes of files on disk, and carries them in tar headers.
// It starts no goroutines.
package xattr

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	userPrefix = "user."
	// An attribute is a record under GNU tar's name for it, in which two characters are escaped.
	recordPrefix = "SCHILY.xattr."
)

var (
	escape   = strings.NewReplacer("%", "%25", "=", "%3D")
	unescape = strings.NewReplacer("%25", "%", "%3D", "=")
)

// Records returns a header's PAX records for some attributes.
func Records(all map[string]string) map[string]string {
	records := map[string]string{}
	for name, value := range all {
		records[recordPrefix+escape.Replace(name)] = value
	}
	return records
}

// FromRecords returns the `user.*` attributes among a header's PAX records.
func FromRecords(records map[string]string) map[string]string {
	all := map[string]string{}
	for key, value := range records {
		if strings.HasPrefix(key, recordPrefix+userPrefix) {
			all[unescape.Replace(key[len(recordPrefix):])] = value
		}
	}
	return all
}

// Reader reads the attributes of files on disk. Its size is the kernel's limit on a list, and on a value.
type Reader [64 << 10]byte

// Of returns a file's `user.*` attributes.
func (buffer *Reader) Of(file *os.File) (map[string]string, error) {
	n, err := unix.Flistxattr(int(file.Fd()), buffer[:])
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("list its extended attributes: %w", err)
	}
	all := map[string]string{}
	for name := range strings.SplitSeq(string(buffer[:n]), "\x00") {
		if !strings.HasPrefix(name, userPrefix) {
			continue
		}
		if n, err = unix.Fgetxattr(int(file.Fd()), name, buffer[:]); err != nil {
			return nil, fmt.Errorf("read its attribute %q: %w", name, err)
		}
		all[name] = string(buffer[:n])
	}
	return all, nil
}
