package exchange

// A large body can be read while the rest of it is still arriving, so its first byte does not wait for its last.

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// arrivalTimeout is for how long such a body may bring nothing.
	arrivalTimeout = 30 * time.Second
	// copyBytes is how much of a large body is moved at a time.
	copyBytes = 64 << 10
)

// arrival is how much of a body has reached its file.
type arrival struct {
	source io.Closer

	mu      sync.Mutex
	changed sync.Cond
	bytes   int64
	err     error // why no more will come
}

// follow returns a body of a known size at once, and fills it from source, which it takes over.
// It reads as fast as source gives, so a slow reader of the body holds up nothing at the other end.
// If there is no room, the body [Body.IsPassing].
func (s *Spool) follow(source io.ReadCloser, size int64) *Body {
	body, err := s.newFile()
	if err != nil || !s.growOnDisk(body.content, size) {
		body.Close()
		return passOn(source, size)
	}
	a := &arrival{source: source}
	a.changed.L, body.content.arrival = &a.mu, a
	go a.fill(body.content.file, io.LimitReader(source, size))
	return body
}

func (a *arrival) fill(file io.Writer, from io.Reader) {
	defer a.abandon()
	stalled := time.AfterFunc(arrivalTimeout, a.abandon)
	defer stalled.Stop()
	buffer := make([]byte, copyBytes)
	for err := error(nil); err == nil; stalled.Reset(arrivalTimeout) {
		n, readErr := from.Read(buffer)
		n, err = file.Write(buffer[:n])
		err = cmp.Or(err, readErr)
		a.mu.Lock()
		a.bytes, a.err = a.bytes+int64(n), err
		a.mu.Unlock()
		a.changed.Broadcast()
	}
}

func (a *arrival) abandon() { _ = a.source.Close() }

// await returns how many bytes have arrived, once that is at least wanted.
func (a *arrival) await(wanted int64) (int64, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.bytes < wanted {
		if a.err != nil {
			return 0, fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, a.err.Error()) // It must not pass for the body's end.
		}
		a.changed.Wait()
	}
	return a.bytes, nil
}

// arrivingReader returns what has arrived, and waits only if that is nothing.
type arrivingReader struct {
	content *content
	offset  int64
}

func (r *arrivingReader) Read(p []byte) (int, error) {
	if r.offset == r.content.size {
		return 0, io.EOF
	}
	arrived, err := r.content.arrival.await(r.offset + 1)
	if err != nil {
		return 0, err
	}
	n, err := r.content.file.ReadAt(p[:min(int64(len(p)), arrived-r.offset)], r.offset)
	r.offset += int64(n)
	return n, err
}
