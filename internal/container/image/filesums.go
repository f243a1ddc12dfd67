package image

// A restore brings back a pack as it was. These find out whether its `files` are those that another spec means.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/driftwell/driftwell/internal/spec"
)

// FileSums has a hash of the content of each of a spec's `files`, by its [spec.NestedPath].
type FileSums map[string]string

// SumFiles is for a spec that is kept in dir. It leaves out the files whose source is not on this machine.
func SumFiles(s spec.Spec, dir string) (FileSums, error) {
	sums := FileSums{}
	for _, c := range s.Containers() {
		for _, file := range startingAt(dir, c.Files) {
			if _, err := os.Stat(file.Source); errors.Is(err, fs.ErrNotExist) {
				continue
			}
			sum, err := sumTree(file.Source)
			if err != nil {
				return nil, ofContainer(c.Name, fmt.Errorf("files: %s: %w", file.Path, err))
			}
			sums[spec.NestedPath(c.Name, file.Path)] = sum
		}
	}
	return sums, nil
}

// CheckFiles returns an error unless the image has each of a spec's `files` as sums describes it.
func (i *Image) CheckFiles(s spec.Spec, sums FileSums) error {
	for _, c := range s.Containers() {
		for _, file := range c.Files {
			name := spec.NestedPath(c.Name, file.Path)
			if wanted, isListed := sums[name]; isListed && !i.Files().hasTree(name, wanted) {
				return ofContainer(c.Name, fmt.Errorf("the content of `files` differs at %s", file.Path))
			}
		}
	}
	return nil
}

func (i *Image) hasTree(name, wanted string) bool {
	if i == nil {
		return false
	}
	path, err := securejoin.SecureJoin(i.Root, name)
	if err != nil {
		return false
	}
	sum, err := sumTree(path)
	return err == nil && sum == wanted
}

// sumTree leaves out directories, since a pack adds mount points, and times, which any checkout changes.
func sumTree(top string) (string, error) {
	hash := sha256.New()
	err := walkTree(top, func(below, source string, info fs.FileInfo) error {
		if info.Mode().Type() == fs.ModeSymlink {
			target, err := os.Readlink(source)
			hash.Write(fmt.Appendf(nil, "%q %q\n", below, target))
			return err
		} else if !info.Mode().IsRegular() {
			return nil
		}
		file, err := os.Open(source)
		if err != nil {
			return err
		}
		hash.Write(fmt.Appendf(nil, "%q %d\n", below, info.Size()))
		_, err = io.Copy(hash, file)
		return errors.Join(err, file.Close())
	})
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}
