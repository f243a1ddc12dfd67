package apps

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"os"
	"sync"
	"time"
)

const (
	stallCount     = 10_000
	latestShown    = 3
	maxRecordBytes = 1024
	auditedAtStart = 64
)

// A store keeps records by ticket, and each stall's head: its newest ticket.
type store interface {
	// view shows one moment. It is never called during add.
	view(func(snapshot) error) error
	// add saves the next ticket's record and makes it its stall's head, atomically under kill -9.
	add(ticket, stall int64, record []byte) error
}

type snapshot interface {
	lastTicket() (int64, error)
	head(stall int64) (int64, error)
	record(ticket int64) ([]byte, error)
}

type order struct {
	Reference string `json:"reference"`
	Customer  string `json:"customer"`
	Day       string `json:"day"`
	Note      string `json:"note"`
}

type booking struct {
	ID       string `json:"id"`
	Ticket   int64  `json:"ticket"`
	Stall    int64  `json:"stall"`
	Sequence int64  `json:"sequence"`
	Previous int64  `json:"previous"` // the stall's ticket before this one
	order
	CreatedAt string `json:"created_at"`
}

type stall struct {
	ID       int64     `json:"id"`
	Bookings int64     `json:"bookings"`
	Latest   []booking `json:"latest"`
}

type board struct {
	LastTicket int64   `json:"last_ticket"`
	Stalls     []stall `json:"stalls"`
}

// A record is a checksum and then JSON, which a store may pad with zeros.
func encodeRecord(b booking) ([]byte, error) {
	text, err := json.Marshal(b)
	if err == nil && 4+len(text) > maxRecordBytes {
		err = badRequest("the booking is too long")
	}
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(text)), text...), err
}

func decodeRecord(record []byte, ticket int64) (b booking, err error) {
	if len(record) < 4 {
		return b, torn("ticket %d has no record", ticket)
	}
	text := bytes.TrimRight(record[4:], "\x00")
	if crc32.ChecksumIEEE(text) != binary.BigEndian.Uint32(record) || json.Unmarshal(text, &b) != nil || b.Ticket != ticket {
		return b, torn("the record of ticket %d is damaged", ticket)
	}
	return b, nil
}

func readBooking(s snapshot, ticket int64) (booking, error) {
	record, err := s.record(ticket)
	if err != nil {
		return booking{}, err
	}
	return decodeRecord(record, ticket)
}

// A market is the booking logic that all the apps share. It keeps only its subscribers in memory.
type market struct {
	mu       sync.RWMutex
	store    store
	audience audience
}

func openMarket(kind Kind, dir string) (*market, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	s, err := kind.open(dir)
	if err != nil {
		return nil, err
	}
	m := &market{store: s}
	return m, m.audit(auditedAtStart)
}

func (m *market) read(fn func(s snapshot, last int64) error) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.readLocked(fn)
}

func (m *market) readLocked(fn func(s snapshot, last int64) error) error {
	return m.store.view(func(s snapshot) error {
		last, err := s.lastTicket()
		if err != nil {
			return err
		}
		return fn(s, last)
	})
}

func (m *market) book(stallID int64, o order) (booking, error) {
	b := booking{ID: rand.Text(), Stall: stallID, order: o, CreatedAt: time.Now().UTC().Format(time.RFC3339Nano)}
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.readLocked(func(s snapshot, last int64) error {
		st, err := readStall(s, stallID, last, 1)
		b.Ticket, b.Sequence = last+1, st.Bookings+1
		if len(st.Latest) > 0 {
			b.Previous = st.Latest[0].Ticket
		}
		return err
	})
	if err != nil {
		return b, err
	}
	record, err := encodeRecord(b)
	if err != nil {
		return b, err
	}
	if err = m.store.add(b.Ticket, stallID, record); err == nil {
		m.audience.announce(b)
	}
	return b, err
}

// readStall follows a stall's chain of bookings back from its head.
func readStall(s snapshot, id, last int64, depth int) (stall, error) {
	st := stall{ID: id, Latest: []booking{}}
	ticket, err := s.head(id)
	if err != nil {
		return st, err
	}
	if ticket > last {
		return st, torn("stall %d has ticket %d, but the last is %d", id, ticket, last)
	}
	for ticket != 0 && len(st.Latest) < depth {
		b, err := readBooking(s, ticket)
		if err != nil {
			return st, err
		}
		st.Bookings = max(st.Bookings, b.Sequence)
		if b.Stall != id || b.Sequence != st.Bookings-int64(len(st.Latest)) {
			return st, torn("ticket %d does not belong in the chain of stall %d", ticket, id)
		}
		st.Latest, ticket = append(st.Latest, b), b.Previous
	}
	return st, nil
}

func (m *market) board(ids []int64) (result board, err error) {
	err = m.read(func(s snapshot, last int64) error {
		result.LastTicket = last
		for _, id := range ids {
			st, err := readStall(s, id, last, latestShown)
			if err != nil {
				return err
			}
			result.Stalls = append(result.Stalls, st)
		}
		return nil
	})
	return result, err
}

func (m *market) page(after, limit int64) ([]booking, error) {
	found := []booking{}
	err := m.read(func(s snapshot, last int64) error {
		for ticket := min(after, last) + 1; ticket <= last && int64(len(found)) < limit; ticket++ {
			b, err := readBooking(s, ticket)
			if err != nil {
				return err
			}
			found = append(found, b)
		}
		return nil
	})
	return found, err
}

// audit checks that the newest bookings are whole, and that each is either its
// stall's head or what the stall's next booking points back to.
func (m *market) audit(newest int64) error {
	return m.read(func(s snapshot, last int64) error {
		expected := map[int64]int64{}
		for ticket := last; ticket > max(0, last-newest); ticket-- {
			b, err := readBooking(s, ticket)
			if err != nil {
				return err
			}
			want, ok := expected[b.Stall]
			if !ok {
				if want, err = s.head(b.Stall); err != nil {
					return err
				}
			}
			if want != ticket {
				return torn("stall %d leads to ticket %d instead of %d", b.Stall, want, ticket)
			}
			expected[b.Stall] = b.Previous
		}
		return nil
	})
}
