package apps

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
)

// lastCounter holds the last ticket. Every other counter is the head of the
// stall with its number.
const lastCounter = 0

// A medium keeps counters and records in separate files. Setting a counter is
// atomic; nothing else is. What was never written reads as zero or empty.
type medium interface {
	counter(n int64) (int64, error)
	setCounter(n, value int64) error
	record(ticket int64) ([]byte, error)
	setRecord(ticket int64, record []byte) error
}

// An orderedStore survives kill -9 by nothing but the order of its writes to
// several files, so a copy that takes those files at different moments tears it.
//
// Raising the last ticket commits a booking. The stall's head follows at the
// start of the next one, so there is never anything to repair at start-up.
type orderedStore struct{ medium }

func (s orderedStore) view(fn func(snapshot) error) error { return fn(s) }

func (s orderedStore) lastTicket() (int64, error) { return s.counter(lastCounter) }

func (s orderedStore) head(stall int64) (int64, error) {
	last, errLast := s.lastTicket()
	head, errHead := s.counter(stall)
	if err := cmp.Or(errLast, errHead); err != nil || last == 0 || head >= last {
		return head, err
	}
	newest, err := readBooking(s, last)
	switch {
	case err != nil || newest.Stall != stall:
		return head, err
	case newest.Previous != head:
		return 0, torn("ticket %d follows %d, but the head of stall %d is %d", last, newest.Previous, stall, head)
	}
	return last, nil
}

func (s orderedStore) add(ticket, _ int64, record []byte) error {
	if ticket > 1 {
		previous, err := readBooking(s, ticket-1)
		if err != nil {
			return err
		}
		if err := s.setCounter(previous.Stall, previous.Ticket); err != nil {
			return err
		}
	}
	if err := s.setRecord(ticket, record); err != nil {
		return err
	}
	return s.setCounter(lastCounter, ticket)
}

// plainFiles is a medium of pread and pwrite, with no syncs.
type plainFiles struct{ last, heads, records File }

// File is all that the simplest app needs of one.
type File interface {
	io.ReaderAt
	io.WriterAt
}

// OnFiles returns that app, for a test that has no filesystem to give it.
func OnFiles(open func(name string) (File, error)) (http.Handler, error) {
	last, errLast := open("last")
	heads, errHeads := open("heads")
	records, errRecords := open("records")
	if err := errors.Join(errLast, errHeads, errRecords); err != nil {
		return nil, err
	}
	m := &market{store: orderedStore{plainFiles{last, heads, records}}}
	return newHandler(m, nil, ""), m.audit(auditedAtStart)
}

func openPlainFiles(dir string) (plainFiles, error) {
	last, errLast := openOrCreate(dir, "last")
	heads, errHeads := openOrCreate(dir, "heads")
	records, errRecords := openOrCreate(dir, "records")
	return plainFiles{last, heads, records}, errors.Join(errLast, errHeads, errRecords)
}

func openOrCreate(dir, name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o644)
}

func (p plainFiles) counterFile(n int64) File {
	if n == lastCounter {
		return p.last
	}
	return p.heads
}

func (p plainFiles) counter(n int64) (int64, error) { return readCounter(p.counterFile(n), n) }

func (p plainFiles) setCounter(n, value int64) error {
	return writeCounter(p.counterFile(n), n, value)
}

func (p plainFiles) record(ticket int64) ([]byte, error) {
	return readPadded(p.records, ticket*maxRecordBytes, maxRecordBytes)
}

func (p plainFiles) setRecord(ticket int64, record []byte) error {
	slot := make([]byte, maxRecordBytes)
	copy(slot, record)
	_, err := p.records.WriteAt(slot, ticket*maxRecordBytes)
	return err
}

func readPadded(f File, offset int64, size int) ([]byte, error) {
	data := make([]byte, size)
	if _, err := f.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data, nil
}

func readCounter(f File, n int64) (int64, error) {
	data, err := readPadded(f, n*8, 8)
	if err != nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(data)), nil
}

func writeCounter(f File, n, value int64) error {
	_, err := f.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(value)), n*8)
	return err
}

// cachedFiles writes through to its files, and never reads the same thing from
// them twice. It would not notice if they changed beneath it.
type cachedFiles struct {
	files    medium
	counters cache[int64]
	records  cache[[]byte]
}

func openCached(dir string) (store, error) {
	files, err := openPlainFiles(dir)
	return orderedStore{&cachedFiles{files: files}}, err
}

func (c *cachedFiles) counter(n int64) (int64, error) { return c.counters.get(n, c.files.counter) }

func (c *cachedFiles) setCounter(n, value int64) error {
	return c.counters.set(n, value, c.files.setCounter)
}

func (c *cachedFiles) record(ticket int64) ([]byte, error) {
	return c.records.get(ticket, c.files.record)
}

func (c *cachedFiles) setRecord(ticket int64, record []byte) error {
	return c.records.set(ticket, bytes.Clone(record), c.files.setRecord)
}

type cache[V any] struct{ values sync.Map }

func (c *cache[V]) get(key int64, load func(int64) (V, error)) (V, error) {
	if value, ok := c.values.Load(key); ok {
		return value.(V), nil
	}
	value, err := load(key)
	if err == nil {
		c.values.Store(key, value)
	}
	return value, err
}

func (c *cache[V]) set(key int64, value V, save func(int64, V) error) error {
	err := save(key, value)
	if err == nil {
		c.values.Store(key, value)
	}
	return err
}
