package sim

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/wire"
)

const chainFile = "chain"

// chain is the least machine that can tell a broken promise. Its state is a
// hash of all entries, and like a cut each entry names the state that it extends.
type chain struct {
	fs   disk.FS
	rng  *rand.Rand
	sum  uint64
	mark []byte
	head uint64 // the sum after the leader's proposals
}

func openChain(files disk.FS, rng *rand.Rand) (machine, []byte, error) {
	c := &chain{fs: files, rng: rng}
	file, err := files.Open(chainFile)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<10))
	r := wire.NewReader(data)
	c.sum, c.mark = r.Fixed64(), r.Bytes()
	return c, c.mark, errors.Join(err, r.Finish(), file.Close())
}

func (c *chain) create(mark []byte) error {
	c.mark = mark
	_, err := c.checkpoint()
	return err
}

func (c *chain) copyFrom(source machine) ([]byte, error) {
	c.sum, c.mark = source.(*chain).sum, source.(*chain).mark
	return c.checkpoint()
}

func (c *chain) close() error { return c.erase() }

func (c *chain) erase() error {
	return errors.Join(c.fs.RemoveAll(chainFile), c.fs.SyncDir("."))
}

func (c *chain) apply(e group.Entry) error {
	c.mark = e.Mark
	if e.Data == nil {
		return nil
	}
	if wire.NewReader(e.Data).Fixed64() != c.sum {
		return fmt.Errorf("I6: entry %d extends another state", e.Index)
	}
	c.sum = xxh3.Hash(e.Data)
	return nil
}

func (c *chain) lead() {
	c.head = c.sum
}

// work does what clients would ask of a leader. A refusal is no failure.
func (c *chain) work(propose func([]byte) error) error {
	for range 1 + c.rng.IntN(2) {
		var w wire.Writer
		w.Fixed64(c.head)
		w.Raw(slices.Repeat([]byte{byte(c.rng.Uint32())}, c.rng.IntN(400)))
		if propose(w) == nil {
			c.head = xxh3.Hash(w)
		}
	}
	return nil
}

func (c *chain) checkpoint() ([]byte, error) {
	var w wire.Writer
	w.Fixed64(c.sum)
	w.Bytes(c.mark)
	const temporary = chainFile + ".new"
	file, err := c.fs.Create(temporary)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(w, 0)
	if err := errors.Join(err, file.Truncate(int64(len(w))), file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	return c.mark, errors.Join(c.fs.Rename(temporary, chainFile), c.fs.SyncDir("."))
}

func (c *chain) digest() uint64 { return c.sum }
