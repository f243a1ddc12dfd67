// Package deployjobs records which of a service's jobs with `at_deploy` have succeeded.
//
// The record is a file in the volume, so it commits, rolls back and is restored with what the jobs wrote. It knows a
// job by its image and command. So no failover, wake, restart or rollback repeats one, and nor does a new name.
//
// The package starts no goroutines.
package deployjobs

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxKeys bounds the record. A rollback reaches back far fewer releases.
const maxKeys = 1024

// Record is a volume's record, as one release sees it. It is safe for concurrent use, but a view must have only one.
type Record struct {
	mu    sync.Mutex
	view  *volume.View
	spec  spec.Spec
	image *image.Image
}

// In returns the record in a view, for a release with that spec and image.
func In(view *volume.View, s spec.Spec, img *image.Image) *Record {
	return &Record{view: view, spec: s, image: img}
}

// keys returns the key of each of the release's jobs, by its name.
func (r *Record) keys() (map[string]string, error) {
	keys := map[string]string{}
	for _, name := range r.spec.DeployJobs() {
		img, _, err := r.image.For(r.spec, name)
		if err != nil {
			return nil, err
		}
		sum := sha256.Sum256(fmt.Appendf(nil, "%s %q", img.Digest, r.spec.Container(name).Command))
		keys[name] = fmt.Sprintf("%x", sum[:12])
	}
	return keys, nil
}

// stored is the file. Done has keys, oldest first. Awaited has the names of jobs that have yet to succeed, though
// another with their key has. Such twins differ in their variables, as when each prepares one database.
type stored struct {
	Done    []string `json:"done"`
	Awaited []string `json:"awaited,omitempty"`
}

func (s stored) isDue(name, key string) bool {
	return !slices.Contains(s.Done, key) || slices.Contains(s.Awaited, name)
}

func (r *Record) load() (file stored, keys map[string]string, err error) {
	if keys, err = r.keys(); err != nil {
		return file, nil, err
	}
	file, err = read(r.view)
	return file, keys, err
}

func read(view *volume.View) (file stored, _ error) {
	if err := systemfile.DeployJobs.Load(view, &file); err != nil && !errors.Is(err, syscall.ENOENT) {
		return file, fmt.Errorf("read which jobs have run: %w", err)
	}
	return file, nil
}

// Check returns an error if a view has a record that cannot be read. A restore calls it before any member has the view.
func Check(view *volume.View) error {
	_, err := read(view)
	return err
}

// Due names the release's jobs that have yet to succeed.
func (r *Record) Due() ([]string, error) {
	names := r.spec.DeployJobs()
	if len(names) == 0 {
		return nil, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	file, keys, err := r.load()
	return slices.DeleteFunc(names, func(name string) bool { return !file.isDue(name, keys[name]) }), err
}

// Finish records that the named jobs have succeeded. The view must hold all that they wrote.
func (r *Record) Finish(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	file, keys, err := r.load()
	if err != nil {
		return err
	}
	next := stored{Done: slices.Clone(file.Done)}
	for _, name := range names {
		if keys[name] == "" {
			return fmt.Errorf("the spec has no sidecar %q with at_deploy", name)
		}
	}
	for _, name := range r.spec.DeployJobs() {
		key := keys[name]
		if !file.isDue(name, key) || slices.Contains(names, name) { // The newest are the last to be forgotten.
			next.Done = append(slices.DeleteFunc(next.Done, func(old string) bool { return old == key }), key)
		}
	}
	for _, name := range r.spec.DeployJobs() {
		isStillDue := file.isDue(name, keys[name]) && !slices.Contains(names, name)
		if isStillDue && slices.Contains(next.Done, keys[name]) {
			next.Awaited = append(next.Awaited, name)
		}
	}
	next.Done = next.Done[max(0, len(next.Done)-maxKeys):]
	if err := systemfile.DeployJobs.Store(r.view, next); err != nil {
		return fmt.Errorf("record that a job has run: %w", err)
	}
	return nil
}
