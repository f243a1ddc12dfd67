package image

// An image's checksum is made at its unpacking, and covers all of it. The pass that makes or confirms that checksum
// also takes a sum of each block, so that a later reader can check a part alone. Those sums are kept only in memory.
// See journal/sums-of-an-image.md.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/watchdog"
)

// blockBytes is how much of a file one sum covers.
const blockBytes = 64 << 10

// ErrDamaged means that an image's files are no longer as they were unpacked. The next [Store.Get] repairs them.
var ErrDamaged = errors.New("the image is damaged on this node's disk")

// sums describes an image's directory as one pass has read it.
type sums struct {
	// totals has the checksums, by the names of their files.
	totals map[string][]byte
	files  []summedFile // in the order of their names
	blocks []uint64
	// belied is set once the disk has been found to differ.
	belied atomic.Bool
}

type summedFile struct {
	// name is a hash of the path in the image's directory, and form is as [formOf] returns it.
	name, form uint64
	// The content is a regular file's bytes, or a link's target.
	contentBytes int64
	firstBlock   int
}

// pass says how an image's directory is read.
type pass struct {
	calls *watchdog.Calls
	// direct bypasses the page cache. Without withPack, only the checksum that leaves the pack out is of use.
	direct, withPack bool
	// pace, if set, is called before each file and each block. Its error ends the pass.
	pace func() error
}

// read sums up the names, owners, modes and content of an image directory.
func (p pass) read(dir string) (*sums, error) {
	whole, unpacked, found := xxh3.New(), xxh3.New(), new(sums)
	var uncached disk.DirectReader
	block := make([]byte, blockBytes)
	err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		name := strings.TrimPrefix(path, dir)
		isPack := name == "/"+packName
		if err != nil || name == "" || name == "/"+sumName || name == "/"+unpackedSumName || isPack && !p.withPack {
			return err
		}
		hash := io.MultiWriter(whole, unpacked)
		if isPack {
			hash = whole
		}
		stat := info.Sys().(*syscall.Stat_t)
		_, _ = fmt.Fprintf(hash, "%q %o %d %d\n", name, stat.Mode, stat.Uid, stat.Gid)
		form, err := formOf(path, info)
		if err != nil {
			return err
		}
		summed := summedFile{name: xxh3.HashString(name), form: form, firstBlock: len(found.blocks)}
		err = p.eachBlock(path, info, &uncached, block, func(data []byte) {
			_, _ = hash.Write(data)
			summed.contentBytes += int64(len(data))
			found.blocks = append(found.blocks, xxh3.Hash(data))
		})
		found.files = append(found.files, summed)
		return err
	})
	slices.SortFunc(found.files, func(a, b summedFile) int { return cmp.Compare(a.name, b.name) })
	found.totals = map[string][]byte{
		sumName:         fmt.Appendf(nil, "%016x\n", whole.Sum64()),
		unpackedSumName: fmt.Appendf(nil, "%016x\n", unpacked.Sum64()),
	}
	return found, err
}

// eachBlock gives take a file's content, for which it uses the memory of block.
func (p pass) eachBlock(
	path string, info fs.FileInfo, uncached *disk.DirectReader, block []byte, take func([]byte),
) error {
	if err := p.wait(); err != nil {
		return err
	}
	if info.Mode().Type() == fs.ModeSymlink {
		target, err := os.Readlink(path)
		take([]byte(target))
		return err
	} else if !info.Mode().IsRegular() {
		return nil
	}
	end := p.calls.Begin()
	file, err := os.Open(path)
	end()
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	var source io.ReaderAt = file
	if p.direct {
		source = uncached.Of(file)
	}
	content := p.calls.Reader(io.NewSectionReader(source, 0, info.Size()))
	for left := info.Size(); left > 0 && err == nil; left -= blockBytes {
		part := block[:min(left, blockBytes)]
		if _, err = io.ReadFull(content, part); err == nil {
			take(part)
			err = p.wait()
		}
	}
	return err
}

func (p pass) wait() error {
	if p.pace == nil {
		return nil
	}
	return p.pace()
}

// matches also returns what it has read, if that is as the checksum of that name says.
func (p pass) matches(dir, name string) (*sums, error) {
	end := p.calls.Begin()
	want, err := os.ReadFile(filepath.Join(dir, name))
	end()
	if err != nil {
		return nil, err
	}
	p.withPack = name == sumName
	found, err := p.read(dir)
	if err != nil || !bytes.Equal(found.totals[name], want) {
		return nil, err
	}
	return found, nil
}

// formOf is a hash of a file's mode and owner, and of its size, its target or the names in it.
func formOf(path string, info fs.FileInfo) (_ uint64, err error) {
	stat, hash := info.Sys().(*syscall.Stat_t), xxh3.New()
	_, _ = fmt.Fprintln(hash, stat.Mode, stat.Uid, stat.Gid)
	switch info.Mode().Type() {
	case 0:
		_, _ = fmt.Fprint(hash, info.Size())
	case fs.ModeSymlink:
		var target string
		target, err = os.Readlink(path)
		_, _ = hash.WriteString(target)
	case fs.ModeDir:
		var entries []fs.DirEntry
		entries, err = os.ReadDir(path)
		for _, entry := range entries {
			_, _ = hash.WriteString(entry.Name() + "/")
		}
	}
	return hash.Sum64(), err
}

// summed looks up a path of the image. No part of it may be a link, but the last.
func (img *Image) summed(name string) (_ summedFile, found bool) {
	at, found := slices.BinarySearchFunc(img.sums.files, xxh3.HashString(path.Join(img.rootInSums, name)),
		func(f summedFile, name uint64) int { return cmp.Compare(f.name, name) })
	if !found {
		return summedFile{}, false
	}
	return img.sums.files[at], true
}

func (img *Image) damagedAt(name string) error {
	img.sums.belied.Store(true)
	return fmt.Errorf("%w: %.200q has changed", ErrDamaged, name)
}

// CheckForms returns [ErrDamaged] unless the names, modes, owners, sizes and links at and below a path of the image
// are as they were unpacked. It reads no file's bytes.
func (img *Image) CheckForms(top string) error {
	if img.sums == nil { // It is in no store.
		return nil
	}
	return filepath.Walk(filepath.Join(img.Root, top), func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(path, img.Root)
		form, err := formOf(path, info)
		if want, found := img.summed(name); err == nil && (!found || form != want.form) {
			return img.damagedAt(name)
		}
		return err
	})
}

// Checked returns a reader that gives only what a file of the image had as it was unpacked, or else [ErrDamaged].
// It reads whole blocks from content, and is not for concurrent use.
func (img *Image) Checked(name string, content io.ReaderAt) io.ReaderAt {
	if img.sums == nil {
		return content
	}
	file, found := img.summed(name)
	return &checkedFile{img: img, name: name, summed: file, isKnown: found, content: content}
}

// CheckCopy returns [ErrDamaged] if the image has a file or link at a path, and content is not what that had.
func (img *Image) CheckCopy(name string, content *io.SectionReader) error {
	if img.sums == nil {
		return nil
	}
	file, found := img.summed(name)
	if !found {
		return nil
	} else if file.contentBytes != content.Size() {
		return img.damagedAt(name)
	}
	_, err := io.Copy(io.Discard, io.NewSectionReader(img.Checked(name, content), 0, content.Size()))
	return err
}

type checkedFile struct {
	img     *Image
	name    string
	summed  summedFile
	isKnown bool
	content io.ReaderAt
	// block has been checked, and has the file's bytes from start on.
	block []byte
	start int64
}

func (f *checkedFile) ReadAt(p []byte, offset int64) (done int, _ error) {
	if !f.isKnown {
		return 0, f.img.damagedAt(f.name)
	}
	for done < len(p) {
		at := offset + int64(done)
		if at >= f.summed.contentBytes {
			return done, io.EOF
		}
		if at < f.start || at >= f.start+int64(len(f.block)) {
			if err := f.load(at / blockBytes); err != nil {
				return done, err
			}
		}
		done += copy(p[done:], f.block[at-f.start:])
	}
	return done, nil
}

func (f *checkedFile) load(index int64) error {
	f.start = index * blockBytes
	size := int(min(blockBytes, f.summed.contentBytes-f.start))
	f.block = slices.Grow(f.block[:0], size)
	n, err := f.content.ReadAt(f.block[:size], f.start)
	if n < size && !errors.Is(err, io.EOF) {
		return err
	} else if n < size || xxh3.Hash(f.block[:size]) != f.img.sums.blocks[f.summed.firstBlock+int(index)] {
		return f.img.damagedAt(f.name)
	}
	f.block = f.block[:size]
	return nil
}

// scrubStepBlocks is how many blocks or files a scrub reads between two pauses.
const scrubStepBlocks = 64

// Scrub reads an image from the disk, past the page cache, and reports whether it is damaged. It calls pause, unless
// that is nil, after each 4 MiB at most. Nobody waits for it. It passes over an image that [Store.Get] has yet to read.
func (s *Store) Scrub(ctx context.Context, digest string, pause func()) (damaged bool) {
	var img *Image
	_ = s.withSlot(digest, func(slot *slot) error { // a malformed digest names no files
		img = slot.verified
		return nil
	})
	if img == nil || img.sums.belied.Load() {
		return img != nil
	}
	steps := 0
	found, err := pass{calls: s.Calls, direct: true, pace: func() error {
		steps++
		if steps%scrubStepBlocks == 0 && pause != nil {
			pause()
		}
		return ctx.Err()
	}}.matches(filepath.Dir(img.Root), sumName)
	isDisks := err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) ||
		errors.Is(err, syscall.EBADMSG) || errors.Is(err, io.ErrUnexpectedEOF)
	_ = s.withSlot(digest, func(slot *slot) error {
		// An image that was pruned or repaired meanwhile has given the pass a mixture.
		if damaged = found == nil && isDisks && slot.verified == img; damaged {
			img.sums.belied.Store(true)
		}
		return nil
	})
	return damaged
}
