package tamper

import (
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/state/capture"
)

// maxPlaces bounds each memory of places. Past it, all count as recurring, and no more as observed.
const maxPlaces = 4096

// The live readers of a release may cause experimentBurst experiments in a row, and then one for each experimentGap.
const experimentBurst, experimentGap = 8, 10 * time.Second

// Findings is what the readers of one release have shown about its app. It is safe for concurrent use.
type Findings struct {
	experiments *rate.Limiter
	// toCompare is how many more answers must agree with a twin's.
	toCompare atomic.Int64

	mu sync.Mutex
	// disposable has the paths that experiments have found disposable, each with
	// the stores that live readers had made into it before such an experiment began.
	disposable map[string]capture.Stores
	// observed has the places that a reader changed while starting, and then left alone for the whole observation.
	observed map[place]bool
	// recurring has the places that a reader has changed other than by recovering.
	recurring map[place]bool
}

// NewFindings returns Findings that know nothing.
func NewFindings() *Findings {
	return &Findings{
		experiments: rate.NewLimiter(rate.Every(experimentGap), experimentBurst),
		disposable:  map[string]capture.Stores{}, observed: map[place]bool{}, recurring: map[place]bool{},
	}
}

// A place is a file, or the directory in which one was made, since the next may have another name.
type place struct {
	path string
	made bool
}

func placeOf(c capture.Tampering) place {
	if c.Created {
		return place{path.Dir(c.Path), true}
	}
	return place{c.Path, false}
}

// observedPlaceOf takes a removal for a change of its directory too. Stores that number
// their files remove another at each recovery, and would be observed again and again.
func observedPlaceOf(c capture.Tampering) place {
	c.Created = c.Created || c.Removed
	return placeOf(c)
}

// noteExperiment takes in the paths that an experiment found disposable, and the changes that were waiting for it.
func (f *Findings) noteExperiment(disposable map[string]bool, waiting []capture.Tampering) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for file := range disposable {
		f.disposable[file] = f.disposable[file].With(capture.Stores{})
	}
	for _, c := range waiting {
		if disposable[c.Path] {
			f.disposable[c.Path] = f.disposable[c.Path].With(c.Stores)
		}
	}
}

// forgetDisposable withdraws what earlier experiments said of a file.
func (f *Findings) forgetDisposable(file string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.disposable, file)
}

// isDisposable also returns the stores that had been made when it was found so.
func (f *Findings) isDisposable(file string) (tried capture.Stores, disposable bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	tried, disposable = f.disposable[file]
	return tried, disposable
}

func (f *Findings) noteObserved(recovery []capture.Tampering) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range recovery {
		if len(f.observed) < maxPlaces {
			f.observed[observedPlaceOf(c)] = true
		}
	}
}

func (f *Findings) areObserved(recovery []capture.Tampering) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !slices.ContainsFunc(recovery, func(c capture.Tampering) bool { return !f.observed[observedPlaceOf(c)] })
}

// noteRecurring remembers changes by system calls as ones that a later start-up must not make.
func (f *Findings) noteRecurring(changes []capture.Tampering) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range changes {
		if c.Verb != "" && len(f.recurring) < maxPlaces {
			f.recurring[placeOf(c)], f.recurring[place{c.Path, false}] = true, true
		}
	}
}

func (f *Findings) isRecurring(c capture.Tampering) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.recurring) >= maxPlaces || f.recurring[placeOf(c)] || f.recurring[place{c.Path, false}]
}
