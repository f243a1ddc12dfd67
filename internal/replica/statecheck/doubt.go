package statecheck

import (
	"fmt"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/container"
)

// Doubt names files outside `state` that have changed since the app started, and may or may not be data. A name
// like tmp or log excuses none, since apps keep data under such names too. The zero Doubt is none.
type Doubt struct{ Files []string }

// Found reports whether there are any such files.
func (d Doubt) Found() bool { return len(d.Files) > 0 }

// String says what was seen, or nothing for the zero Doubt.
func (d Doubt) String() string {
	if !d.Found() {
		return ""
	}
	return fmt.Sprintf("the app has changed %s, outside `state`", strings.Join(d.Files, ", "))
}

// AtRisk also says what follows from that.
func (d Doubt) AtRisk() string {
	return d.String() + ". Those files are not replicated: a restart, a failover, a move or a deploy erases them"
}

// Warning also says what Driftwell does about it, and what to do.
func (d Doubt) Warning() string {
	return d.AtRisk() + ". " +
		"Sleep and automatic moves are held off. Add their directory to `state`; or, if they may be lost, have the app keep them in a `scratch` directory inside it"
}

// Erased is Warning for a container that has been stopped.
func (d Doubt) Erased() string {
	return d.String() + ". Those files were not replicated, and have been erased with its container. " +
		"If they were data, add their directory to `state`"
}

type lister func(skip func(path string) bool) (map[string]container.Stamp, error)

// doubting is what a Watcher keeps about the present container for the sake of [Watcher.Doubt].
type doubting struct {
	written lister
	atStart map[string]container.Stamp
	// writesAtStart counts the write requests before that listing.
	writesAtStart  uint64
	socketsAtStart uint64
	// The last listing ended at listedAt, took listingTime, and covers writesListed requests.
	listedAt     time.Time
	listingTime  time.Duration
	writesListed uint64
	last         Doubt
	reported     bool
}

// restPerListing keeps early listings to a hundredth of a core.
const restPerListing = 100

func (w *Watcher) beginDoubting(written lister) {
	writes, sockets := w.cfg.Writes(), w.cfg.Sockets()
	atStart, _ := written(compiled.MatchString) // it fails only once the container is gone
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(atStart, container.Unlisted) // so those files always seem to have changed
	w.doubting = doubting{written: written, atStart: atStart, writesAtStart: writes, socketsAtStart: sockets}
}

// Doubt returns what was known at most maxAge ago. There is none beside a [Finding], or before the first write or WebSocket.
func (w *Watcher) Doubt(maxAge time.Duration) Doubt {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	d, writes := &w.doubting, w.cfg.Writes()
	hadSocket := w.cfg.Sockets() != d.socketsAtStart
	if w.finding.Found() || d.written == nil || writes == d.writesAtStart && !hadSocket {
		return Doubt{}
	}
	// A write can change a file long after its answer, so a listing ages even if no other write has come.
	if time.Since(d.listedAt) < maxAge {
		return d.last
	}
	var listed bool
	began := time.Now()
	d.last, listed = d.list()
	d.listedAt, d.listingTime, d.writesListed = time.Now(), time.Since(began), writes
	if listed && !d.last.Found() && d.reported { // The app has removed them itself.
		w.firstDoubt = Doubt{}
	} else if !w.firstDoubt.Found() {
		w.firstDoubt = d.last
	}
	if d.last.Found() && !d.reported {
		d.reported = true
		w.cfg.Report(EventDoubt, d.last.Warning())
	}
	return d.last
}

// Seen returns the text for an [Alarm]. Of doubts it keeps to the first, so that temporary files cause no more commits.
// It lists before maxAge has passed, as far as that is cheap, if the alarm may need raising or withdrawing.
func (w *Watcher) Seen(maxAge time.Duration) string {
	if finding := w.Check(); finding.Found() {
		return finding.String()
	}
	w.Doubt(w.ageForAlarm(maxAge))
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.firstDoubt.String()
}

func (w *Watcher) ageForAlarm(maxAge time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := &w.doubting
	if w.firstDoubt.Found() || w.cfg.Writes() != d.writesListed || w.cfg.Sockets() != d.socketsAtStart {
		return min(maxAge, restPerListing*d.listingTime)
	}
	return maxAge
}

// Changed lists afresh what stopping the container would erase, whether a request, a job or a command has written it.
func (w *Watcher) Changed() Doubt {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.doubting.written == nil {
		return Doubt{}
	}
	found, _ := w.doubting.list()
	return found
}

// list fails only once the container is gone.
func (d *doubting) list() (found Doubt, listed bool) {
	// A listing is bounded, so the first leaves out the caches that could crowd out the rest.
	for _, skip := range []func(string) bool{Disposable, compiled.MatchString} {
		now, err := d.written(skip)
		if err != nil {
			return Doubt{}, false
		}
		isMereLock := func(path string) bool {
			stamp, before := now[path], d.atStart[path]
			before.ModifiedNanos = stamp.ModifiedNanos
			return namedLikeLock.MatchString(path) && (stamp.Size == 0 || stamp.NamesProcess || stamp == before)
		}
		if found = (Doubt{changed(d.atStart, now, isMereLock)}); found.Found() {
			break
		}
	}
	return found, true
}
