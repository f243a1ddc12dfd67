package volume

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/disk"
)

// The index file is a header, then one record for each checkpoint. The first
// record holds a whole state, and each later one the changes since the last. A
// record is a series of frames, and counts only once its last is there.
//
//	header: magic[8] floor[8] checksum[8], padded to a sector of its own
//	frame:  checksum[8] length[4] operations[length]
//
// The floor is a length up to which the file was synced. It tells damage, which
// is reported, from a record that a crash tore, which never counted.
const (
	blocksName   = "blocks"
	indexName    = "index"
	newIndexName = "index.new"

	indexMagic       = "DWVOL\x00\x00\x01"
	headerBytes      = 512
	frameHeaderBytes = 12

	// The index is rewritten once the changes outgrow the state by this much.
	indexSlackBytes = 256 << 10
	// A ref takes 13 to 17 bytes there, and a file with its entry about 64.
	indexBytesPerBlock, indexBytesPerFile = 16, 64
)

// errUnsure marks a failure after which nobody can say what is on the disk.
var errUnsure = errors.New("the disk's contents are in doubt")

func unsure(action string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w (%w)", action, err, errUnsure)
}

// index is the journal of checkpoints. Its file is open only while in use, so
// that an idle volume holds one descriptor.
type index struct {
	fs   disk.FS
	dir  string
	size int64
}

func (x *index) path(name string) string { return filepath.Join(x.dir, name) }

func freshIndexBytes(s *state) int64 {
	return (s.chargedBlocks(0)+s.chargedBlocks(1))*indexBytesPerBlock + (s.fileCount[0]+s.fileCount[1])*indexBytesPerFile
}

// add makes to the last checkpoint, in place of from. Unless the error is
// errUnsure, a failure leaves from as the last.
func (x *index) add(from *state, to checkpoint) error {
	if x.size > 2*freshIndexBytes(to.state)+indexSlackBytes {
		// A disk too full for a second index may still have room for one more record.
		if err := x.rewrite(to); err == nil || errors.Is(err, errUnsure) {
			return err
		}
	}
	file, err := x.fs.Open(x.path(indexName))
	if err != nil {
		return err
	}
	defer closeSynced(file)
	end, err := writeRecord(file, x.size, from, to)
	if err != nil {
		return errors.Join(err, cutOff(file, x.size))
	}
	if err := file.Sync(); err != nil {
		return unsure("sync the index", err)
	}
	x.size = end
	// The next record's sync, or the kernel in its own time, makes this durable.
	return unsure("write the index's header", writeHeader(file, end))
}

// rewrite replaces the index with one that holds only the given checkpoint.
func (x *index) rewrite(c checkpoint) error {
	end, err := x.writeNew(c)
	if err != nil {
		_ = x.fs.Remove(x.path(newIndexName)) // Open and the next rewrite clear it too.
		return err
	}
	if err := x.fs.Rename(x.path(newIndexName), x.path(indexName)); err != nil {
		return unsure("replace the index", err)
	}
	x.size = end
	return unsure("sync the volume's directory", x.fs.SyncDir(x.dir))
}

func (x *index) writeNew(c checkpoint) (end int64, err error) {
	file, err := x.fs.Create(x.path(newIndexName))
	if err != nil {
		return 0, err
	}
	defer closeSynced(file)
	if err := file.Truncate(0); err != nil {
		return 0, err
	}
	if end, err = writeRecord(file, headerBytes, &state{}, c); err != nil {
		return 0, err
	}
	if err := writeHeader(file, end); err != nil {
		return 0, err
	}
	return end, unsure("sync a new index", file.Sync())
}

// closeSynced closes a file of which all that matters has been synced, so that
// an error can add nothing.
func closeSynced(file disk.File) { _ = file.Close() }

// cutOff durably drops a torn record, whose frames might otherwise be taken for
// the rest of the next one.
func cutOff(file disk.File, size int64) error {
	if err := file.Truncate(size); err != nil {
		return unsure("truncate the index", err)
	}
	return unsure("sync the index", file.Sync())
}

func writeHeader(file disk.File, floor int64) error {
	header := binary.LittleEndian.AppendUint64([]byte(indexMagic), uint64(floor))
	_, err := file.WriteAt(binary.LittleEndian.AppendUint64(header, xxh3.Hash(header)), 0)
	return err
}

func readHeader(file disk.File) (floor int64, err error) {
	var header [24]byte
	if err := readFull(file.ReadAt, header[:], 0); err != nil {
		return 0, err
	}
	if string(header[:8]) != indexMagic {
		return 0, fmt.Errorf("unknown format %q: %w", header[:8], ErrDamaged)
	}
	if xxh3.Hash(header[:16]) != binary.LittleEndian.Uint64(header[16:]) {
		return 0, nil // A crash can tear the floor, and the records do not depend on it.
	}
	return int64(binary.LittleEndian.Uint64(header[8:])), nil
}

func writeRecord(file disk.File, offset int64, from *state, to checkpoint) (end int64, err error) {
	var buffer []byte
	err = encodeState(from, to.state, to.version, to.mark, withSlots, func(frame []byte) error {
		buffer = binary.LittleEndian.AppendUint64(buffer[:0], 0)
		buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(frame))), frame...)
		binary.LittleEndian.PutUint64(buffer, xxh3.HashSeed(buffer[8:], uint64(offset)))
		_, err := file.WriteAt(buffer, offset)
		offset += int64(len(buffer))
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("write the index: %w", err)
	}
	return offset, nil
}

// readFrames calls visit with each frame, and the offset of its end, up to the
// first that is missing or fails its checksum.
func readFrames(file disk.File, visit func(frame []byte, end int64) error) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	buffer := make([]byte, frameHeaderBytes)
	for offset := int64(headerBytes); offset+frameHeaderBytes <= size; offset += int64(len(buffer)) {
		if err := readFull(file.ReadAt, buffer[:frameHeaderBytes], offset); err != nil {
			return err
		}
		length := int(binary.LittleEndian.Uint32(buffer[8:]))
		if length > MaxFrameBytes || offset+frameHeaderBytes+int64(length) > size {
			return nil
		}
		buffer = slices.Grow(buffer[:frameHeaderBytes], length)[:frameHeaderBytes+length]
		if err := readFull(file.ReadAt, buffer[frameHeaderBytes:], offset+frameHeaderBytes); err != nil {
			return err
		}
		if xxh3.HashSeed(buffer[8:], uint64(offset)) != binary.LittleEndian.Uint64(buffer) {
			return nil
		}
		if err := visit(buffer[frameHeaderBytes:], offset+int64(len(buffer))); err != nil {
			return err
		}
	}
	return nil
}

// load returns the first and last checkpoints, and readies the index for more.
func (x *index) load(o Options) (first, last checkpoint, err error) {
	file, err := x.fs.Open(x.path(indexName))
	if err != nil {
		return first, last, err
	}
	defer closeSynced(file)
	floor, err := readHeader(file)
	if err != nil {
		return first, last, err
	}
	d := newDraft(&state{}, nil)
	err = readFrames(file, func(frame []byte, end int64) error {
		stamp, err := d.apply(frame, withSlots)
		if err != nil {
			return fmt.Errorf("before byte %d: %w: %w", end, err, ErrDamaged)
		}
		if stamp != nil {
			last, x.size = checkpoint{&snapshot{state: d.freeze(), version: stamp.version}, stamp.mark}, end
			if first.snapshot == nil {
				first = last
			}
		}
		return o.admitNames(&d.state)
	})
	if err != nil {
		return first, last, err
	}
	if last.snapshot == nil || x.size < floor {
		return first, last, fmt.Errorf("the records are unreadable after byte %d: %w", x.size, ErrDamaged)
	}
	if err := x.settle(file, max(floor, headerBytes)); err != nil {
		return first, last, err
	}
	if err := x.fs.RemoveAll(x.path(newIndexName)); err != nil {
		return first, last, err
	}
	return first, last, x.fs.SyncDir(x.dir)
}

// settle makes the records above the floor durable, as they must be before the
// slots of the checkpoints that they replaced are used again. If the process died
// or a sync failed they may be only in the kernel's cache, and in the second case
// no sync will save them unless they are written anew.
func (x *index) settle(file disk.File, floor int64) error {
	buffer := make([]byte, min(x.size-floor, frameBytes))
	for offset := floor; offset < x.size; offset += frameBytes {
		part := buffer[:min(x.size-offset, frameBytes)]
		if err := readFull(file.ReadAt, part, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt(part, offset); err != nil {
			return err
		}
	}
	if err := cutOff(file, x.size); err != nil {
		return err
	}
	return writeHeader(file, x.size)
}

// verify checks that the file still holds all that was written to it.
func (x *index) verify(pastCache bool) error {
	file, err := x.fs.Open(x.path(indexName))
	if err != nil {
		return err
	}
	defer closeSynced(file)
	if pastCache {
		file.Uncache(0, 0)
	}
	if _, err := readHeader(file); err != nil {
		return err
	}
	var good int64
	if err := readFrames(file, func(_ []byte, end int64) error { good = end; return nil }); err != nil {
		return err
	}
	if good < x.size {
		return fmt.Errorf("the index is unreadable after byte %d: %w", good, ErrDamaged)
	}
	return nil
}
