package exchange

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
)

// smallBytes is the largest body that is kept in memory, and that travels
// between nodes on the same connection as other requests.
const smallBytes = 256 << 10

// TinyBytes is the largest body that is never refused, and never takes a file. It costs
// less than its request does, and those are bounded.
const TinyBytes = 4 << 10

// DefaultDiskBytes is the default of [SpoolConfig.DiskBytes].
const DefaultDiskBytes = 4 << 30

var (
	// ErrTooLarge reports a body that is longer than the caller's limit.
	ErrTooLarge = errors.New("body too large")
	// ErrSpoolFull reports that the node has no room for a body at present.
	ErrSpoolFull = errors.New("no room to buffer the body")
)

// SpoolConfig sets a node's budget for bodies.
type SpoolConfig struct {
	// Dir holds large bodies, as unlinked and encrypted files. It is created if need be.
	Dir string
	// MemoryBytes bounds the small bodies in memory; past it they go to disk
	// too, which is slower. It also holds large answers while the disk is full. Default 256 MiB.
	MemoryBytes int64
	// DiskBytes bounds the bodies on disk; past it requests are refused as
	// overloaded. Default 4 GiB.
	DiskBytes int64
	// ReserveBytes of the disk are left free, whatever the budget. Too little lets
	// an upload take the room that the node's log needs.
	ReserveBytes int64
	// Owner returns the tenant of a service. If it is nil, all services are the operator's.
	Owner func(service string) id.Tenant
}

// Spool buffers all the bodies of one node, and shares its room fairly between
// tenants, and between the services of each. It is safe for concurrent use.
type Spool struct {
	dir          string
	reserveBytes int64
	memoryBytes  int64
	diskBytes    int64
	memory, disk *fair.Pool
	// capacityBytes is how many bytes of bodies the disk had room for when one last grew there.
	capacityBytes *atomic.Int64
	// windows is for the streams that come from other nodes.
	windows *fair.Pool
	owner   func(service string) id.Tenant
	service string
	// spilled is given a copy of each body that goes to disk.
	spilled io.Writer
}

// SpoolStats is the room that open bodies take.
type SpoolStats struct {
	MemoryBytes, DiskBytes int64
}

// NewSpool returns an empty Spool.
func NewSpool(cfg SpoolConfig) (*Spool, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, fmt.Errorf("create spool: %w", err)
	}
	s := &Spool{dir: cfg.Dir, reserveBytes: cfg.ReserveBytes, memoryBytes: cmp.Or(cfg.MemoryBytes, 256<<20), owner: cfg.Owner}
	s.memory = fair.NewPool(s.memoryBytes)
	s.windows = fair.NewPool(2 * s.memoryBytes)
	s.diskBytes, s.spilled = cmp.Or(cfg.DiskBytes, DefaultDiskBytes), io.Discard
	s.disk, s.capacityBytes = fair.NewPool(s.diskBytes), new(atomic.Int64)
	return s, nil
}

// For returns the same spool, charging what it buffers to the service of that name.
func (s *Spool) For(service string) *Spool {
	charged := *s
	charged.service = service
	return &charged
}

// Holder returns who is charged. It is asked for each body, since a service may start before the node has heard whose it is.
func (s *Spool) Holder() fair.Holder {
	if s.owner == nil {
		return fair.Holder{Service: s.service}
	}
	return fair.Holder{Tenant: string(s.owner(s.service)), Service: s.service}
}

// Stats returns the room in use.
func (s *Spool) Stats() SpoolStats {
	return SpoolStats{MemoryBytes: s.memory.Used(), DiskBytes: s.disk.Used()}
}

// FreeBytes returns the room for bodies on disk: what is left of their budget, or of the disk if that is less.
// It does not ask the disk, which may hang.
func (s *Spool) FreeBytes() int64 {
	used := s.disk.Used()
	if used == 0 {
		return s.diskBytes
	}
	return max(0, min(s.diskBytes, s.capacityBytes.Load())-used)
}

// MaxBodyBytes returns the size of the largest body to accept, which leaves its service room for others.
func (s *Spool) MaxBodyBytes() int64 { return s.diskBytes * 5 / 8 }

// Read buffers r to its end. It fails with [ErrTooLarge] past limitBytes, with
// [ErrSpoolFull] if the budget or the disk is spent, or with r's own error.
func (s *Spool) Read(r io.Reader, limitBytes int64) (*Body, error) {
	return s.ReadAbout(r, -1, limitBytes)
}

// ReadAbout is [Spool.Read] for a body that is expected to have so many bytes, unless that is
// negative. It takes their room at once, which a stranger who then sends nothing must not cause.
func (s *Spool) ReadAbout(r io.Reader, expectedBytes, limitBytes int64) (*Body, error) {
	firstBytes := 512
	if 0 <= expectedBytes && expectedBytes <= smallBytes {
		firstBytes = int(expectedBytes) + 1 // with room for the read that finds the end
	}
	// The buffer is charged as it grows, so that slow senders count too.
	var data []byte
	var kept int64
	holder := s.Holder()
	defer func() { s.memory.Give(holder, int64(cap(data))-kept) }()
	for {
		if len(data) == cap(data) {
			size := min(max(firstBytes, 4*len(data)), smallBytes+1)
			if len(data) > smallBytes || !s.memory.Take(holder, int64(size-len(data))) {
				return s.spillUnlessTiny(io.MultiReader(bytes.NewReader(data), r), limitBytes)
			}
			data = append(make([]byte, 0, size), data...)
		}
		n, err := r.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		switch {
		case int64(len(data)) > limitBytes:
			return nil, ErrTooLarge
		case err == io.EOF:
			kept = int64(len(data))
			return s.keep(holder, data), nil
		case err != nil:
			return nil, err
		}
	}
}

// takeMemoryFor charges for an answer that the disk is too full for, and reports whether there is room. A large one
// leaves a quarter of the budget to its service's small bodies, which cannot spill either.
func (s *Spool) takeMemoryFor(holder fair.Holder, size int64) bool {
	if size <= smallBytes {
		return s.memory.Take(holder, size)
	}
	return size <= s.memoryBytes && s.memory.TakeLeaving(holder, size, s.memoryBytes/4)
}

// readIntoMemory follows [Spool.takeMemoryFor].
func (s *Spool) readIntoMemory(holder fair.Holder, r io.Reader, size int64) (*Body, error) {
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		s.memory.Give(holder, size)
		return nil, err
	}
	return s.keep(holder, data), nil
}

// diskHasRoomFor asks for twice the size. The disk's room is shared too, so one body cannot have the last of it.
func (s *Spool) diskHasRoomFor(size int64) bool { return s.freeDiskBytes() >= 2*size }

func (s *Spool) freeDiskBytes() int64 {
	free, _ := disk.OS{}.Free(s.dir) // A disk that cannot say has none.
	return free - s.reserveBytes
}

// growOnDisk charges for n more bytes of a body in a file, and reports whether there is room for them.
func (s *Spool) growOnDisk(c *content, n int64) bool {
	free := s.freeDiskBytes()
	s.capacityBytes.Store(free + s.disk.Used())
	hasRoom := s.disk.TakeFrom(c.owner, n, free)
	if hasRoom {
		c.size += n
	}
	return hasRoom
}

func (s *Spool) keep(holder fair.Holder, data []byte) *Body {
	body := NewBody(data)
	if body != nil {
		body.content.charged, body.content.owner = s.memory, holder
	}
	return body
}

func (s *Spool) spillUnlessTiny(r io.Reader, limitBytes int64) (*Body, error) {
	start, err := io.ReadAll(io.LimitReader(r, min(TinyBytes, limitBytes)+1))
	switch {
	case err != nil:
		return nil, err
	case int64(len(start)) > limitBytes:
		return nil, ErrTooLarge
	case len(start) <= TinyBytes:
		return NewBody(start), nil
	}
	return s.spill(io.MultiReader(bytes.NewReader(start), r), limitBytes)
}

// newFile returns an empty body on disk.
func (s *Spool) newFile() (*Body, error) {
	file, err := createSpoolFile(s.dir)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSpoolFull, err)
	}
	return (&content{file: file, charged: s.disk, owner: s.Holder()}).hold(), nil
}

func (s *Spool) spill(r io.Reader, limitBytes int64) (*Body, error) {
	body, err := s.newFile()
	if err == nil {
		_, err = io.Copy(spillWriter{s, body.content, limitBytes}, io.TeeReader(r, s.spilled))
	}
	if err != nil {
		body.Close()
		return nil, err
	}
	return body, nil
}

// spillWriter appends to a body on disk, within its limit and the budget.
type spillWriter struct {
	spool      *Spool
	content    *content
	limitBytes int64
}

func (w spillWriter) Write(p []byte) (int, error) {
	if int64(len(p)) > w.limitBytes-w.content.size {
		return 0, ErrTooLarge
	}
	if !w.spool.growOnDisk(w.content, int64(len(p))) {
		return 0, ErrSpoolFull
	}
	n, err := w.content.file.Write(p)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrSpoolFull, err)
	}
	return n, err
}
