package requestlog

// A node outside a service's `sites` may store nothing of its clients. It records no path and no key to begin with,
// but it may have recorded some before a deploy gave up its site.

import (
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

func (l line) quotesClient() bool {
	return l.Entry != nil && (l.Entry.Route != "" || id.IsInstance(l.Entry.Service))
}

// eraseOutside removes such services' entries, up to the last file that quotes a client.
func (l *Log) eraseOutside() {
	maps.DeleteFunc(l.erased, func(owner Owner, _ bool) bool { return !l.cfg.IsOutside(owner) })
	for _, at := range l.files.allShelves() {
		if at.of != entries || l.erased[at.owner] || !l.cfg.IsOutside(at.owner) {
			continue
		}
		unwanted := 0
		for i, one := range l.files.of(at) {
			if lines, err := l.files.read(at, one); err != nil || slices.ContainsFunc(lines, line.quotesClient) {
				unwanted = i + 1
			}
		}
		for range unwanted {
			l.files.removeOldest(at)
		}
		l.erased[at.owner] = true
	}
}

// unwantedOutside returns how many of the oldest lines must be dropped, and not saved.
func (l *Log) unwantedOutside(owner Owner, lines []line) int {
	if !l.cfg.IsOutside(owner) {
		return 0
	}
	for i, one := range slices.Backward(lines) {
		if one.quotesClient() {
			return i + 1
		}
	}
	return 0
}
