package tamper

import (
	"path"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/state/capture"
)

// maxRecurring bounds the memory of files that readers have changed. Past it, all files count as such.
const maxRecurring = 4096

// Findings is what the readers of one release have shown about its app.
// The zero value knows nothing. It is safe for concurrent use.
type Findings struct {
	// disposable has the paths that experiments have found disposable.
	disposable sync.Map
	// observed is set once a reader has changed files while starting, and then none for the whole observation.
	observed atomic.Bool

	mu sync.Mutex
	// recurring has the places that a reader has changed other than by recovering.
	recurring map[place]bool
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

func (f *Findings) isDisposable(path string) bool {
	_, found := f.disposable.Load(path)
	return found
}

// noteRecurring remembers changes by system calls as ones that a later start-up must not make.
func (f *Findings) noteRecurring(changes []capture.Tampering) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range changes {
		if f.recurring == nil {
			f.recurring = map[place]bool{}
		}
		if c.Verb != "" && len(f.recurring) < maxRecurring {
			f.recurring[placeOf(c)], f.recurring[place{c.Path, false}] = true, true
		}
	}
}

func (f *Findings) isRecurring(c capture.Tampering) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.recurring) >= maxRecurring || f.recurring[placeOf(c)] || f.recurring[place{c.Path, false}]
}
