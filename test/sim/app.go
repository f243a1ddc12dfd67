package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	journalFile = "journal"
	effectBytes = 16
	tableBytes  = 3 * volume.BlockSize
	// largeBlocks makes a cut of two or three parts.
	largeBlocks = 128
)

// effect is the mark that one run of a write leaves in the app's journal. A read
// returns the last. Position counts from one, so the zero effect is an empty journal.
type effect struct {
	position int
	request  uint64
	// nonce tells two runs of one request apart.
	nonce uint64
}

func (e effect) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, e.request), e.nonce)
}

// app is a service that keeps a journal of its writes, and churns other files to
// give cuts some variety.
type app struct {
	view           *volume.View
	rng            *rand.Rand
	journal, table volume.Inode
	open           volume.Inode // a file that it holds, or zero
}

func startApp(view *volume.View, rng *rand.Rand) (a *app, err error) {
	a = &app{view: view, rng: rng}
	a.journal, err = a.file(journalFile)
	if err == nil {
		a.table, err = a.file("table")
	}
	return a, err
}

func (a *app) file(name string) (volume.Inode, error) {
	attr, err := a.view.Lookup(volume.RootInode, name)
	if errors.Is(err, fs.ErrNotExist) {
		attr, err = a.view.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 1)
	}
	return attr.Inode, err
}

func (a *app) write(ino volume.Inode, data []byte, offset int64) error {
	_, err := a.view.WriteAt(ino, data, offset, 1+a.rng.Int64N(1000))
	return err
}

// readJournal returns the effects after the first skip, or if skip is negative the last.
func readJournal(view *volume.View, skip int) ([]effect, error) {
	attr, err := view.Lookup(volume.RootInode, journalFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	count := int(attr.Size / effectBytes)
	if skip < 0 {
		skip = max(0, count-1)
	}
	if err != nil || count == skip {
		return nil, err
	} else if count < skip {
		return nil, fmt.Errorf("the journal has shrunk from %d effects to %d", skip, count)
	}
	data := make([]byte, (count-skip)*effectBytes)
	if _, err := view.ReadAt(attr.Inode, data, int64(skip)*effectBytes); err != nil {
		return nil, err
	}
	effects := make([]effect, count-skip)
	for i := range effects {
		b := data[i*effectBytes:]
		effects[i] = effect{skip + i + 1, binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
	}
	return effects, nil
}

func (a *app) read() (effect, error) {
	last, err := readJournal(a.view, -1)
	if len(last) == 0 {
		return effect{}, err
	}
	return last[0], nil
}

// begin is the first half of a write, after which running it again would show.
func (a *app) begin(request uint64) (effect, error) {
	last, err := a.read()
	if err != nil {
		return effect{}, err
	}
	e := effect{last.position + 1, request, a.rng.Uint64()}
	return e, a.write(a.journal, e.encode(), int64(last.position)*effectBytes)
}

// finish is the second half.
func (a *app) finish(e effect, large bool) error {
	row := fmt.Appendf(nil, "row %d was written by request %d, with luck %x", e.position, e.request, e.nonce)
	if large {
		return a.upload(row)
	}
	switch a.rng.IntN(12) {
	case 0, 1, 2:
		return a.write(a.table, row, a.rng.Int64N(tableBytes))
	case 3:
		return a.shiftTable()
	case 4:
		return a.view.Truncate(a.table, a.rng.Int64N(tableBytes), 1)
	case 5, 6:
		return a.replace(row)
	}
	return nil
}

// shiftTable moves old bytes, which a delta then refers to.
func (a *app) shiftTable() error {
	data := make([]byte, volume.BlockSize)
	n, err := a.view.ReadAt(a.table, data, a.rng.Int64N(tableBytes))
	if err != nil {
		return err
	}
	return a.write(a.table, data[:n], a.rng.Int64N(tableBytes))
}

// replace renames a new file over the last, which may be large or still open.
func (a *app) replace(data []byte) error {
	ino, err := a.file("blob.new")
	if err != nil {
		return err
	}
	if a.open != 0 && a.rng.IntN(2) == 0 {
		a.view.Release(a.open)
		a.open = 0
	} else if a.open == 0 {
		a.open, err = ino, a.view.Hold(ino)
	}
	return errors.Join(err, a.write(ino, data, 0), a.view.Rename(volume.RootInode, "blob.new", volume.RootInode, "blob", 0, 1))
}

func (a *app) upload(row []byte) error {
	ino, err := a.file("blob")
	for n := range int64(largeBlocks + a.rng.IntN(largeBlocks*3/4)) {
		if err == nil {
			err = a.write(ino, row, n*volume.BlockSize)
		}
	}
	return err
}

// noise reads from a seeded source.
type noise struct{ rng *rand.Rand }

func (n noise) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = byte(n.rng.Uint32())
	}
	return len(p), nil
}
