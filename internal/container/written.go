package container

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"
)

// Written returns the files that the app has made or changed in its throw-away
// root, with the time of each one's last change. Its state is not among them.
func (c *Container) Written() (map[string]time.Time, error) {
	upper, files := fmt.Sprintf("/proc/self/fd/%d/", c.upper.Fd()), map[string]time.Time{}
	err := filepath.WalkDir(upper, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) { // the app is still running
			return nil
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files["/"+strings.TrimPrefix(path, upper)] = info.ModTime()
		}
		return err
	})
	return files, err
}
