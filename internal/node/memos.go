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

// runtimeFiles is the common start of the paths of one node's files in a runtime directory.
type runtimeFiles string

// dirNoteSuffix ends the name of the file that says which directory the memos are about.
const dirNoteSuffix = ".dir"

func (f runtimeFiles) dirNote() string  { return string(f) + dirNoteSuffix }
func (f runtimeFiles) memos() string    { return string(f) + ".memos" }
func (f runtimeFiles) bookmark() string { return string(f) + ".kernel-log" }

func (f runtimeFiles) memoFile(generation uint64) *wal.MemoFile {
	return &wal.MemoFile{FS: disk.OS{}, Path: f.memos(), Life: bootclock.ID() ^ generation}
}

// runtimeFiles tells apart the nodes that share a runtime directory.
func (c *Config) runtimeFiles() runtimeFiles {
	name := fmt.Sprintf("%s-%016x", c.Credentials.Identity().Name, xxh3.HashString(c.Dir))
	return runtimeFiles(filepath.Join(c.RuntimeDir, name))
}

// BookmarkPath is where the node notes how far it has read the kernel's log.
func (c *Config) BookmarkPath() string { return c.runtimeFiles().bookmark() }

// EraseMemos is for a node that finds that its machine was restored with its memory. The memos have gone back with
// the disk, and would pass it as sound.
func (c *Config) EraseMemos() error {
	if err := os.Remove(c.runtimeFiles().memos()); !errors.Is(err, os.ErrNotExist) {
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
	if err == nil {
		err = os.WriteFile(n.runtimeFiles().dirNote(), []byte(n.Dir), 0o600)
	}
	if err != nil {
		n.Logger.Warn("the runtime directory cannot be used, so after a crash this node needs a quorum of the others",
			"dir", n.RuntimeDir, "error", err)
		return nil
	}
	return n.runtimeFiles().memoFile(n.Generation)
}
