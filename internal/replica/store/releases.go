package store

import (
	"context"
	"encoding/json"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// imageRetryDelay is the pause after no node could send the reader's image.
const imageRetryDelay = 5 * time.Second

// Releases is the release history of a committed version. It never changes.
type Releases struct {
	History release.History
	Current release.Release
	// SpecJSON is the current spec, as a gateway is told it.
	SpecJSON string
	// Routing is its [spec.Spec.RoutingDigest].
	Routing string
	// Revision is [release.Revision].
	Revision volume.Inode
}

// isOver reports whether a release has failed or been superseded. One that is newer than the history has not.
func (r *Releases) isOver(number id.Release) bool {
	found, _ := r.History.Find(number)
	return number < r.Current.Number || found.State == release.Failed
}

// Releases returns those of the committed version.
func (s *Store) Releases() *Releases { return s.releases.Load() }

// loadReleases reads the committed release history, if that has changed. Readers of
// another release are gone before they could be shown the version (I12). The caller holds mu.
func (s *Store) loadReleases() error {
	view, old := s.Volume.View(), s.Releases()
	defer view.Close()
	revision, err := release.Revision(view)
	if err != nil || old != nil && old.Revision == revision {
		return err
	}
	history, err := release.Load(view)
	if err != nil {
		return err
	}
	current := history.Current()
	specJSON, err := json.Marshal(current.Spec)
	if err != nil {
		return err
	}
	switched := old == nil || old.Current.Number != current.Number
	if _, onTrial := history.Pending(); switched || !onTrial { // A primary sets the quota of the release that it tries.
		s.Volume.SetQuota(current.Spec.Resources.DiskBytes)
	}
	if switched {
		s.Reader.Switch(s.cfg.Sandbox.BareLauncher(current, sandbox.Reader))
	}
	s.releases.Store(&Releases{
		History: history, Current: current, SpecJSON: string(specJSON),
		Routing: current.Spec.RoutingDigest(), Revision: revision,
	})
	s.released.Broadcast()
	s.cfg.OnReleases(s.Releases())
	return nil
}

// prepareReader gives the reader the current release's image and secrets, unless that
// release is superseded while they are fetched. It returns which release that was.
func (s *Store) prepareReader(ctx context.Context) (id.Release, error) {
	launcher, err := s.cfg.Sandbox.Launcher(ctx, s.Releases().Current, sandbox.Reader)
	if ctx.Err() == nil {
		s.cfg.OnPrepared(err)
	}
	if err != nil {
		return 0, err
	}
	launcher.DeployJobs = readerJobs{s.Volume, launcher}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Releases().Current.Number == launcher.Release {
		s.Reader.Switch(launcher)
		err = s.publish()
	}
	return launcher.Release, err
}

// keepReaderPrepared fetches each new release's image without holding up the log. Until it has, reads go elsewhere.
func (s *Store) keepReaderPrepared(prepared id.Release) error {
	for s.ctx.Err() == nil && s.released.Until(s.ctx, func() bool { return s.Releases().Current.Number != prepared }) == nil {
		var err error
		if prepared, err = s.prepareReader(s.ctx); err != nil && s.ctx.Err() == nil {
			s.cfg.Sandbox.Logger.Warn("this copy cannot run the current release yet", "error", err)
			notify.Sleep(s.ctx, imageRetryDelay)
		}
	}
	return nil
}
