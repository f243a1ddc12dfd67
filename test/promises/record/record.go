// Package record holds all that happened in a run. The rules judge a run by its record alone.
package record

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// Kind says what an attempt was.
type Kind string

// The kinds of attempt.
const (
	Write   Kind = "write"   // a POST, on an ordinary or a queued route
	Read    Kind = "read"    // a GET at some level
	Other   Kind = "other"   // a request that neither shows the log nor adds to it
	Lookup  Kind = "lookup"  // a GET of a queued write's Location
	Theft   Kind = "theft"   // another caller's use of a key or a Location
	Open    Kind = "open"    // the head of a stream
	Message Kind = "message" // a write on a WebSocket, and its reply
	Line    Kind = "line"    // a write on a TCP port, and its reply
	Call    Kind = "call"    // a write in a gRPC call, and its reply
	Event   Kind = "event"   // one server-sent event of a subscription
	Command Kind = "command" // a write through `driftwell exec`
	Export  Kind = "export"  // what `driftwell export` wrote
	Backup  Kind = "backup"  // what a backup held, once restored
)

// The levels at which clients read. Each has a route of its own.
const (
	Linearizable = "linearizable"
	Session      = "session"
	Bounded      = "bounded-staleness"
	Eventual     = "eventual"
)

// ClientLeft is the failure of a message whose client closed the stream itself.
const ClientLeft = "the client left"

// NoStatus is the CallStatus of a gRPC call whose response ended properly, but had none.
const NoStatus = "none"

// Attempt is one sending of a request, with whatever came back. Times count from the start of the run.
type Attempt struct {
	ID         string
	Kind       Kind
	Client     string // all its attempts are of one session
	Node       string // whose gateway was asked
	Start, End time.Duration

	Write  string      `json:",omitempty"`
	Shape  chain.Shape `json:",omitempty"`
	Level  string      `json:",omitempty"`
	Stream string      `json:",omitempty"` // the ID of the attempt that opened it

	// OnPort is set if it was sent on a TCP port. Node is then the address.
	OnPort bool `json:",omitempty"`
	// Cookies are the app's cookies that were sent with a write.
	Cookies string `json:",omitempty"`

	// Failure says why there is no answer, or only a part of one.
	Failure string `json:",omitempty"`
	// Overdue is set if the client waited for longer than Driftwell may take.
	Overdue bool `json:",omitempty"`
	// CloseCode is that of the frame which came in place of a message's reply.
	CloseCode int `json:",omitempty"`
	// CallStatus is that with which a gRPC call ended, in place of the reply or after it.
	CallStatus string `json:",omitempty"`

	// Head has the fields of the app's answer to a write, without those that Driftwell adds.
	Head string `json:",omitempty"`

	Status     int         `json:",omitempty"`
	Code       string      `json:",omitempty"` // Driftwell-Error
	Token      string      `json:",omitempty"`
	RetryAfter string      `json:",omitempty"`
	Key        string      `json:",omitempty"`
	Location   string      `json:",omitempty"`
	Replayed   bool        `json:",omitempty"`
	Queued     bool        `json:",omitempty"`
	ServedBy   string      `json:",omitempty"`
	Primary    string      `json:",omitempty"`
	RanAs      string      `json:",omitempty"`
	Answers    string      `json:",omitempty"`
	Body       string      `json:",omitempty"`
	View       *chain.View `json:",omitempty"`
}

// FromApp reports whether the attempt got the whole of an answer of the app's.
func (a *Attempt) FromApp() bool {
	return a.Status != 0 && a.Code == "" && !a.Queued && a.Failure == ""
}

// Saved reports whether the attempt learned that its write is saved, and where.
func (a *Attempt) Saved() bool { return a.View != nil && a.Write != "" && a.Kind != Theft }

func (a *Attempt) String() string {
	s := fmt.Sprintf("%s %s at %s, %.3f-%.3fs", a.Kind, a.ID, a.Node, a.Start.Seconds(), a.End.Seconds())
	for _, part := range []string{a.Write, string(a.Shape), a.Level, a.Code, a.CallStatus, a.Failure} {
		if part != "" {
			s += ", " + part
		}
	}
	if a.Status != 0 {
		s += fmt.Sprintf(", status %d", a.Status)
	}
	if a.ServedBy != "" {
		s += ", served by " + a.ServedBy
	}
	if a.View != nil {
		s += fmt.Sprintf(", shows %d/%s", a.View.Length, a.View.Hash)
	}
	return s
}

// Fault is something that was done to the cluster, from when it began until it was healed.
type Fault struct {
	What       string
	Nodes      []string
	Start, End time.Duration
}

// Operation is a `driftwell` command that changes the service.
type Operation struct {
	Args       []string
	Release    int `json:",omitempty"` // of a deploy
	Start, End time.Duration
	Exit       int
	Said       string `json:",omitempty"`
}

// Claim is something that a scenario saw hold or fail, such as a recovery in bounded time.
type Claim struct {
	Promise  int
	What     string
	Held     bool
	Detail   string `json:",omitempty"`
	At, Took time.Duration
}

// Record is a whole run.
type Record struct {
	Began              time.Time
	Staleness, KeyLife time.Duration // as in the spec
	// CookiesIgnored is set if the spec says that the clients' cookies do not tell callers apart.
	CookiesIgnored bool
	// OfInstance is set in the record of one key of a service with instances.
	OfInstance bool

	Attempts   []*Attempt
	Faults     []*Fault
	Operations []Operation
	Claims     []Claim

	// Log is the service's history at the end, and HasLog says whether that could be read.
	Log    []chain.Entry
	HasLog bool
	// Listed gives the state of each write that `driftwell queue` listed as ended.
	Listed map[string]string
	// Heard is the final log of the [chain.Hearer].
	Heard []chain.Entry `json:",omitempty"`
	// JobsSaved is the final [chain.JobsFile]. JobsPrinted has each mark that `driftwell logs` ever showed, saved or not.
	JobsSaved, JobsPrinted []chain.JobMark `json:",omitempty"`
	// JobsSucceeded has the times of the runs of which `driftwell jobs` said so.
	JobsSucceeded []time.Time `json:",omitempty"`
	// Instances has a record for each key of a second service, or for that service. The rules judge each by itself.
	Instances map[string]*Record `json:",omitempty"`
}

// Struck reports whether any fault was on the attempt's gateway while it lasted.
func (r *Record) Struck(a *Attempt) bool {
	return slices.ContainsFunc(r.Faults, func(f *Fault) bool {
		return slices.Contains(f.Nodes, a.Node) && f.Start <= a.End && (f.End == 0 || f.End+time.Second >= a.Start)
	})
}

// Recorder builds a record. It is safe for concurrent use.
type Recorder struct {
	began  time.Time
	mu     sync.Mutex
	record Record
}

// NewRecorder starts the run's clock.
func NewRecorder() *Recorder {
	now := time.Now()
	return &Recorder{began: now, record: Record{Began: now, Instances: map[string]*Record{}}}
}

// Beside returns another recorder on the same clock.
func (r *Recorder) Beside() *Recorder { return &Recorder{began: r.began} }

// Instance returns the recorder of a new key, on the same clock.
func (r *Recorder) Instance(key string) *Recorder {
	instance := r.Beside()
	r.With(func(whole *Record) {
		instance.record = Record{Staleness: whole.Staleness, KeyLife: whole.KeyLife, OfInstance: true}
		whole.Instances[key] = &instance.record
	})
	return instance
}

// Now reads the run's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// With calls f with the record, which nothing else uses meanwhile.
func (r *Recorder) With(f func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.record)
}

// Add ends an attempt, which must not change afterwards.
func (r *Recorder) Add(a *Attempt) *Attempt {
	a.End = r.Now()
	r.With(func(record *Record) { record.Attempts = append(record.Attempts, a) })
	return a
}
