package container

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

// These bound the work of listing one container, whatever the app has written.
const (
	maxListedEntries   = 10_000
	maxListedPathBytes = 1 << 20
	maxListedDepth     = 32
	maxSummedBytes     = 32 << 20
	maxSummedFileHead  = 4 << 20
)

const maxPidFileBytes = 256

var pidLine = regexp.MustCompile(`^ *\d{1,7}\n?$`)

// Unlisted stands in a listing for the files that it had no room for.
const Unlisted = "more-files-than-can-be-listed"

// Stamp differs between two listings if a file has changed in between.
type Stamp struct {
	Size, ModifiedNanos int64
	// Checksum covers the start of the file, because stores through mmap change neither its size nor its time.
	Checksum uint32
	// NamesProcess says that the file holds nothing but a number that could be a process ID.
	NamesProcess bool
}

// Written returns the files that the app has made or changed in its throw-away
// root, by path. Its state is not among them, nor are empty files, nor the files
// and directories that skip names. A very large tree is listed only in part, with [Unlisted].
// A sidecar's files are listed as NAME:PATH.
func (c *Container) Written(skip func(path string) bool) (map[string]Stamp, error) {
	files, err := c.Touched(skip)
	maps.DeleteFunc(files, func(_ string, stamp Stamp) bool { return stamp.Size == 0 })
	return files, err
}

// Touched is Written with the empty files. Some of those are the runtime's own mount points.
func (c *Container) Touched(skip func(path string) bool) (map[string]Stamp, error) {
	l := listing{skip: skip, files: map[string]Stamp{}}
	for _, each := range c.all() {
		l.entriesLeft, l.pathBytesLeft, l.bytesLeft = maxListedEntries, maxListedPathBytes, maxSummedBytes
		if each.app != nil {
			l.prefix = each.config.Name + ":"
		}
		if err := l.add(each.upper); err != nil {
			return nil, fmt.Errorf("list the container's files: %w", err)
		}
	}
	return l.files, nil
}

// add lists one container's files.
func (l *listing) add(upper *os.File) error {
	return withRootOf(upper, func(root *os.Root) error {
		l.root = root
		l.visit("/")
		if l.entriesLeft <= 0 || l.pathBytesLeft < 0 {
			l.files[Unlisted] = Stamp{Size: 1}
		}
		return nil
	})
}

type listing struct {
	root          *os.Root
	prefix        string
	skip          func(path string) bool
	files         map[string]Stamp
	entriesLeft   int
	pathBytesLeft int
	bytesLeft     int64
}

// visit passes over whatever it cannot read, since the app is still changing its files.
func (l *listing) visit(name string) {
	file, err := l.root.OpenFile("."+name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	switch info, err := file.Stat(); {
	case err != nil:
	case info.Mode().IsRegular():
		sum := crc32.NewIEEE()
		n, _ := io.CopyN(sum, file, min(info.Size(), maxSummedFileHead, l.bytesLeft))
		l.bytesLeft -= n
		l.files[l.prefix+name] = Stamp{info.Size(), info.ModTime().UnixNano(), sum.Sum32(), namesProcess(file)}
	case info.IsDir() && l.entriesLeft > 0 && strings.Count(name, "/") < maxListedDepth:
		entries, _ := file.ReadDir(l.entriesLeft)
		l.entriesLeft -= len(entries)
		for _, entry := range entries {
			child := path.Join(name, entry.Name())
			l.pathBytesLeft -= len(child)
			if l.pathBytesLeft < 0 {
				return
			}
			if (entry.IsDir() || entry.Type().IsRegular()) && !l.skip(child) {
				l.visit(child)
			}
		}
	}
}

func namesProcess(file *os.File) bool {
	var head [maxPidFileBytes]byte
	n, err := file.ReadAt(head[:], 0)
	return errors.Is(err, io.EOF) && pidLine.Match(head[:n])
}
