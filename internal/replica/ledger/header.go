package ledger

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	headerName   = "ledger"
	headerFormat = 1
	// maxHeaderBytes lists tens of thousands of files.
	maxHeaderBytes = 1 << 20
)

// header lists the ledger's files. It is saved when one comes, closes or goes.
type header struct {
	salt       salt
	age        time.Duration
	lastNumber uint64
	// ownHorizon is the last version whose own keys may have been forgotten. A key
	// is recorded after the version at which it was made, so one made at the
	// horizon or later is either still here or never ran.
	ownHorizon id.Version
	// keyHorizon is the last age at which a client's key that is now forgotten had to be remembered.
	keyHorizon time.Duration
	// answersEnd is the address of the next answer. It outlives the segments, so
	// that an old key can never point at a new answer.
	answersEnd int64
	// overflowEnd is the same for the overflow series, or zero if that was never used.
	overflowEnd int64
	// foreignSalts are those of other ledgers, whose keys a restore has carried into this one.
	foreignSalts []salt

	keys, ownKeys, answers, overflow series
}

func (h *header) salts() []salt { return append([]salt{h.salt}, h.foreignSalts...) }

// series is a list of files, oldest first. Only the last can be open.
type series []*file

// file is one table or segment.
type file struct {
	number   uint64
	openedAt time.Duration
	closed   bool
	closedAt time.Duration
	closedIn id.Version // unused in a table of clients' keys
	start    int64      // a segment's first address
	records  int64      // roughly how many a table holds
	// owedUntil, in a closed table of clients' keys, is the age before which a retry of its keys may have been accepted,
	// under any spec that has been in force.
	owedUntil time.Duration

	// These come from the volume and are not saved.
	inode volume.Inode
	size  int64

	// takesOver is set, during a restore, in a table that was made for the keys of a later ledger's.
	takesOver tableName
	// charged holds the bytes that each account has added since the ledger was opened.
	charged map[account]int64
}

func (f *file) name() string { return fmt.Sprintf("%s.%d", headerName, f.number) }

func (s series) writable() *file {
	if len(s) == 0 || s[len(s)-1].closed {
		return nil
	}
	return s[len(s)-1]
}

func (h *header) series() [4]*series { return [4]*series{&h.keys, &h.ownKeys, &h.answers, &h.overflow} }

// Rebase fits a restored ledger to an incarnation whose versions begin again. The
// system root must hold nothing else, since no budget would count it.
// Only the files named in others may lie beside the ledger's.
func Rebase(view *volume.View, others ...string) error {
	var h header
	dir := directory{view}
	found, err := h.load(dir)
	if err == nil {
		err = RemoveMilestones(view) // An old backup may have them.
	}
	if err != nil {
		return err
	}
	if err := h.checkNoOtherFiles(dir, others); err != nil || !found {
		return err
	}
	// An inherited key is looked up as made at version 0. The new incarnation's own are made at 1 or later.
	h.ownHorizon = min(h.ownHorizon, 1)
	for _, f := range h.ownKeys {
		f.closedIn = 1
	}
	return h.store(dir)
}

func (h *header) checkNoOtherFiles(dir directory, others []string) error {
	listed := map[string]bool{headerName: true}
	for _, files := range h.series() {
		for _, f := range *files {
			if listed[f.name()] {
				return fmt.Errorf("%w: %s is listed twice", ErrCorrupt, f.name())
			}
			listed[f.name()] = true
		}
	}
	entries, err := dir.view.ReadDir(volume.SystemInode, "", 0)
	for _, entry := range entries {
		if !listed[entry.Name] && !slices.Contains(others, entry.Name) {
			return fmt.Errorf("%w: %q is not one of its files", ErrCorrupt, entry.Name)
		}
	}
	return err
}

func (h *header) store(dir directory) error { return dir.replace(headerName, h.encode()) }

func (h *header) load(dir directory) (found bool, err error) {
	data, err := dir.readAll(headerName, maxHeaderBytes)
	if errors.Is(err, syscall.ENOENT) {
		return false, nil
	}
	if err == nil {
		err = h.decode(data)
	}
	if err != nil {
		return false, err
	}
	for _, files := range h.series() {
		for _, f := range *files {
			f.inode, f.size, err = dir.stat(f.name())
			if err != nil {
				return false, fmt.Errorf("%s: %w", f.name(), err)
			}
			switch {
			case files == &h.answers:
				h.answersEnd = max(h.answersEnd, f.start+f.size)
			case files == &h.overflow:
				h.overflowEnd = max(h.overflowEnd, f.start+f.size)
			case f.size < volume.BlockSize:
				return false, ErrCorrupt
			}
		}
	}
	return true, nil
}

// encode keeps the form that backups of format 1 have. In a table of clients' keys, which has no use for them, the
// place of closedIn holds owedUntil, and that of the oldest one's start holds keyHorizon.
func (h *header) encode() []byte {
	var w wire.Writer
	w.Byte(headerFormat)
	w.Raw(h.salt[:])
	// Fixed widths keep the rest in place, so that a new age is a small delta.
	w.Fixed64(uint64(h.age))
	w.Fixed64(uint64(h.answersEnd))
	w.Uint(h.lastNumber)
	w.Uint(uint64(h.ownHorizon))
	for _, files := range h.series() {
		if files == &h.overflow {
			if h.overflowEnd == 0 && len(h.foreignSalts) == 0 {
				break // the header may end here
			}
			w.Fixed64(uint64(h.overflowEnd))
		}
		w.Uint(uint64(len(*files)))
		for i, f := range *files {
			closedIn, start := uint64(f.closedIn), f.start
			if files == &h.keys {
				if closedIn = uint64(f.owedUntil); i == 0 {
					start = int64(h.keyHorizon)
				}
			}
			w.Uint(f.number)
			w.Int(int64(f.openedAt))
			w.Bool(f.closed)
			w.Int(int64(f.closedAt))
			w.Uint(closedIn)
			w.Int(start)
			w.Fixed64(uint64(f.records))
		}
	}
	for _, s := range h.foreignSalts {
		w.Raw(s[:])
	}
	return w
}

func (h *header) decode(data []byte) error {
	r := wire.NewReader(data)
	if r.Byte() != headerFormat {
		r.Fail()
	}
	copy(h.salt[:], r.Raw(len(h.salt)))
	h.age, h.answersEnd = time.Duration(r.Fixed64()), int64(r.Fixed64())
	h.lastNumber, h.ownHorizon = r.Uint(), id.Version(r.Uint())
	for _, files := range h.series() {
		if files == &h.overflow {
			if r.Len() == 0 {
				break
			}
			h.overflowEnd = int64(r.Fixed64())
		}
		for range r.Count() {
			*files = append(*files, &file{
				number: r.Uint(), openedAt: time.Duration(r.Int()),
				closed: r.Bool(), closedAt: time.Duration(r.Int()), closedIn: id.Version(r.Uint()),
				start: r.Int(), records: int64(r.Fixed64()),
			})
		}
	}
	for r.Err() == nil && r.Len() >= len(h.salt) {
		h.foreignSalts = append(h.foreignSalts, salt(r.Raw(len(h.salt))))
	}
	for i, f := range h.keys {
		if i == 0 {
			h.keyHorizon, f.start = time.Duration(f.start), 0
		}
		f.owedUntil, f.closedIn = time.Duration(f.closedIn), 0 // Disk format 1 left a version there, which is far lower.
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: header: %w", ErrCorrupt, err)
	}
	return nil
}
