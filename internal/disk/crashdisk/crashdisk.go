// Package crashdisk is a [disk.FS] in memory that can lose power, fill up, fail
// and rot.
//
// It promises no more than package disk does. A crash keeps what was synced and
// a random choice of the rest: writes survive out of order and torn at sectors,
// and names appear or vanish independently of their files' contents. After a
// failed sync the lost bytes can still be read, as from Linux's page cache, but
// no later sync makes them durable.
//
// The same seed and the same calls in the same order give the same bytes. A Disk
// is safe for concurrent use and starts no goroutines.
package crashdisk

import (
	"io/fs"
	"math/rand/v2"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/internal/disk"
)

// Op is a kind of operation that can be made to fail.
type Op string

// The kinds of operation.
const (
	Read  Op = "read"
	Write Op = "write" // also Truncate, Allocate and Punch
	Sync  Op = "sync"  // of a file or a directory
	Name  Op = "name"  // creating, renaming or removing
)

// A Fault is asked before each operation, and fails it by returning an error.
// A write that fails may be partly done. A Fault must not call the Disk.
type Fault func(op Op, path string) error

// FailAfter returns a Fault that lets n operations other than reads succeed and
// fails all later ones. Followed by [Disk.Crash], it cuts the power in the
// middle of whatever was running.
func FailAfter(n int, err error) Fault {
	return func(op Op, _ string) error {
		if op == Read {
			return nil
		}
		n--
		if n < 0 {
			return err
		}
		return nil
	}
}

// Disk is one simulated disk. Relative paths start at its root.
type Disk struct {
	mu            sync.Mutex
	random        *rand.Rand
	root          *node
	links         []link // changes of name that are not yet durable, oldest first
	boot          int    // counts crashes, which invalidate open files
	fault         Fault
	capacityBytes int64
	usedPages     int64
	// unlisted is the directory whose next listing fails.
	unlisted string
}

var _ disk.FS = (*Disk)(nil)

// New returns an empty disk of 1 TiB.
func New(seed uint64) *Disk {
	return &Disk{random: rand.New(rand.NewPCG(seed, 0)), root: newDir(), capacityBytes: 1 << 40}
}

// SetFault replaces the disk's Fault. Nil heals the disk.
func (d *Disk) SetFault(fault Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fault = fault
}

// SetCapacity sets the size beyond which writes fail with ENOSPC.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacityBytes = bytes
}

// Used returns the bytes that files occupy, in whole pages.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usedPages * pageBytes
}

// Free implements [disk.FS].
func (d *Disk) Free(string) (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.capacityBytes-d.usedPages*pageBytes), nil
}

// Crash cuts the power and restores it. Files that were open fail from then on,
// and the Fault is cleared.
func (d *Disk) Crash() {
	d.mu.Lock()
	defer d.mu.Unlock()
	// Losing everything and losing nothing are the commonest cases in life, and
	// independent coin flips would almost never produce them.
	odds := []float64{0, 1, 0.5, 0.9, d.random.Float64()}[d.random.IntN(5)]
	survives := func() bool { return d.random.Float64() < odds }
	for _, l := range d.links {
		if survives() {
			l.persist()
		}
	}
	d.links, d.fault = nil, nil
	d.boot++
	d.usedPages = d.root.restart(survives)
}

// Clone returns an independent disk that holds what could be read from this one
// now, all of it durable. It shares pages, so it is cheap.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := New(d.random.Uint64())
	c.root, c.capacityBytes = d.root.clone(), d.capacityBytes
	c.usedPages = c.root.restart(nil)
	return c
}

// Files returns the paths of all files that are not empty, sorted by component.
func (d *Disk) Files() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.root.files("/")
}

// FlipBit inverts one bit of a file, both in the cache and on the medium.
func (d *Disk) FlipBit(path string, offset int64, bit uint) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	n, err := d.find(path)
	if err == nil && (offset < 0 || offset >= n.cached.size) {
		err = syscall.EINVAL
	}
	if err != nil {
		return pathError("flip", path, err)
	}
	d.usedPages -= n.pages()
	for _, c := range []*content{&n.cached, &n.durable} {
		if b := make([]byte, 1); c.read(b, offset) == 1 {
			b[0] ^= 1 << (bit % 8)
			c.write(b, offset)
		}
	}
	d.usedPages += n.pages()
	return nil
}

func (d *Disk) inject(op Op, path string) error {
	if d.fault == nil {
		return nil
	}
	return d.fault(op, path)
}

func pathError(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}
