package logkeeper

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/disk"
)

const (
	// A file that has passed its limit is cut down to the newest half. See [weigh].
	// A node may have thousands of instances of one service.
	maxWeight, maxInstanceWeight = 4 << 20, 64 << 10
	// maxRatio bounds what a log unpacks to, as a multiple of its weight.
	maxRatio = 16
	// followerLag is how far one follower of a log may be behind another, and still be spared the whole file.
	followerLag = 5 * time.Second
)

// file holds batches, one to a line, as a checksum and JSON. It is never synced, and damage costs only the lines
// that it touches. It is open only during a call, so that a node's many members hold no descriptors.
type file struct {
	disk  disk.FS
	path  string
	limit int
	// weight is that of all its batches, if weighed.
	weight  int
	weighed bool
	passed  prefix
}

// prefix is the beginning of a file, which whoever has its lines need not read.
type prefix struct {
	bytes int64
	lines applog.Seen
}

// weigh returns about how many bytes some batches take in the file, or more for those that compress very well.
func weigh(batches ...applog.Batch) (weight int) {
	const headerBytes = 192
	for _, b := range batches {
		weight += headerBytes + max(len(b.Packed)*4/3, b.UnpackedBytes/maxRatio)
	}
	return weight
}

func checksum(data []byte) []byte { return fmt.Appendf(nil, "%08x", crc32.ChecksumIEEE(data)) }

func (f *file) exists() bool {
	opened, err := f.disk.Open(f.path)
	return err == nil && opened.Close() == nil
}

func (f *file) read() (batches []applog.Batch, err error) {
	err = f.scan(0, func(b applog.Batch, _ int64) { batches = append(batches, b) })
	return batches, err
}

// unseen returns the batches that have unseen lines. Followers ask twice a second, and cost only the file's end.
func (f *file) unseen(seen applog.Seen) (batches []applog.Batch, err error) {
	passed := f.passed
	if passed.lines == nil || !seen.Covers(passed.lines) {
		passed = prefix{lines: applog.Seen{}}
	}
	passing := true
	err = f.scan(passed.bytes, func(b applog.Batch, endBytes int64) {
		wasSeen := seen.Has(b.Series, b.Range)
		if passing = passing && wasSeen && time.Since(b.End).Abs() > followerLag; passing {
			passed.bytes = endBytes
			passed.lines.Add(b.Series, b.Range)
			f.passed = passed
		} else if !wasSeen {
			batches = append(batches, b)
		}
	})
	return batches, err
}

// scan visits the sound batches from an offset on, each with the offset of its end.
func (f *file) scan(offset int64, visit func(b applog.Batch, endBytes int64)) error {
	opened, err := f.disk.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	size, err := opened.Size()
	data := make([]byte, max(min(size, 2*maxWeight)-offset, 0))
	if err == nil && len(data) > 0 {
		_, err = opened.ReadAt(data, offset)
	}
	for line := range bytes.SplitSeq(data, []byte("\n")) {
		var b applog.Batch
		sum, record, _ := bytes.Cut(line, []byte(" "))
		if bytes.Equal(sum, checksum(record)) && json.Unmarshal(record, &b) == nil {
			visit(b, offset+int64(len(line)))
		}
		offset += int64(len(line)) + 1
	}
	return errors.Join(err, opened.Close())
}

// add appends batches, and drops the oldest if they are then too many. What cannot be read is dropped too.
func (f *file) add(batches []applog.Batch) error {
	added := weigh(batches...)
	if !f.weighed || f.weight+added > f.limit {
		kept, err := f.read()
		f.weight, f.weighed = weigh(kept...), true
		if err != nil || f.weight+added > f.limit {
			return f.replace(newest(append(kept, batches...), f.limit/2))
		}
	}
	f.weight += added
	return f.append(f.path, batches)
}

func (f *file) replace(batches []applog.Batch) error {
	draft := f.path + ".draft"
	f.weighed, f.passed = false, prefix{}
	if err := f.disk.RemoveAll(draft); err != nil {
		return err
	}
	if err := f.append(draft, batches); err != nil {
		return err
	}
	return f.disk.Rename(draft, f.path)
}

// append begins each line with a line break, so that one which a crash has torn does not spoil the next.
func (f *file) append(path string, batches []applog.Batch) error {
	var data []byte
	for _, b := range batches {
		record, err := json.Marshal(b)
		if err != nil {
			return err
		}
		data = fmt.Appendf(data, "\n%s %s", checksum(record), record)
	}
	opened, err := f.disk.Create(path)
	if err != nil {
		return err
	}
	size, err := opened.Size()
	if err == nil {
		_, err = opened.WriteAt(data, size)
	}
	return errors.Join(err, opened.Close())
}

// newest returns those batches that are worth keeping. Any from the far future, by a wrong clock, go first.
func newest(batches []applog.Batch, keptWeight int) []applog.Batch {
	now := time.Now()
	distance := func(b applog.Batch) time.Duration { return now.Sub(b.End).Abs() }
	slices.SortStableFunc(batches, func(a, b applog.Batch) int { return int(distance(b) - distance(a)) })
	first := len(batches)
	for weight := 0; first > 0 && weight < keptWeight; first-- {
		weight += weigh(batches[first-1])
	}
	return batches[first:]
}
