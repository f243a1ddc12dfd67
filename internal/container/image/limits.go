package image

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	defaultMaxBytes = 32 << 30
	defaultMaxFiles = 1 << 20
)

// Limits bounds what one image may unpack to, over all its layers. Too low
// refuses honest images; too high lets a small pack fill the disk.
type Limits struct {
	MaxBytes int64 // zero means 32 GiB
	MaxFiles int64 // zero means about a million
	// ReserveBytes of the disk are left free, whatever the others allow. If it is
	// not zero, so are a twentieth of the disk's inodes.
	ReserveBytes int64

	// strict adds the limits below. They apply when a tenant first sends an image, so
	// one that a cluster already has can always be repaired and passed between nodes.
	strict bool
	// anyPlatform accepts an image that this machine could not run.
	anyPlatform bool
}

// Terms are the further limits on an image that a tenant sends.
type Terms struct {
	// MaxBytes is the most that it may unpack to.
	MaxBytes int64
	// HeadroomBytes of the disk are left free, beyond the store's reserve.
	HeadroomBytes int64
	// Charge is told how much disk the whole image takes. If it returns an error, the image is not stored.
	Charge func(diskBytes int64) error
}

// charge does nothing for nil terms.
func (t *Terms) charge(dir string) error {
	if t == nil {
		return nil
	}
	var bytes int64
	err := filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		stat, links := info.Sys().(*syscall.Stat_t), int64(1)
		if !info.IsDir() {
			links = int64(stat.Nlink)
		}
		bytes += max(stat.Size/links, strictEntryBytes)
		return nil
	})
	if err != nil {
		return err
	}
	return t.Charge(bytes)
}

// What an image from a tenant may cost, apart from its size.
const (
	strictConfigBytes = 1 << 20
	strictWindowBytes = 8 << 20
	// strictEntryBytes is the least that each entry counts for, since it takes an inode and perhaps a block.
	strictEntryBytes = 4096
	// strictNameBytes is for the last elements of all names. A directory is listed in memory.
	strictNameBytes = 32 << 20
	// strictLinkedBytes is for the files behind all hard links. Those take no disk, but each check of an image
	// reads a file once for each of its names. BusyBox and Git have about half a gigabyte each.
	strictLinkedBytes = 8 << 30
	// strictLookupBytes is for all the paths and links that are read to resolve one
	// name. A name of 400 bytes in 40 elements takes half of it.
	strictLookupBytes = 16 << 10
)

// ErrNoRoom says that the disk is down to its reserve.
var ErrNoRoom = errors.New("the node's disk has no room for the image")

// checkRoom returns an error if the disk that holds dir is down to its reserve.
func (l Limits) checkRoom(dir string) error {
	var stat unix.Statfs_t
	known := l.ReserveBytes > 0 && unix.Statfs(dir, &stat) == nil
	if known && (int64(stat.Bavail*uint64(stat.Bsize)) < l.ReserveBytes || stat.Ffree < stat.Files/20) {
		return ErrNoRoom
	}
	return nil
}

// meteredFS resolves one name under a root, and fails past strictLookupBytes.
type meteredFS struct {
	root      string
	usedBytes int
}

func (m *meteredFS) Lstat(path string) (fs.FileInfo, error) {
	if err := m.charge(len(path) - len(m.root)); err != nil {
		return nil, err
	}
	return os.Lstat(path)
}

func (m *meteredFS) Readlink(path string) (string, error) {
	target, err := os.Readlink(path)
	if err != nil {
		return "", err
	}
	return target, m.charge(len(target))
}

func (m *meteredFS) charge(bytes int) error {
	m.usedBytes += bytes
	if m.usedBytes > strictLookupBytes {
		return invalid("the path is too long or too deep, with the symbolic links in it")
	}
	return nil
}
