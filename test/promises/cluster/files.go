package cluster

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
)

// Files lists the regular files at or under a path. It passes over those that vanish meanwhile.
func Files(root string) (paths []string) {
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// Holding lists the files at or under a path that contain the text.
func Holding(root, text string) (paths []string) {
	for _, path := range Files(root) {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
	}
	return paths
}

// Unpacked returns the content of each Zstandard frame in a file.
func Unpacked(path string) (content []byte) {
	data, _ := os.ReadFile(path)
	for {
		at := bytes.Index(data, []byte{0x28, 0xb5, 0x2f, 0xfd})
		if at < 0 {
			return content
		}
		decoder := exec.Command("zstd", "--decompress", "--stdout")
		decoder.Stdin = bytes.NewReader(data[at:])
		frames, _ := decoder.Output() // It fails at whatever follows them.
		content, data = append(content, frames...), data[at+1:]
	}
}

// Rot durably flips one bit in each 4 KiB of a file's first 8 MiB.
func Rot(path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	b := make([]byte, 1)
	for at := int64(100); at < 8<<20 && err == nil; at += 4096 {
		if n, _ := f.ReadAt(b, at); n == 1 {
			b[0] ^= 4
			_, err = f.WriteAt(b, at)
		}
	}
	return errors.Join(err, f.Sync(), f.Close())
}
