// Package event keeps a node's account of what it did on its own, and why.
//
// Recording never blocks on the disk and never fails: the latest events are
// held in memory, and reach the disk on a best-effort basis, so that they
// outlive a crash of the process. Memory and disk are both bounded. A damaged
// file costs only the events on its damaged lines.
//
// A [Log] has one worker, which writes the file until [Log.Close].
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

	"github.com/driftwell/driftwell/internal/disk"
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
	saver  *notify.Worker
	// appended counts the events that the file has gained since it was last replaced. Only flush uses it.
	appended int

	mu      sync.Mutex
	events  []Event // oldest first
	unsaved int     // how many of the newest are not in the file
}

// Open returns the log that is kept in dir, which must exist. Each event is
// also told to logger.
func Open(dir string, node id.Node, logger *slog.Logger) *Log {
	l := &Log{path: filepath.Join(dir, "events.jsonl"), node: node, logger: logger, appended: maxEvents}
	l.saver = notify.NewWorker(l.flush)
	data, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("earlier events cannot be read", "error", err)
	}
	l.events = decode(data)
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
	l.saver.Raise()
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
	l.saver.Stop()
	l.flush()
}

// flush appends to the file, and replaces it when it has grown to twice the
// bound, or when it may end in a torn line: at first, and after a failure.
func (l *Log) flush() {
	l.mu.Lock()
	all, unsaved := l.events, l.unsaved // elements are never changed in place
	l.unsaved = 0
	l.mu.Unlock()
	if unsaved == 0 {
		return
	}
	var err error
	if l.appended += unsaved; l.appended > maxEvents {
		l.appended, err = 0, l.replace(all)
	} else {
		err = save(l.path, os.O_APPEND, newest(all, unsaved))
	}
	if err != nil {
		l.appended = maxEvents
		l.logger.Warn("events cannot be saved", "error", err)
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
	return disk.WriteFile(path, flag, 0o600, &lines)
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
