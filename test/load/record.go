package load

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A Record is all that the clients of one run sent and got back. Its times count
// from the start of the run, on one monotonic clock.
type Record struct {
	Header   Header
	Attempts []Attempt
	Notes    []Note
	Streams  []Stream
	// Queue is what was listed at the end.
	Queue Queue
	// Final is the closing read of every booking since the run's first, in ticket order.
	Final []Booking
	// Complete says that the closing reads all succeeded and that nothing is missing from the file.
	Complete bool
}

// A Header says how a run was set up.
type Header struct {
	Started   time.Time
	Seed      uint64
	Gateways  []Gateway
	Level     string
	Staleness time.Duration
	Bare      bool
}

// A Note marks a moment, such as a fault, for whoever reads the report.
type Note struct {
	At   time.Duration
	Text string
}

// A Kind is what a request asks for.
type Kind uint8

// The kinds of request.
const (
	Read    Kind = iota // one stall, or several in one transaction
	Write               // a booking
	Invalid             // a write that the app turns down with a 400
	Reuse               // another request's key, with another body or caller
	Forged              // a read with a damaged token
	Queued              // a booking at a route that may answer 202
	Inquiry             // a read of its Location, which shares its number
	Prying              // the same by another caller
)

func (k Kind) String() string {
	return [...]string{"read", "write", "invalid write", "reused key", "forged read", "queued write", "inquiry", "stranger's inquiry", "unknown"}[min(k, Prying+1)]
}

// A Fate is how an attempt ended, as far as its client can know.
type Fate uint8

// The fates of an attempt.
const (
	Answered Fate = iota
	NotSent       // no connection was made
	Lost          // it may have arrived, but no whole answer came back
)

// Traits are yes-or-no facts about an attempt and its answer.
type Traits uint16

// The traits of an attempt, and then those of its answer.
const (
	Keyed     Traits = 1 << iota // it carried an Idempotency-Key
	Timed                        // an ordinary client's, so it counts towards waits
	InSession                    // it carried its client's token, and the client took the answer's
	Overdue                      // a closing read that still lacked the closing write, or a closing inquiry its answer, when patience ran out

	Replayed      // Idempotent-Replayed: true
	HasToken      // Driftwell-Session
	HasTiming     // Server-Timing
	HasRetryAfter // Retry-After
	IsProblem     // the body is RFC 9457 problem JSON
	NamesKey      // the answer names the request's key, or gives it one
	Fits          // the body is the app's answer to this very request

	Abandoned  // an impatient client stopped waiting for it
	OverSocket // a write that was a WebSocket's message, as was its answer
	Receipt    // a 202 with a Location

	FromBrowser // its client was one of [Config.RealBrowsers]
)

// Has reports whether t includes all of want.
func (t Traits) Has(want Traits) bool { return t&want == want }

// An Attempt is one HTTP exchange. Attempts at the same request share its number.
type Attempt struct {
	Request uint32 // counts from 1
	Client  uint32
	Gateway uint16 // index into Header.Gateways
	Home    uint16 // a gateway at the site where the request arose
	Kind    Kind
	Fate    Fate
	Traits  Traits
	Status  uint16

	Due, Sent, Done time.Duration
	Timing          Timing

	Code              string // Driftwell-Error
	ServedBy, Primary string
	Digest            uint64 // of the status, the app's headers and the body
	Detail            string // the start of an unexpected body, or why there was no answer

	// Ticket is a write's own ticket, or the last ticket at the moment that a read shows.
	Ticket int64
	Print  uint32 // of the booking that a write made
	Stalls []Stall

	Heard int64  // the highest ticket that the client's streams had shown before a read
	Rival uint32 // another queued write with the same key
}

// Timing is where an answer's Server-Timing says that the time went.
type Timing struct{ ForwardingMillis, QueueMillis, AppMillis, CommitMillis float32 }

func parseTiming(header string) Timing {
	millis := func(label string) float32 {
		_, rest, _ := strings.Cut(header, label)
		number, _, _ := strings.Cut(rest, ",")
		parsed, _ := strconv.ParseFloat(number, 32) // zero if it is absent
		return float32(parsed)
	}
	return Timing{millis("forwarding;dur="), millis("queue;dur="), millis("app;dur="), millis("commit;dur=")}
}

// FromApp reports whether the attempt got the app's answer rather than Driftwell's, or none.
func (a *Attempt) FromApp() bool { return a.Fate == Answered && a.Code == "" }

// Succeeded reports whether the attempt made a booking or showed stalls.
func (a *Attempt) Succeeded() bool { return a.FromApp() && a.Traits.Has(Fits) && a.Status < 300 }

// A Stall is what a read showed of one stall.
type Stall struct {
	ID, Count int64
	Latest    []uint32 // prints, newest first
}

// A Booking is one entry of the closing read.
type Booking struct {
	Ticket, Stall, Sequence int64
	Request                 uint32 // whose reference it carries; 0 if it is not from this run
	Print                   uint32 // a hash of all of its fields
}

// A record's file is a zstd stream of gob-encoded Records, which add up to the whole.
const (
	attemptsPerPart = 2048
	partsQueued     = 64
)

// A recorder writes from a goroutine of its own, so that clients do not wait for the disk.
type recorder struct {
	parts   chan Record
	written chan error

	mu   sync.Mutex
	part Record
}

func newRecorder(path string, header Header) (*recorder, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	z, err := zstd.NewWriter(f, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	r := &recorder{parts: make(chan Record, partsQueued), written: make(chan error, 1), part: Record{Header: header}}
	go func() {
		var err error
		encoder := gob.NewEncoder(z)
		for part := range r.parts {
			if err == nil {
				err = encoder.Encode(part)
			}
		}
		r.written <- errors.Join(err, z.Close(), f.Close())
	}()
	return r, nil
}

func (r *recorder) add(a Attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Attempts = append(r.part.Attempts, a)
	if len(r.part.Attempts) == attemptsPerPart {
		r.parts <- r.part
		r.part = Record{Attempts: make([]Attempt, 0, attemptsPerPart)}
	}
}

func (r *recorder) addStream(s Stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Streams = append(r.part.Streams, s)
}

func (r *recorder) setQueue(queue Queue) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Queue = queue
}

func (r *recorder) note(n Note) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Notes = append(r.part.Notes, n)
}

func (r *recorder) close(final []Booking, complete bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Final, r.part.Complete = final, complete
	r.parts <- r.part
	r.part = Record{}
	close(r.parts)
	return <-r.written
}

// ReadFile reads a saved record.
func ReadFile(path string) (_ *Record, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	record, err := readRecord(f)
	if err != nil {
		return nil, fmt.Errorf("read record %s: %w", path, err)
	}
	return record, nil
}

func readRecord(r io.Reader) (*Record, error) {
	z, err := zstd.NewReader(r, zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return nil, err
	}
	defer z.Close()
	var parts []Record
	for decoder := gob.NewDecoder(z); ; {
		var part Record
		if err := decoder.Decode(&part); errors.Is(err, io.EOF) && len(parts) > 0 {
			return join(parts)
		} else if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
}

func join(parts []Record) (*Record, error) {
	last := parts[len(parts)-1]
	whole := &Record{Header: parts[0].Header, Final: last.Final, Complete: last.Complete}
	whole.Attempts = make([]Attempt, 0, len(parts)*attemptsPerPart)
	for i, part := range parts {
		whole.Attempts = append(whole.Attempts, part.Attempts...)
		whole.Notes = append(whole.Notes, part.Notes...)
		whole.Streams = append(whole.Streams, part.Streams...)
		whole.Queue.Waiting += part.Queue.Waiting
		whole.Queue.Ended = append(whole.Queue.Ended, part.Queue.Ended...)
		parts[i] = Record{}
	}
	for _, a := range whole.Attempts {
		if int(max(a.Gateway, a.Home)) >= len(whole.Header.Gateways) || a.Request == 0 || int(a.Request) > len(whole.Attempts) {
			return nil, fmt.Errorf("an attempt at request %d does not belong in this record", a.Request)
		}
	}
	for _, s := range whole.Streams {
		if int(s.Gateway) >= len(whole.Header.Gateways) {
			return nil, fmt.Errorf("a stream of client %d does not belong in this record", s.Client)
		}
	}
	return whole, nil
}
