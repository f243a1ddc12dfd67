package tail

// A log that is set aside is a stream of gobs: its [operator.Remains], and then the entries of each stretch. A checksum ends it.
// It is not applied to the copy beside it until somebody asks. A deposed primary's log ends in entries that never
// committed, and a copy that had taken those could no longer take the ones that did.

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"reflect"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// LogName is the name of that file, in a copy's directory or in one of its own.
const LogName = "log"

const bufferBytes = 1 << 20

// sumLabel stands before the checksum of all that precedes it.
const sumLabel = "driftwell-crc32:"

// Save writes all that can be read of a log to its file in dir, durably.
func Save(fsys disk.FS, dir string, log operator.Remains, read LegReader) error {
	if err := fsys.MkdirAll(dir); err != nil {
		return err
	}
	file, err := fsys.Create(filepath.Join(dir, LogName))
	if err != nil {
		return err
	}
	if err := errors.Join(write(file, log, read), file.Close()); err != nil {
		return errors.Join(err, fsys.Remove(filepath.Join(dir, LogName))) // the disk may be full
	}
	return fsys.SyncDir(dir)
}

func write(file disk.File, log operator.Remains, read LegReader) error {
	if err := file.Truncate(0); err != nil {
		return err
	}
	w := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), bufferBytes)
	sum := crc32.NewIEEE()
	values := gob.NewEncoder(io.MultiWriter(w, sum))
	if err := values.Encode(log); err != nil {
		return err
	}
	for _, s := range log.Log {
		leg := operator.Leg{Node: log.Node, Source: log.Source, After: s.After, Through: s.End()}
		if err := read(leg, func(e driver.Entry) error { return values.Encode(e) }); err != nil {
			return err
		}
	}
	if _, err := w.Write(sum.Sum([]byte(sumLabel))); err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return file.Sync()
}

// check returns an error unless a file is known to be as it was written.
func check(fsys disk.FS, path string) error {
	file, err := fsys.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing was written
	size, err := file.Size()
	if err != nil {
		return err
	}
	sum, end := crc32.NewIEEE(), make([]byte, len(sumLabel)+crc32.Size)
	r := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), bufferBytes)
	if _, err = io.CopyN(sum, r, size-int64(len(end))); err == nil {
		_, err = io.ReadFull(r, end)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read the log %s: %w", path, err)
	case !bytes.HasPrefix(end, []byte(sumLabel)):
		return fmt.Errorf("the log %s has no checksum, so it is damaged or an earlier version wrote it", path)
	case !bytes.Equal(end, sum.Sum([]byte(sumLabel))):
		return fmt.Errorf("the log %s is damaged", path)
	}
	return nil
}

// IsSaved reports whether dir is known to have this very log.
func IsSaved(fsys disk.FS, dir string, log operator.Remains) bool {
	saved, err := scan(fsys, filepath.Join(dir, LogName), nil)
	log.Node, log.DeadEnd = saved.Node, saved.DeadEnd
	return err == nil && reflect.DeepEqual(saved, log)
}

// MayBeShort reports whether dir's log may have been saved while a part of it could not be read.
func MayBeShort(fsys disk.FS, dir string) bool {
	saved, err := scan(fsys, filepath.Join(dir, LogName), nil)
	return saved.Unread != "" || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// Open returns a copy that was set aside, with all that its own log and the other files add to it. The caller must
// not checkpoint it. unused says why some of their entries were left out, for each file of which that is so.
func Open(fsys disk.FS, dir string, otherLogs ...string) (v *volume.Volume, unused []string, err error) {
	own := operator.Remains{Node: id.Node(filepath.Join(dir, LogName))}
	var logs []operator.Remains
	for i, path := range append([]string{string(own.Node)}, otherLogs...) {
		log, err := scan(fsys, path, nil)
		if i == 0 && errors.Is(err, fs.ErrNotExist) {
			continue
		} else if i == 0 && err != nil {
			unused = append(unused, err.Error()) // the copy is still worth having
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if err := check(fsys, path); err != nil {
			unused = append(unused, err.Error()) // and what can be read of it is still worth having
		}
		if logs = append(logs, log); i == 0 {
			own = log
		}
		own.Source = logs[0].Source
	}
	if v, err = volume.Open(fsys, dir, volume.Options{}); err != nil {
		return nil, nil, err
	}
	follower, err := Locate(&own, v)
	if err != nil {
		return nil, nil, errors.Join(err, v.Close())
	}
	if err := Apply(follower, own, logs, func(leg operator.Leg, visit func(driver.Entry) error) error { return readLeg(fsys, leg, visit) }); err != nil {
		unused = append(unused, err.Error())
	}
	_, reach := own.Route(logs)
	for _, log := range logs {
		if log.Source != own.Source || operator.CompareEnds(log.LogEnd, reach) > 0 {
			unused = append(unused, fmt.Sprintf("%s has entries that do not follow from this copy", log.Node))
		}
	}
	return v, unused, nil
}

func readLeg(fsys disk.FS, leg operator.Leg, visit func(driver.Entry) error) error {
	_, err := scan(fsys, string(leg.Node), func(e driver.Entry) (bool, error) {
		if e.Index <= leg.After.Index {
			return true, nil
		}
		return e.Index < leg.Through.Index, visit(e)
	})
	return err
}

// scan returns a file's description of itself, in which its path stands for the node. If visit is set, it is given entries until it wants no more.
func scan(fsys disk.FS, path string, visit func(driver.Entry) (more bool, err error)) (log operator.Remains, _ error) {
	file, err := fsys.Open(path)
	if err != nil {
		return log, err
	}
	defer func() { _ = file.Close() }() // nothing was written
	values := gob.NewDecoder(bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), bufferBytes))
	if err := values.Decode(&log); err != nil {
		return log, fmt.Errorf("read the log %s: %w", path, err)
	}
	for _, s := range log.Log {
		if len(s.Ends) == 0 {
			return log, fmt.Errorf("the log %s is damaged", path)
		}
	}
	log.Node, log.DeadEnd = id.Node(path), group.Position{}
	for more := visit != nil; more; {
		var e driver.Entry
		if err := values.Decode(&e); err != nil {
			return log, fmt.Errorf("read the log %s: %w", path, err)
		}
		if more, err = visit(e); err != nil {
			return log, err
		}
	}
	return log, nil
}
