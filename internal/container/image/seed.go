package image

// A layer takes a name that begins with ".wh." for a deletion, and a node's disk may not hold every extended
// attribute. So a seed that has those, or hard links, travels as one file, which is a tar of it. Releases before 0.5.0
// refuse such a seed, since it is no directory.

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/xattr"
)

// seedExtras adds to the headers of one tree what only a tar of its own can keep.
type seedExtras struct {
	// What is in the scratch directories is not imported, so no other name may rest on it.
	scratch    []string
	firstNames map[[2]uint64]string
	attributes xattr.Reader
	found      bool
}

func newSeedExtras(scratch []string) *seedExtras {
	return &seedExtras{scratch: scratch, firstNames: map[[2]uint64]string{}}
}

func (x *seedExtras) add(header *tar.Header, source string, info fs.FileInfo) error {
	isIn := func(dir string) bool { return strings.HasPrefix(header.Name, filepath.Clean(dir)+"/") }
	if slices.ContainsFunc(x.scratch, isIn) {
		return nil
	}
	x.found = x.found || strings.HasPrefix(filepath.Base(header.Name), whiteoutPrefix)
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 && !info.IsDir() {
		identity := [2]uint64{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Its type depends on the system.
		if first, seen := x.firstNames[identity]; seen {
			header.Typeflag, header.Linkname, x.found = tar.TypeLink, first, true
			return nil
		}
		x.firstNames[identity] = header.Name
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	all, err := x.attributes.Of(file)
	header.PAXRecords, x.found = xattr.Records(all), x.found || len(all) > 0
	return errors.Join(err, file.Close())
}

func addSeed(archive *tar.Writer, name, from string, scratch []string) (err error) {
	survey := newSeedExtras(scratch)
	if err := walkTree(from, func(below, source string, info fs.FileInfo) error {
		if below == "." && !info.IsDir() {
			return fmt.Errorf("%s is not a directory", source)
		}
		return survey.add(&tar.Header{Name: below}, source, info)
	}); err != nil {
		return err
	}
	if !survey.found {
		return addTree(archive, name, from, func(*tar.Header, string, fs.FileInfo) error { return nil })
	}
	file, err := os.CreateTemp("", "driftwell-seed-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	inner := tar.NewWriter(file)
	if err := errors.Join(addTree(inner, ".", from, newSeedExtras(scratch).add), inner.Close()); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return addContent(archive, &tar.Header{Name: name, Mode: 0o600, Size: size}, io.NewSectionReader(file, 0, size))
}
