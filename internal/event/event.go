// Package event keeps a node's account of what it did on its own, and why.
//
// Recording never blocks on the disk and never fails: the latest events are
// held in memory, and reach the disk on a best-effort basis, so that they
// outlive a crash of the process. Memory and disk are both bounded. A damaged
// file costs only the events on its damaged lines.
//
// A [Log] owns one goroutine, which writes the file until [Log.Close].
package event

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// maxEvents is how many events a node remembers.
	maxEvents       = 4096
	maxMessageBytes = 512
)

// Event is one thing that happened.
type Event struct {
	// Time is by the node's wall clock, and only for people to read.
	Time time.Time `json:"time"`
	Node id.Node   `json:"node"`
	// Service is empty for an event of the node itself.
	Service string `json:"service,omitempty"`
	// Kind is a stable word or two, such as "elected" or "copy-damaged".
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// Log is one node's events. It is safe for concurrent use.
type Log struct {
	path   string
	node   id.Node
	logger *slog.Logger
	wake   chan struct{}
	stop   chan struct{}
	done   chan struct{}

	mu      sync.Mutex
	events  []Event // oldest first
	unsaved int     // how many of the newest are not in the file
}

// Open returns the log that is kept in dir, which must exist. Each event is
// also told to logger.
func Open(dir string, node id.Node, logger *slog.Logger) *Log {
	l := &Log{
		path:   filepath.Join(dir, "events.jsonl"),
		node:   node,
		logger: logger,
		wake:   make(chan struct{}, 1),
		stop:   make(chan struct{}),
		done:   make(chan struct{}),
	}
	data, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("earlier events cannot be read", "error", err)
	}
	l.events = decode(data)
	go l.write()
	return l
}

// Record adds an event about the service of that name, or about the node if
// the name is empty.
func (l *Log) Record(service, kind, message string) {
	if len(message) > maxMessageBytes {
		message = strings.ToValidUTF8(message[:maxMessageBytes], "") + "…"
	}
	l.logger.Info(message, "event", kind, "service", service)
	l.mu.Lock()
	l.events = newest(append(l.events, Event{time.Now().UTC(), l.node, service, kind, message}), maxEvents)
	l.unsaved = min(l.unsaved+1, maxEvents)
	l.mu.Unlock()
	notify.Wake(l.wake)
}

// Recent returns the latest events about a service, at most limit of them and
// oldest first. An empty name selects all events.
func (l *Log) Recent(service string, limit int) []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	var found []Event
	for _, e := range l.events {
		if service == "" || e.Service == service {
			found = append(found, e)
		}
	}
	return newest(found, limit)
}

// Merge interleaves the events of several nodes by time, and keeps the latest.
func Merge(limit int, lists ...[]Event) []Event {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, func(a, b Event) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Node, b.Node))
	})
	return newest(all, limit)
}

// Close saves what is unsaved. Later events are kept in memory only.
func (l *Log) Close() {
	close(l.stop)
	<-l.done
}

// write appends to the file, and replaces it when it has grown to twice the
// bound, or when it may end in a torn line: at first, and after a failure.
func (l *Log) write() {
	defer close(l.done)
	appended := maxEvents
	for stopping := false; !stopping; {
		select {
		case <-l.wake:
		case <-l.stop:
			stopping = true
		}
		l.mu.Lock()
		all, unsaved := l.events, l.unsaved // elements are never changed in place
		l.unsaved = 0
		l.mu.Unlock()
		if unsaved == 0 {
			continue
		}
		var err error
		if appended += unsaved; appended > maxEvents {
			appended, err = 0, l.replace(all)
		} else {
			err = save(l.path, os.O_APPEND, newest(all, unsaved))
		}
		if err != nil {
			appended = maxEvents
			l.logger.Warn("events cannot be saved", "error", err)
		}
	}
}

func (l *Log) replace(events []Event) error {
	next := l.path + ".new"
	if err := save(next, os.O_TRUNC, events); err != nil {
		return errors.Join(err, os.Remove(next))
	}
	return os.Rename(next, l.path)
}

func save(path string, flag int, events []Event) error {
	var lines bytes.Buffer
	for _, e := range events {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = lines.WriteTo(file)
	return errors.Join(err, file.Close())
}

func decode(data []byte) []Event {
	var events []Event
	for line := range bytes.Lines(data) {
		var e Event
		if json.Unmarshal(line, &e) == nil && e.Kind != "" {
			events = append(events, e)
		}
	}
	return newest(events, maxEvents)
}

func newest(events []Event, limit int) []Event {
	return events[max(0, len(events)-max(0, limit)):]
}
