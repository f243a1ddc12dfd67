package rig

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// CachedBytes returns how much of the files on a node's disk is in the page cache.
// That leaves out what the kernel caches of the node's mounts, as it would for a bare app.
func (c *Cluster) CachedBytes(node string) (bytes int64) {
	c.T.Helper()
	status, err := c.Status(c.T.Context())
	c.Must(err)
	var root unix.Stat_t
	c.Must(unix.Stat(status.Node(node).Dir, &root))
	c.Must(filepath.WalkDir(status.Node(node).Dir, func(path string, entry fs.DirEntry, err error) error {
		var stat unix.Stat_t
		switch {
		case err != nil || unix.Lstat(path, &stat) != nil: // it has gone meanwhile
		case entry.IsDir() && stat.Dev != root.Dev:
			return fs.SkipDir
		case entry.Type().IsRegular():
			bytes += cachedBytes(path)
		}
		return nil
	}))
	return bytes
}

func cachedBytes(path string) int64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	var stat unix.Cachestat_t
	if unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0) != nil {
		return 0
	}
	return int64(stat.Cache) * int64(os.Getpagesize())
}
