package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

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

// BookmarkPath is where the node notes how far it has read the kernel's log.
func (c *Config) BookmarkPath() string {
	return strings.TrimSuffix(c.memoPath(), "memos") + "kernel-log"
}

// EraseMemos is for a node that finds that its machine was restored with its memory. The memos have gone back with
// the disk, and would pass it as sound.
func (c *Config) EraseMemos() error {
	if err := os.Remove(c.memoPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// memoFile returns nil if a snapshot could bring the runtime directory back unnoticed, together with the disk.
func (n *node) memoFile() *wal.MemoFile {
	if !n.TrustMemory {
		n.Logger.Warn("this machine could be restored with its memory unnoticed, so after a crash this node needs a " +
			"quorum of the others; give it a VM generation ID, or see --trust-memory")
		if err := n.EraseMemos(); err != nil { // They would stay as they are while the disk moves on.
			n.Logger.Warn("erasing an earlier process's memos", "error", err)
		}
		return nil
	}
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
