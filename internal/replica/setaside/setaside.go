// Package setaside keeps account of data that a node may neither serve nor erase: that of a service
// whose name an unrelated one has taken, and that of a second group which former members formed.
// Both can hold acknowledged writes, and only an operator may accept their loss (I8).
//
// A node tells its peers for which names it has such data, so that the status finds it from
// anywhere. Each telling has a goroutine, which [Register.Stop] waits for.
package setaside

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	method  = "replica.set-aside"
	timeout = 10 * time.Second
)

// Config is what a Register works with.
type Config struct {
	Disk disk.FS
	// Dir has a directory for each service that had a second group, with one in it for each copy.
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
	// here has a notice for each directory, and elsewhere the nodes that have told of any. Both are by the service's name.
	here      map[string]map[string]string
	elsewhere map[string][]id.Node
}

// New returns a Register that knows of the second groups' copies on the disk.
func New(cfg Config) *Register {
	r := &Register{cfg: cfg, here: map[string]map[string]string{}, elsewhere: map[string][]id.Node{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	for _, name := range r.List() {
		if service, err := id.ParseService(name); err == nil {
			r.add(service.Name, r.dirOf(service), r.secondGroupNotice(service))
		}
	}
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

func (r *Register) dirOf(service id.Service) string {
	return filepath.Join(r.cfg.Dir, service.String())
}

// List returns the services of which a second group's copy is kept, as [id.Service.String] has them.
func (r *Register) List() []string {
	names, _ := r.cfg.Disk.List(r.cfg.Dir) // on most nodes it does not exist
	return names
}

// Erase removes the second groups' copies of a service that has ended.
func (r *Register) Erase(service id.Service) error { return r.cfg.Disk.RemoveAll(r.dirOf(service)) }

// KeepSecondGroup moves the volume of a second group's member out of the way, durably.
func (r *Register) KeepSecondGroup(service id.Service, volumeDir string) error {
	fs, dir := r.cfg.Disk, r.dirOf(service)
	if err := errors.Join(fs.MkdirAll(dir), fs.SyncDir(r.cfg.Dir), fs.SyncDir(filepath.Dir(r.cfg.Dir))); err != nil {
		return err
	}
	if err := fs.Rename(volumeDir, filepath.Join(dir, rand.Text())); err != nil {
		return err
	}
	r.report(service, dir, "second-group", r.secondGroupNotice(service))
	return errors.Join(fs.SyncDir(dir), fs.SyncDir(filepath.Dir(volumeDir)))
}

func (r *Register) secondGroupNotice(service id.Service) string {
	return fmt.Sprintf("There may have been two groups: %s ran on with former members, and has stopped. Writes that they acknowledged are not in the service. "+
		"Their copy is kept in %s there; remove that directory to accept the loss.", r.cfg.Peers.Self(), r.dirOf(service))
}

// NoteDisplaced reports a service that has lost its name without being deleted, if it has a directory. That stays where it is.
func (r *Register) NoteDisplaced(service id.Service, dir string) {
	if disk.HasDir(r.cfg.Disk, dir) {
		r.report(service, dir, "name-taken", fmt.Sprintf("There were two services of this name: the catalog has no record that %s was deleted, and it has stopped. "+
			"%s keeps its data in %s; remove that directory to accept the loss.", service, r.cfg.Peers.Self(), dir))
	}
}

func (r *Register) report(service id.Service, dir, kind, notice string) {
	if r.add(service.Name, dir, notice) {
		r.cfg.Record(service.Name, kind, notice)
		for _, p := range r.cfg.Peers.Stats() {
			r.PeerChanged(p.Node)
		}
	}
}

func (r *Register) add(name, dir, notice string) (news bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.here[name] == nil {
		r.here[name] = map[string]string{}
	}
	news = r.here[name][dir] == ""
	r.here[name][dir] = notice
	return news
}

// Notices describes what the node still keeps under a name.
func (r *Register) Notices(name string) []string {
	r.mu.Lock()
	notices := maps.Clone(r.here[name])
	r.mu.Unlock()
	maps.DeleteFunc(notices, func(dir, _ string) bool { return !disk.HasDir(r.cfg.Disk, dir) })
	return slices.Sorted(maps.Values(notices))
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
	if names := slices.Collect(maps.Keys(r.here)); len(names) > 0 && r.ctx.Err() == nil && r.cfg.Peers.Alive(node) {
		r.telling.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, timeout)
			defer cancel()
			_, _ = peer.CallJSON[struct{}](ctx, r.cfg.Peers, node, method, names) // if it has gone down, it is told when it returns
		})
	}
}

func (r *Register) hear(_ context.Context, from id.Node, names []string) (struct{}, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range names {
		if !slices.Contains(r.elsewhere[name], from) {
			r.elsewhere[name] = append(r.elsewhere[name], from)
		}
	}
	return struct{}{}, nil
}
