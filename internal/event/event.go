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
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// entry is an event as it is kept.
type entry struct {
	Event
	// Tenant is whose room it takes. It is empty for the operator.
	Tenant id.Tenant `json:"tenant,omitempty"`
}

// holder is whose room an event takes. Instances are apart, so that theirs do not push out those of services and nodes.
type holder struct {
	tenant    id.Tenant
	instances bool
}

func (e entry) holder() holder { return holder{e.Tenant, id.IsInstance(e.Service)} }

// Log is one node's events. It is safe for concurrent use.
type Log struct {
	path   string
	node   id.Node
	logger *slog.Logger
	saver  *notify.Worker
	// appended counts the events that the file has gained since it was last replaced. Only flush uses it.
	appended int

	owner atomic.Pointer[func(service string) id.Tenant]

	mu      sync.Mutex
	events  []entry // oldest first
	counts  map[holder]int
	unsaved int // how many of the newest are not in the file
}

// Open returns the log that is kept in dir, which must exist. Each event is
// also told to logger.
func Open(dir string, node id.Node, logger *slog.Logger) *Log {
	l := &Log{path: filepath.Join(dir, "events.jsonl"), node: node, logger: logger, appended: maxEvents}
	l.counts = map[holder]int{}
	l.saver = notify.NewWorker(l.flush)
	data, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("earlier events cannot be read", "error", err)
	}
	for line := range bytes.Lines(data) {
		if e := (entry{}); json.Unmarshal(line, &e) == nil && e.Kind != "" {
			l.add(e)
		}
	}
	l.unsaved = 0
	return l
}

// ShareBy says whose each service is. Until then all events are the operator's.
func (l *Log) ShareBy(owner func(service string) id.Tenant) { l.owner.Store(&owner) }

// Record adds an event about the service of that name, or about the node if
// the name is empty.
func (l *Log) Record(service, kind, message string) {
	if len(message) > maxMessageBytes {
		message = strings.ToValidUTF8(message[:maxMessageBytes], "") + "…"
	}
	l.logger.Info(message, "event", kind, "service", service)
	var tenant id.Tenant
	if owner := l.owner.Load(); owner != nil && service != "" {
		tenant = (*owner)(service)
	}
	l.mu.Lock()
	l.add(entry{Event{time.Now().UTC(), l.node, service, kind, message}, tenant})
	l.mu.Unlock()
	l.saver.Raise()
}

// add makes room by forgetting the oldest event of whoever has the most.
func (l *Log) add(e entry) {
	l.events = append(l.events, e)
	l.counts[e.holder()]++
	l.unsaved++
	if len(l.events) <= maxEvents {
		return
	}
	most := slices.Max(slices.Collect(maps.Values(l.counts)))
	i := slices.IndexFunc(l.events, func(e entry) bool { return l.counts[e.holder()] == most })
	l.counts[l.events[i].holder()]--
	if most == 1 {
		delete(l.counts, l.events[i].holder())
	}
	if i >= len(l.events)-l.unsaved {
		l.unsaved--
	}
	copy(l.events[1:], l.events[:i])
	l.events = l.events[1:]
}

// Recent returns the latest events about a service and its instances, at most limit of them and
// oldest first. An empty name selects all events.
func (l *Log) Recent(service string, limit int) []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	var found []Event
	for _, e := range l.events {
		if service == "" || e.Service == service || id.ParentOf(e.Service) == service {
			found = append(found, e.Event)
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
	unsaved, events := l.unsaved, l.events
	l.appended += unsaved
	if l.appended <= maxEvents {
		events = newest(events, unsaved)
	}
	events, l.unsaved = slices.Clone(events), 0
	l.mu.Unlock()
	if unsaved == 0 {
		return
	}
	var err error
	if l.appended > maxEvents {
		l.appended, err = 0, l.replace(events)
	} else {
		err = save(l.path, os.O_APPEND, events)
	}
	if err != nil {
		l.appended = maxEvents
		l.logger.Warn("events cannot be saved", "error", err)
	}
}

func (l *Log) replace(events []entry) error {
	next := l.path + ".new"
	if err := save(next, os.O_TRUNC, events); err != nil {
		return errors.Join(err, os.Remove(next))
	}
	return os.Rename(next, l.path)
}

func save(path string, flag int, events []entry) error {
	var lines bytes.Buffer
	for _, e := range events {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	return disk.WriteFile(path, flag, 0o600, &lines)
}

func newest[T any](events []T, limit int) []T {
	return events[max(0, len(events)-max(0, limit)):]
}
