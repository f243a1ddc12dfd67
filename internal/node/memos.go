package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
)

// memoPath tells apart the nodes that share a runtime directory.
func (c *Config) memoPath() string {
	name := fmt.Sprintf("%s-%016x.memos", c.Credentials.Identity().Name, xxh3.HashString(c.Dir))
	return filepath.Join(c.RuntimeDir, name)
}

// EraseMemos is for a node that finds that its machine was restored with its memory. The memos have gone back with
// the disk, and would pass it as sound.
func (c *Config) EraseMemos() error {
	if err := os.Remove(c.memoPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// memoFile returns nil if the runtime directory is not in memory. A snapshot of the disk could then include it.
func (n *node) memoFile() *wal.MemoFile {
	var system unix.Statfs_t
	err := errors.Join(os.MkdirAll(n.RuntimeDir, 0o700), unix.Statfs(n.RuntimeDir, &system))
	if err == nil && system.Type != unix.TMPFS_MAGIC {
		err = errors.New("it is not on a tmpfs")
	}
	if err != nil {
		n.Logger.Warn("the runtime directory cannot be used, so after a crash this node needs a quorum of the others",
			"dir", n.RuntimeDir, "error", err)
		return nil
	}
	return &wal.MemoFile{FS: disk.OS{}, Path: n.memoPath(), Life: bootclock.ID() ^ n.Generation}
}
