// Package lostfiles keeps the files that one view of a volume has and another lacks, in a tar file that an operator
// can read with any tool. It starts no goroutines.
package lostfiles

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	bufferBytes = 1 << 20
	// headerBytes allows for a file's header and padding, apart from its name.
	headerBytes = 2 << 10
	permissions = 0o777
)

type file struct {
	name string
	volume.Attr
}

// Keep writes the regular files of from that other lacks or has in another form, and returns how many there are.
// It replaces what is at target only if there are any, and they fit in roomBytes.
func Keep(fs disk.FS, target string, from, other *volume.View, roomBytes int64) (count int, err error) {
	files, err := find(from, other, roomBytes)
	if err != nil || len(files) == 0 {
		return 0, err
	}
	partial := target + ".partial"
	out, err := fs.Create(partial)
	if err != nil {
		return 0, err
	}
	err = errors.Join(out.Truncate(0), write(io.NewOffsetWriter(out, 0), from, files), out.Sync(), out.Close())
	if err != nil {
		return 0, errors.Join(err, fs.Remove(partial))
	}
	return len(files), errors.Join(fs.Rename(partial, target), fs.SyncDir(filepath.Dir(target)))
}

// directory is one of from's. twin is the one at the same path in the other view, or zero.
type directory struct {
	name        string
	inode, twin volume.Inode
}

func find(from, other *volume.View, roomBytes int64) (files []file, _ error) {
	leftBytes := roomBytes
	for queue := []directory{{"", volume.RootInode, volume.RootInode}}; len(queue) > 0; queue = queue[1:] {
		dir := queue[0]
		entries, err := from.ReadDir(dir.inode, "", 0)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			attr, err := from.GetAttr(entry.Inode)
			if err != nil {
				return nil, err
			}
			twin, _ := other.Lookup(dir.twin, entry.Name) // One that cannot be found counts as lost.
			if attr.IsDir() {
				queue = append(queue, directory{path.Join(dir.name, entry.Name), attr.Inode, twin.Inode})
			} else if attr.IsRegular() && attr != twin {
				files = append(files, file{path.Join(dir.name, entry.Name), attr})
				leftBytes -= attr.Size + headerBytes + int64(len(dir.name))
			}
			if len(files) > 0 && leftBytes < 0 {
				return nil, fmt.Errorf("they take more than the %s that the disk can spare", spec.FormatSize(max(roomBytes, 0)))
			}
		}
	}
	return files, nil
}

func write(w io.Writer, view *volume.View, files []file) error {
	buffered := bufio.NewWriterSize(w, bufferBytes)
	archive, buffer := tar.NewWriter(buffered), make([]byte, bufferBytes)
	for _, f := range files {
		err := archive.WriteHeader(&tar.Header{
			Name: f.name, Size: f.Size, Mode: int64(f.Mode & permissions), Uid: int(f.UID), Gid: int(f.GID),
			ModTime: time.Unix(0, f.Mtime),
		})
		for offset := int64(0); err == nil && offset < f.Size; offset += bufferBytes {
			part := buffer[:min(bufferBytes, f.Size-offset)]
			_, err = view.ReadAt(f.Inode, part, offset)
			if err == nil {
				_, err = archive.Write(part)
			}
		}
		if err != nil {
			return fmt.Errorf("%.200q: %w", f.name, err)
		}
	}
	return errors.Join(archive.Close(), buffered.Flush())
}
