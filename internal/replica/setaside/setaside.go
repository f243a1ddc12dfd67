// Package setaside keeps the copies and logs that a node may neither serve nor erase: those that a recovery did not go on
// from, and those of a service that has lost its name in any way but by an operator's deletion,
// or that may have gone on after one.
// They can hold acknowledged writes, and only an operator may accept their loss (I8).
//
// A node tells its peers for which names it has any, so that the status finds it from
// anywhere. Each telling has a goroutine, which [Register.Stop] waits for.
package setaside

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/tail"
)

const (
	method  = "replica.set-aside"
	timeout = 10 * time.Second
	// lateMark is an empty directory in a copy, or beside a log, that may have changed since its service was deleted.
	lateMark = "changed-after-deletion"
)

// Config is what a Register works with.
type Config struct {
	Disk disk.FS
	// Dir has a directory for each service, with one in it for each copy. That holds a volume, its log, or both.
	Dir    string
	Peers  *peer.Mesh
	Record func(service, kind, message string)
}

// Register is one node's account. It is safe for concurrent use.
type Register struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	telling sync.WaitGroup

	mu sync.Mutex
	// elsewhere has the nodes that have said that they keep a copy, by the service's name.
	elsewhere map[string][]id.Node
}

// New returns a Register that listens to its peers.
func New(cfg Config) *Register {
	r := &Register{cfg: cfg, elsewhere: map[string][]id.Node{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	peer.HandleJSON(cfg.Peers, method, r.hear)
	return r
}

// Stop returns once no peer is being told anything.
func (r *Register) Stop() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.telling.Wait()
}

// Dir returns [Config.Dir].
func (r *Register) Dir() string { return r.cfg.Dir }

func (r *Register) dirOf(service id.Service) string {
	return filepath.Join(r.cfg.Dir, service.String())
}

// List returns the services of which a copy is kept.
func (r *Register) List() (services []id.Service) {
	names, _ := r.cfg.Disk.List(r.cfg.Dir) // on most nodes it does not exist
	for _, name := range names {
		if service, err := id.ParseService(name); err == nil {
			services = append(services, service)
		}
	}
	return services
}

// Dirs returns the directories that are kept of a service.
func (r *Register) Dirs(service id.Service) (dirs []string) {
	names, _ := r.cfg.Disk.List(r.dirOf(service)) // an operator may just have removed it
	for _, name := range names {
		dirs = append(dirs, filepath.Join(r.dirOf(service), name))
	}
	return dirs
}

// MarkLate records, durably, that a volume or a log may have changed since its service was deleted.
func (r *Register) MarkLate(volumeDir string) error {
	if err := r.cfg.Disk.MkdirAll(filepath.Join(volumeDir, lateMark)); err != nil {
		return err
	}
	return r.cfg.Disk.SyncDir(volumeDir)
}

func (r *Register) isLate(dir string) bool {
	return disk.HasDir(r.cfg.Disk, filepath.Join(dir, lateMark))
}

// HasLate reports whether anything that is kept of a service has that mark.
func (r *Register) HasLate(service id.Service) bool {
	return slices.ContainsFunc(r.Dirs(service), r.isLate)
}

// MarkAllLate gives that mark to all that is kept of a service.
func (r *Register) MarkAllLate(service id.Service) (err error) {
	for _, dir := range slices.DeleteFunc(r.Dirs(service), r.isLate) {
		err = errors.Join(err, r.MarkLate(dir))
	}
	return err
}

// Erase removes, durably, those of a service's directories that are among dirs.
func (r *Register) Erase(service id.Service, dirs ...string) (err error) {
	for _, dir := range r.Dirs(service) {
		if slices.Contains(dirs, dir) {
			err = errors.Join(err, r.cfg.Disk.RemoveAll(dir), r.cfg.Disk.SyncDir(r.dirOf(service)))
		}
	}
	// This fails, as it must, if a member has set another copy aside meanwhile.
	if r.cfg.Disk.Remove(r.dirOf(service)) == nil {
		err = errors.Join(err, r.cfg.Disk.SyncDir(r.cfg.Dir))
	}
	return err
}

// Keep moves a volume that is closed out of the way, durably, and records an event.
func (r *Register) Keep(service id.Service, volumeDir, why string) error {
	fs, dir := r.cfg.Disk, r.dirOf(service)
	if err := errors.Join(fs.MkdirAll(dir), fs.SyncDir(r.cfg.Dir), fs.SyncDir(filepath.Dir(r.cfg.Dir))); err != nil {
		return err
	}
	kept := filepath.Join(dir, rand.Text())
	if err := fs.Rename(volumeDir, kept); err != nil {
		return err
	}
	r.cfg.Record(service.Name, "set-aside", fmt.Sprintf("%s, so %s has stopped serving from what it has, and keeps it in %s", why, r.cfg.Peers.Self(), kept))
	for _, p := range r.cfg.Peers.Stats() {
		r.PeerChanged(p.Node)
	}
	return errors.Join(fs.SyncDir(dir), fs.SyncDir(filepath.Dir(volumeDir)))
}

// Notices describes what the node keeps under a name.
func (r *Register) Notices(name string) (notices []string) {
	for _, service := range r.List() {
		if service.Name != name {
			continue
		}
		for _, dir := range r.Dirs(service) {
			notices = append(notices, r.describe(dir))
		}
	}
	return notices
}

func (r *Register) describe(dir string) string {
	why := "has been set aside, after a recovery or because this name has had two groups"
	if r.isLate(dir) {
		why = "of an earlier service of this name has been set aside, because its node missed the deletion"
	}
	files, _ := r.cfg.Disk.List(dir)
	if slices.Equal(slices.DeleteFunc(files, func(name string) bool { return name == lateMark }), []string{tail.LogName}) {
		return fmt.Sprintf("A log %s. %s keeps it as %s, and it may have acknowledged writes that this service lacks. "+
			"Give it to `driftwell salvage --log` with a copy of its group, and then run `driftwell purge`.",
			why, r.cfg.Peers.Self(), filepath.Join(dir, tail.LogName))
	}
	return fmt.Sprintf("A copy %s. %s keeps it in %s, and it may have acknowledged writes that this service lacks. "+
		"Read it there with `driftwell salvage`, and then run `driftwell purge`.", why, r.cfg.Peers.Self(), dir)
}

// Elsewhere returns the other nodes that have said that they keep something under a name.
func (r *Register) Elsewhere(name string) []id.Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.elsewhere[name])
}

// PeerChanged tells a node what this one keeps, if it has come up. It never blocks.
func (r *Register) PeerChanged(node id.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil || !r.cfg.Peers.Alive(node) {
		return
	}
	r.telling.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		defer cancel()
		if services := r.List(); len(services) > 0 {
			_, _ = peer.CallJSON[struct{}](ctx, r.cfg.Peers, node, method, services) // if it has gone down, it is told when it returns
		}
	})
}

func (r *Register) hear(_ context.Context, from id.Node, services []id.Service) (struct{}, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, service := range services {
		if !slices.Contains(r.elsewhere[service.Name], from) {
			r.elsewhere[service.Name] = append(r.elsewhere[service.Name], from)
		}
	}
	return struct{}{}, nil
}
