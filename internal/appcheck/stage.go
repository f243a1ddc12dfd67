package appcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// outputLines is how much of an app's output explains why it did not start.
const outputLines = 5

// stage is a primary and a live reader on one volume, with no group around them.
type stage struct {
	cfg      Config
	launcher app.Launcher
	volume   *volume.Volume
	head     *volume.View
	mount    *capture.Mount
	primary  *app.App
	client   client
	stepper  stepper

	live *reader.Reader
	// liveEvents holds the first few things that the live reader told its tenant.
	liveEvents chan liveEvent
	// liveFit ends when it has been demoted or has failed. No read waits for it after that.
	liveFit context.Context
	// locks is the last cut's report.
	locks []byte
	// successors counts those that have been started, to give each a directory.
	successors int
	closers    []func() error
}

type liveEvent struct{ kind, message string }

func newStage(ctx context.Context, cfg Config, syncs *syncTrap) (*stage, error) {
	s := &stage{cfg: cfg, client: newClient(), liveEvents: make(chan liveEvent, 8)}
	startPrimary := func(ctx context.Context) error { return s.startPrimary(ctx, syncs) }
	for _, step := range []func(context.Context) error{s.openRuntime, s.openVolume, startPrimary} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, s.close())
		}
	}
	return s, nil
}

func (s *stage) openRuntime(context.Context) error {
	spool, err := exchange.NewSpool(exchange.SpoolConfig{Dir: filepath.Join(s.cfg.Dir, "spool")})
	if err != nil {
		return err
	}
	runtime, err := container.NewRuntime(filepath.Join(s.cfg.Dir, "containers"), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	s.closers = append(s.closers, runtime.Close)
	s.launcher = app.Launcher{Runtime: runtime, Image: s.cfg.Image, Spec: s.cfg.Spec.WithNamesAtEth0(), Spool: spool}
	s.launcher.Spec.Readers = spec.ReadersLive
	s.launcher.HeldFor = s.stepper.heldFor
	s.launcher.Secrets = map[string]string{}
	maps.Copy(s.launcher.Secrets, s.cfg.Secrets)
	if s.cfg.Spec.HasInstances() {
		s.launcher.Secrets[spec.InstanceVariable] = spec.TrialKey
	}
	return nil
}

func (s *stage) openVolume(ctx context.Context) (err error) {
	options := volume.Options{QuotaBytes: s.cfg.Spec.Resources.DiskBytes}
	s.volume, err = volume.Create(disk.OS{}, filepath.Join(s.cfg.Dir, "volume"), options)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.volume.Close)
	s.head, err = s.volume.Head()
	if err != nil {
		return err
	}
	contents := layout.Contents{Spec: s.cfg.Spec, Image: s.cfg.Image}
	if s.cfg.State != nil {
		var done func()
		contents.Stream, done = s.cfg.State()
		defer done()
	}
	return layout.Populate(ctx, s.head, contents)
}

func (s *stage) startPrimary(ctx context.Context, syncs *syncTrap) (err error) {
	options := app.ForLayers(s.launcher.Spec, capture.Options{Locks: true, OnChange: s.stepper.onChange})
	s.mount, err = capture.New(filepath.Join(s.cfg.Dir, "primary"), s.head, options)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.mount.Close)
	s.launcher.Untried, s.launcher.ChecksProtocol = true, true
	s.primary, err = s.start(ctx, s.mount, s.head, syncs)
	if err != nil {
		return err
	}
	s.launcher.Untried, s.launcher.ChecksProtocol = false, false
	var unfit context.CancelFunc
	s.liveFit, unfit = context.WithCancel(ctx)
	s.live = reader.New(reader.Config{
		Volume: s.volume, Launcher: s.launcher, Dir: filepath.Join(s.cfg.Dir, "readers"),
		OnEvent: func(kind, message string) {
			if kind != reader.EventRestarted {
				unfit()
			}
			select {
			case s.liveEvents <- liveEvent{kind, message}:
			default:
			}
		},
	})
	s.closers = append(s.closers, s.primary.Close, func() error { unfit(); s.live.Close(); return nil })
	return nil
}

func (s *stage) close() (err error) {
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer())
	}
	return err
}

// unhealthyError is an app that was started and never became ready.
type unhealthyError struct{ error }

func (s *stage) start(ctx context.Context, mount *capture.Mount, view *volume.View, syncs *syncTrap) (*app.App, error) {
	launcher, output := s.launcher, &app.Output{}
	launcher.Output, launcher.HoldSyncs = output.From("app"), syncs != nil
	launcher.DeployJobs = deployjobs.In(view, launcher.Spec, launcher.Image)
	started, err := launcher.Start(mount.Dir())
	if err != nil {
		return nil, fmt.Errorf("the app could not be started: %w", err)
	}
	if syncs != nil {
		syncs.Mount = mount
		mount.OnSyncedWrite(func() { syncs.syncedWrite.Store(true) })
		started.HoldSyncs(syncs)
	}
	if err = started.WaitHealthy(ctx); err == nil {
		return started, nil
	}
	err = errors.Join(err, started.Close())
	if last := output.Tail(outputLines); len(last) > 0 {
		err = fmt.Errorf("%w, and printed `%s`", err, strings.Join(last, " | "))
	}
	return nil, unhealthyError{err}
}

// cut commits the app's files as kill -9 would leave them now. The caller closes the view.
func (s *stage) cut(ctx context.Context, quiet bool) (*volume.View, error) {
	err := s.mount.Cut(ctx, s.primary, func() error {
		s.locks = s.mount.Locks()
		return s.seal()
	})
	if err == nil {
		err = s.commit(quiet)
	}
	if err != nil {
		return nil, fmt.Errorf("capture the app's files: %w", err)
	}
	return s.volume.View(), nil
}

func (s *stage) seal() error {
	cut, err := s.head.Seal()
	if cut != nil {
		cut.Release()
	}
	return err
}

func (s *stage) commit(quiet bool) error {
	if err := s.volume.Commit(s.head.Version(), nil); err != nil {
		return err
	}
	s.live.Committed(s.head.Version(), quiet, s.locks)
	return nil
}

// recoveryError is an app that does not start on files that it left itself.
type recoveryError struct {
	when string
	err  error
}

func (e *recoveryError) Error() string {
	return fmt.Sprintf("After kill -9 %s, %v", e.when, e.err)
}

// successor is a fresh process on a private copy of some version's files.
type successor struct {
	*app.App
	mount *capture.Mount
	view  *volume.View
}

// withSuccessor starts one at a view's version, which was cut at the moment that when describes.
// Unless it stands for a reader, it finds the disposable files empty.
func (s *stage) withSuccessor(ctx context.Context, at *volume.View, when string, use func(*successor) error) (err error) {
	next := new(successor)
	next.view, err = s.volume.ViewAt(at.Version())
	if err != nil {
		return err
	}
	defer next.view.Close()
	if when != asReader {
		if err := s.emptyFiles(next.view, when == allEmptied); err != nil {
			return err
		}
	}
	s.successors++
	options := app.ForLayers(s.launcher.Spec, capture.Options{Follow: true, Disposable: s.cfg.Spec.Disposable})
	next.mount, err = capture.New(filepath.Join(s.cfg.Dir, fmt.Sprint("successor-", s.successors)), next.view, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, next.mount.Close()) }()
	if err := s.restart(ctx, next, when); err != nil {
		return err
	}
	return errors.Join(use(next), next.stop())
}

// restart kills a successor's process, if it has one, and starts another on the files that this leaves.
func (s *stage) restart(ctx context.Context, next *successor, when string) (err error) {
	if err := next.stop(); err != nil {
		return err
	}
	next.App, err = s.start(ctx, next.mount, next.view, nil)
	if errors.As(err, &unhealthyError{}) {
		return &recoveryError{when, err}
	}
	return err
}

func (s *successor) stop() error {
	if s.App == nil {
		return nil
	}
	return s.Close()
}

// recovered reports whether the successor has changed any file that is not disposable.
func (s *successor) recovered(at *volume.View) (bool, error) {
	changes, err := s.changesAtStart(at)
	return len(changes) > 0, err
}

// emptyFiles empties all, or else the disposable ones. If such a file held data, the fresh process will lack it.
func (s *stage) emptyFiles(view *volume.View, all bool) error {
	files, err := listFiles(view)
	for name, inode := range files {
		if all || slices.Contains(s.cfg.Spec.Disposable, path.Base(name)) {
			err = cmp.Or(err, view.Truncate(inode, 0, 0))
		}
	}
	return err
}

// listFiles returns the regular files of a view, by path.
func listFiles(view *volume.View) (map[string]volume.Inode, error) {
	files := map[string]volume.Inode{}
	var walk func(dir volume.Inode, prefix string) error
	walk = func(dir volume.Inode, prefix string) error {
		entries, err := view.ReadDir(dir, "", 0)
		for _, e := range entries {
			switch attr := (volume.Attr{Mode: e.Mode}); {
			case attr.IsRegular():
				files[path.Join(prefix, e.Name)] = e.Inode
			case attr.IsDir():
				err = cmp.Or(err, walk(e.Inode, path.Join(prefix, e.Name)))
			}
		}
		return err
	}
	return files, walk(volume.RootInode, "")
}
