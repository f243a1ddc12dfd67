package store

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// A primary that had no standby warms its cache with up to maxWarmBytes of what has changed lately.
	maxWarmBytes = 1 << 30
	// After an import it fills it up to the machine's memory divided by importWarmShare.
	importWarmShare = 3
)

// Launcher is [sandbox.Sandbox.Launcher] for a release that may follow the current one.
func (s *Store) Launcher(ctx context.Context, r release.Release, kind string) (app.Launcher, error) {
	launcher, err := s.cfg.Sandbox.Launcher(ctx, r, kind)
	launcher.KeepsCode = r.State == release.Pending && r.Equal(s.Releases().Current.Code)
	return launcher, err
}

// StandBy keeps a mount and a container ready for the current release's next primary, and returns
// once they are, and a live reader has been tried. See [standby.Keeper.Prepare] and [reader.Reader.Prepare].
func (s *Store) StandBy(ctx context.Context, need standby.Need) error {
	launcher, err := s.cfg.Sandbox.Launcher(ctx, s.Releases().Current, sandbox.Primary)
	if err != nil {
		return err
	}
	// The first deploy, if it is still under way, is about to end.
	launcher.Untried, launcher.ChecksProtocol = false, false
	if err = s.Standby.Prepare(ctx, s.mountOptions(launcher.Spec), &launcher, need); need.Quiet {
		return err
	}
	return errors.Join(err, s.Reader.Prepare(ctx))
}

// StandByFor is like StandBy, for the trial start of a release. Unless it starts early, that makes its own container.
func (s *Store) StandByFor(ctx context.Context, pending release.Release, need standby.Need) error {
	if !need.Early {
		return s.Standby.Prepare(ctx, s.mountOptions(pending.Spec), nil, need)
	}
	launcher, err := s.Launcher(ctx, pending, sandbox.Primary)
	if err != nil {
		return err
	}
	return s.Standby.Prepare(ctx, s.mountOptions(pending.Spec), &launcher, need)
}

func (s *Store) mountOptions(declared spec.Spec) capture.Options {
	return app.ForLayers(declared, capture.Options{
		Locks: declared.WatchesLocks(), Disposable: declared.Disposable, OverdraftBytes: capture.UsualOverdraftBytes,
		Crowded: s.cfg.Crowded, Reads: &s.Standby.Reads, Logger: s.cfg.Sandbox.Logger, IsUncut: s.dozes.Load,
		// Without readers nothing else depends on that list, so nothing would show that it names a file with data.
		FlushesDisposable: !declared.RunsReaders(),
		CheckCopy:         s.cfg.Sandbox.CheckCopy,
	})
}

// mountHead opens the volume's writable view and mounts it, by promoting the standby if there is one.
func (s *Store) mountHead(want Mounting) (sandbox.Mount, *volume.View, error) {
	options := s.mountOptions(want.Spec)
	if want.Prepare != nil {
		s.Standby.StandDown() // its cache would not show the changes
	}
	cachedBytes := s.Standby.CachedBytes()
	if mount, head := s.Standby.Promote(options); mount != nil {
		s.cfg.Sandbox.Record("standby-promoted", fmt.Sprintf("the app starts on a warm mount, with %d MiB in its cache", cachedBytes>>20))
		return mount, head, nil
	}
	head, err := s.Volume.Head()
	if err == nil && want.Prepare != nil {
		err = want.Prepare(head)
	}
	if err != nil {
		return nil, nil, err
	}
	if !want.staysCold {
		options.Hot, options.MaxHotBytes = s.hotBlocks(want.Imported)
	}
	mount, err := s.cfg.Sandbox.Mount(sandbox.Primary, head, options)
	return mount, head, err
}

// hotBlocks guesses what a new primary's app will use first, and says how much of that to cache.
func (s *Store) hotBlocks(imported bool) (hot func() []volume.Extent, maxBytes int64) {
	if imported {
		return func() []volume.Extent { return s.Volume.Blocks(math.MaxInt) }, container.MachineBytes() / importWarmShare
	}
	return func() []volume.Extent { return s.Volume.Recent(maxWarmBytes / volume.BlockSize) }, maxWarmBytes
}

// Mounting says how a new primary needs the volume.
type Mounting struct {
	Spec spec.Spec
	// Imported says that nothing is known yet of which parts the app uses.
	Imported bool
	// Prepare, if set, changes the writable view before it is mounted.
	Prepare func(head *volume.View) error
	// staysCold leaves the kernel's cache to be filled by the app.
	staysCold bool
}

// Head is what a new primary is given.
type Head struct {
	View  *volume.View
	Mount sandbox.Mount
	// Quiet says that no write request was running at the view's version.
	Quiet bool
	// Locks is the report of that version's cut.
	Locks []byte
}

// Lead gives the volume's writable view to a new primary, mounted as it wants. No entry is applied while start
// runs. If start succeeds, the caller must close the mount. In any case it must call RollBack in the end.
func (s *Store) Lead(want Mounting, start func(Head) (*primary.Primary, error)) (*primary.Primary, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follower.Lead()
	mount, view, err := s.mountHead(want)
	if err != nil {
		return nil, err
	}
	p, err := s.leadOn(Head{View: view, Mount: mount}, start)
	if err != nil {
		return nil, errors.Join(err, mount.Close())
	}
	return p, nil
}

// leadOn needs the lock.
func (s *Store) leadOn(head Head, start func(Head) (*primary.Primary, error)) (_ *primary.Primary, err error) {
	s.dozes.Store(false)
	moment := s.follower.Moment()
	head.Quiet, head.Locks = moment.Quiet, moment.Locks
	s.primary, err = start(head)
	return s.primary, err
}

// MountForDoze is the first half of [Store.Lead], for a leader that has applied all that it proposed.
// The caller must close the mount, and call RollBack in any case.
func (s *Store) MountForDoze(declared spec.Spec) (head Head, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Standby.StandDown() // Its container would not wait to call out.
	s.follower.Lead()
	s.dozes.Store(true)
	head.Mount, head.View, err = s.mountHead(Mounting{Spec: declared, staysCold: true})
	return head, err
}

// LeadFromDoze is the second half. It leaves the mount open even if it fails.
func (s *Store) LeadFromDoze(head Head, start func(Head) (*primary.Primary, error)) (*primary.Primary, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leadOn(head, start)
}
