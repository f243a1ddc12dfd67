// Package sandbox gives a service's containers what they need on one node: an image,
// secrets, a mount for their state, and a place for their output.
//
// A [Platform] is the only way by which a leader reaches the kernel, so tests can
// run whole hosts without one. Its only goroutine restores an image, for [Sandbox.CheckCopy].
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/writelog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// The kinds of container, as a service's log names them.
const (
	Primary   = "primary"
	Reader    = "reader"
	Rehearsal = "rehearsal"
)

// ErrNoMount is wrapped by the failure to make a mount, which is the node's and not the app's.
var ErrNoMount = errors.New("the state cannot be mounted")

// ErrorLines is how much of an app's output goes with the report of its failure.
const ErrorLines = 20

// Mount is a view of a volume as a directory. See [capture.Mount].
type Mount interface {
	primary.Mount
	Dir() string
	HeldFor() time.Duration
	Stats() capture.Stats
	Close() error
}

// Platform makes mounts and starts containers.
type Platform interface {
	Mount(dir string, view *volume.View, options capture.Options) (Mount, error)
	// Standby may fail with [errors.ErrUnsupported]. Primaries then start on a new Mount.
	Standby(dir string, v *volume.Volume, options capture.Options) (*capture.Standby, error)
	Start(launcher app.Launcher, state Mount) (primary.App, error)
}

// Linux is the real Platform.
type Linux struct {
	// These are for every mount. See [capture.Options].
	WriteLog                   func() *writelog.Programs
	CompareWriteLog, AlwaysLog bool
}

func (l Linux) complete(options capture.Options) capture.Options {
	options.WriteLog, options.CompareWriteLog, options.AlwaysLog = l.WriteLog, l.CompareWriteLog, l.AlwaysLog
	return options
}

// Mount implements [Platform].
func (l Linux) Mount(dir string, view *volume.View, options capture.Options) (Mount, error) {
	return capture.New(dir, view, l.complete(options))
}

// Standby implements [Platform].
func (l Linux) Standby(dir string, v *volume.Volume, options capture.Options) (*capture.Standby, error) {
	return capture.NewStandby(dir, v, l.complete(options))
}

// Start implements [Platform].
func (Linux) Start(launcher app.Launcher, state Mount) (primary.App, error) {
	if launcher.Idle {
		return launcher.Create(state.Dir())
	}
	if launcher.Dozes {
		return launcher.StartDozing(state.Dir())
	}
	if promoted, ok := state.(*standby.Promoted); ok {
		return promoted.Start(launcher)
	}
	return launcher.Start(state.Dir())
}

// Images is a node's images. See [image.Store].
type Images interface {
	Get(digest string) (*image.Image, error)
	PutLeaving(digest string, pack io.Reader, headroomBytes int64) error
	Open(digest string) (*os.File, error)
	Unpacked(digest string) *image.Image
	Doubt(digest string) (damaged bool)
	Scrub(ctx context.Context, digest string, pause func()) (damaged bool)
	TakesSpace(digest string) bool
}

// Sandbox serves one service on one node. It is safe for concurrent use.
type Sandbox struct {
	Service id.Service
	Tenant  id.Tenant
	// Dir is for the service's mounts.
	Dir      string
	Platform Platform
	Runtime  *container.Runtime
	Images   Images
	Spool    *exchange.Spool
	Vault    *release.Vault
	Peers    *peer.Mesh
	// ImageSources returns the nodes to ask for an image, the likeliest first.
	ImageSources func() []id.Node
	// ImageHeadroom returns how much more of the disk than the store's reserve a fetched image must leave.
	ImageHeadroom func() int64
	// Carrier returns what serves the connections of an app with those `uses`.
	Carrier func([]spec.Use) outbound.Carrier
	// FindGate returns what holds the primary's calls to the outside.
	FindGate outbound.GateFinder
	// Creating reports whether the service's first deploy is under way.
	Creating func() bool
	// OnMount, if set, is told the outcome of each try at a mount, other than a rehearsal's.
	OnMount func(error)
	Record  func(kind, message string)
	Logger  *slog.Logger

	// Output holds what the service's containers have printed lately.
	Output app.Output

	parsers      app.Parsers
	lowers       lowers
	fetchedBytes atomic.Int64
	// missed has the digests of the images that were not whole here, and that no node sent, when they were last needed.
	missed sync.Map
}

// Mount mounts a view for a kind of container.
func (s *Sandbox) Mount(kind string, view *volume.View, options capture.Options) (Mount, error) {
	options.Logger = s.Logger
	mount, err := s.Platform.Mount(filepath.Join(s.Dir, kind), view, options)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrNoMount, err)
	}
	if s.OnMount != nil && kind != Rehearsal {
		s.OnMount(err)
	}
	return mount, err
}

// BareLauncher returns a launcher that still lacks the release's image and secrets.
func (s *Sandbox) BareLauncher(r release.Release, kind string) app.Launcher {
	l := app.Launcher{
		Runtime: s.Runtime, Release: r.Number, Spec: r.Spec, Tenant: s.Tenant, Spool: s.Spool, HostName: r.Former.HostName,
		Output: s.Output.From(kind), Primary: kind == Primary, Parsers: &s.parsers,
		FindGate: s.FindGate, Service: s.Service.Name,
	}
	// Where a signal could end a held sync unnoticed, the primary holds the app's output instead.
	l.HoldSyncs = kind == Primary && r.Spec.HoldsSyncs() && container.CheckHeldSyncs() == nil
	if len(r.Spec.Uses) > 0 {
		l.Carry = s.Carrier(r.Spec.Uses)
	}
	return l
}

// Launcher returns the means to start a release, and fetches its image if need be.
func (s *Sandbox) Launcher(ctx context.Context, r release.Release, kind string) (l app.Launcher, err error) {
	l = s.BareLauncher(r, kind)
	l.ChecksProtocol = kind == Rehearsal || kind == Primary && s.Creating()
	l.Untried = kind != Reader && (r.State == release.Pending || s.Creating())
	l.Secrets, err = s.Vault.Open(s.Service.Name, r.Secrets)
	if err == nil {
		for _, name := range append([]string{spec.ArchiveKeyIDSecret, spec.ArchiveKeySecret}, r.Withheld...) {
			delete(l.Secrets, name)
		}
		if key := r.NamesIn(s.Service.Name).Key; key != "" {
			l.Secrets[spec.InstanceVariable] = key
		}
		l.Image, err = s.Image(ctx, r.ImageDigest)
	}
	return l, err
}

// Image returns an image. If this node lacks it, it asks the likely nodes first.
func (s *Sandbox) Image(ctx context.Context, digest string, likely ...id.Node) (*image.Image, error) {
	img, err := s.findImage(ctx, digest, likely)
	if err == nil {
		s.noteLowers(digest, img)
	}
	return img, err
}

func (s *Sandbox) findImage(ctx context.Context, digest string, likely []id.Node) (*image.Image, error) {
	img, err := s.Images.Get(digest)
	if !errors.Is(err, image.ErrNotFound) {
		s.missed.Delete(digest)
		return img, err
	}
	sources := append(likely, s.ImageSources()...)
	for i, source := range sources {
		if source == s.Peers.Self() || slices.Index(sources, source) < i || ctx.Err() != nil {
			continue
		}
		if err = s.fetchImage(ctx, source, digest); err == nil {
			s.missed.Delete(digest)
			return s.Images.Get(digest)
		} else if errors.Is(err, image.ErrNoRoom) {
			break
		}
	}
	if ctx.Err() == nil {
		s.missed.Store(digest, true)
	}
	if img := s.Images.Unpacked(digest); img != nil {
		return img, nil
	}
	return nil, fmt.Errorf("fetch the image from another node: %w", err)
}

// Misses reports whether [Sandbox.Image] last found no whole image of that digest on any node. It does not block.
func (s *Sandbox) Misses(digest string) bool {
	_, missed := s.missed.Load(digest)
	return missed
}

func (s *Sandbox) fetchImage(ctx context.Context, source id.Node, digest string) error {
	stream, err := s.Peers.StreamAbout(ctx, source, image.Method, digest)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }() // the store has checked all that was read
	counted := &countingReader{Reader: stream, total: &s.fetchedBytes}
	defer func() { s.fetchedBytes.Add(-counted.bytes.Load()) }()
	return s.Images.PutLeaving(digest, counted, s.ImageHeadroom())
}

// FetchedBytes returns how much has come of the images that are on their way.
func (s *Sandbox) FetchedBytes() int64 { return s.fetchedBytes.Load() }

type countingReader struct {
	io.Reader
	bytes atomic.Int64
	total *atomic.Int64
}

func (c *countingReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.bytes.Add(int64(n))
	c.total.Add(int64(n))
	return n, err
}

// CheckImage reads an image again, and restores it if it has changed on the disk.
func (s *Sandbox) CheckImage(ctx context.Context, digest string) (wasDamaged bool) {
	if !s.Images.Doubt(digest) {
		return false
	}
	s.Record("image-damaged", "the app's image has changed on this node's disk, and is being restored")
	if _, err := s.Image(ctx, digest); err != nil {
		s.Logger.Warn("restoring the image", "error", err)
	}
	return true
}

// ScrubImage is [Sandbox.CheckImage] by way of [image.Store.Scrub], so that it holds up no start.
func (s *Sandbox) ScrubImage(ctx context.Context, digest string, pause func()) (wasDamaged bool) {
	if wasDamaged = s.Images.Scrub(ctx, digest, pause); wasDamaged {
		s.CheckImage(ctx, digest)
	}
	return wasDamaged
}

// MachineOptions returns those that the platform adds to every mount's.
func (s *Sandbox) MachineOptions() capture.Options {
	linux, _ := s.Platform.(Linux) // Any other adds none.
	return linux.complete(capture.Options{})
}
