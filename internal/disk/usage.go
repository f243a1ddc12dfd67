package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// UsedBytes returns the disk that a directory takes. It leaves out whatever
// cannot be read, or is erased meanwhile.
func UsedBytes(dir string) (bytes int64) {
	const statBlockBytes = 512
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return nil
	})
	return bytes
}

// Exists reports whether there is known to be anything at path.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
