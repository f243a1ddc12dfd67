// Package restore prepares the volume of a service that is to begin at a moment of another's history, or of its own.
// The moment comes from the archive, or for the present from the primary.
//
// It changes nothing but the volume that it is given, so it can be interrupted anywhere. Package admin then has a group
// founded on that volume. No goroutine outlives the call that started it.
package restore

import (
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Restorer is one node's. It is safe for concurrent use.
type Restorer struct {
	Stores   *archive.Stores
	Operator *operator.Client
	Vault    *release.Vault
	// Now is the clock that dates the archive.
	Now   func() time.Time
	Stage func(id.Tenant) (*founding.Staged, error)
	// Directory sees to the list of instances in a rebuilt volume. It is Restore of package directory.
	Directory func(head *volume.View, present catalog.Service, at time.Time) (founding.Listing, error)
	// Succeed has a service go on from a staged volume.
	Succeed func(context.Context, founding.Succession, func(operator.Progress)) (catalog.Service, error)
}

// Origin is a name whose history is wanted.
type Origin struct {
	*Restorer
	Name string
	// Record is what the catalog has under the name. It is a tombstone if the name is free.
	Record catalog.Service
	// Owner says which of the name's timelines are those of Record's tenant.
	Owner archive.Owner
	// Guarding is the record that has the name's latest safeguards: Record, or that of an instance's service.
	Guarding catalog.Service
	// Serving is the release that the service runs. Its number is zero if there is none, and Silence says why if
	// there should be one.
	Serving release.Release
	Silence error
	// IsStranded is for the caller to set, if the silent group is known never to have taken a write.
	IsStranded bool
	// AcceptsLastStored lets the last state that a lost cluster has stored stand for any later time, as it does for `now`.
	AcceptsLastStored bool
	// History has Serving, and the releases before it.
	History release.History
	// Parent is the service of an instance. Its spec and secrets are the latest, and outlast the instance.
	Parent *Origin
	// Archive is set by [Origin.OpenArchive].
	Archive archive.Archive

	// secrets are those of Serving.
	secrets map[string]string
}

// Find asks the service that has a record's name, if there is one, what it runs.
func (r *Restorer) Find(ctx context.Context, record catalog.Service) (o *Origin, err error) {
	o = &Origin{Restorer: r, Name: record.ID.Name, Record: record, Owner: archive.OwnerOf(record)}
	o.Guarding = record
	if record.State != catalog.Ready {
		return o, nil
	}
	return o, o.askPrimary(ctx)
}

func (o *Origin) askPrimary(ctx context.Context) (err error) {
	o.History, o.Silence = o.Operator.Releases(ctx, o.Name)
	o.Serving = o.History.Current()
	o.secrets, err = o.Vault.Open(o.Name, o.Serving.Secrets)
	return err
}

// Answers reports whether the service exists, and has a primary.
func (o *Origin) Answers() bool { return o.Serving.Number != 0 && o.Silence == nil }

// OpenArchive finds the archive in the store that the asker names, or else where the service keeps it.
// The given secrets go before the service's own.
func (o *Origin) OpenArchive(asker id.Tenant, named spec.Archive, given map[string]string) (err error) {
	if named.To != "" {
		o.Archive, err = o.Stores.Open(asker, named, given)
	} else {
		of := o
		if o.Parent != nil && !o.Answers() {
			of = o.Parent
		}
		o.Archive, err = o.Stores.Open(of.Record.Tenant, of.Record.Spec.Archive, Overlay(of.secrets, given))
	}
	return err
}

// Overlay returns all of some sets of secrets. A later set's value replaces an earlier one's.
func Overlay(sets ...map[string]string) map[string]string {
	all := map[string]string{}
	for _, secrets := range sets {
		maps.Copy(all, secrets)
	}
	return all
}

// Moment is one version of an origin's history, with the release that goes with it.
type Moment struct {
	*Origin
	archive.Point
	Code archive.Release
	// Plan is nil for the present.
	Plan *archive.Plan
	// MayBeShort is set for the last cut of a history that no primary has shown to be whole.
	MayBeShort bool
	// MayBeOutdated is set if the service may have had later secrets and safeguards than any that can be found.
	MayBeOutdated bool
	// Unproven is set for a moment that was chosen only by force.
	Unproven *archive.Unproven
	// Spec is that of Code, but for the service's present safeguards. Sites are those that it allows, if it lists any.
	Spec  string
	Sites []id.Site
	// Listing is set by [Moment.Fill].
	founding.Listing

	// asked is the time by which the moment was chosen.
	asked time.Time
	// latest is the last release that the name's service is known to have run.
	latest archive.Release
	// keysThrough is no earlier than the version of the running service whose keys were carried.
	keysThrough id.Version
}

// Present is the moment at which [Moment.Fill] is called. Until then its point has only a release.
func (o *Origin) Present() (*Moment, error) {
	if o.Silence != nil {
		return nil, o.Silence
	}
	code := o.serving()
	point := archive.Point{Release: code.Number, Quiet: true}
	return &Moment{Origin: o, Point: point, Code: code, Spec: code.Spec, Sites: o.Serving.Spec.Sites, latest: code}, nil
}

func (o *Origin) serving() archive.Release {
	return archive.Release{
		Number: o.Serving.Number, Spec: o.Serving.Source, ImageDigest: o.Serving.ImageDigest, Secrets: o.secrets,
		Terms: archive.Terms{Tenant: o.Record.Tenant}, Withheld: o.Serving.Withheld,
	}
}

// Flush has the service's primary, if it has one, bring the archive up to date.
func (o *Origin) Flush(ctx context.Context) operator.Flushed {
	if !o.Answers() {
		return operator.Flushed{}
	}
	flushed, err := o.Operator.FlushArchive(ctx, o.Record.ID, false)
	if err != nil {
		flushed.Problem = err.Error()
	}
	return flushed
}

// Secrets returns those that the service had last, so that a restore brings back no value which has been replaced.
// It adds those that the moment's release had and the service has dropped, since that release may need them.
func (m *Moment) Secrets() map[string]string { return Overlay(m.Code.Secrets, m.latest.Secrets) }

// ReadImage gives the packed image of the moment's release to use.
func (m *Moment) ReadImage(ctx context.Context, use func(io.Reader) error) error {
	if m.Plan == nil {
		return m.Operator.ReadFromPrimary(ctx, m.Name, image.Method, m.Code.ImageDigest, use)
	}
	return m.Archive.ReadImage(ctx, m.Code.ImageDigest, use)
}

// Fill takes an empty volume to the moment, and opens its head. It fits the ledger there to a new incarnation,
// and takes out the release history, which it returns.
func (m *Moment) Fill(
	ctx context.Context, s *founding.Staged, progress func(operator.Progress),
) (release.History, error) {
	var err error
	if m.Plan != nil {
		err = m.Plan.Rebuild(ctx, s.Volume, Meter("reading the archive", m.Plan.Bytes, progress))
	} else {
		err = m.copyPresent(ctx, s, progress)
	}
	if err == nil {
		s.Head, err = s.Volume.Head()
	}
	if err != nil {
		return nil, err
	}
	history, err := release.Load(s.Head)
	if err != nil {
		return nil, err
	}
	if current := history.Current(); current.Number != m.Code.Number || current.ImageDigest != m.Code.ImageDigest {
		return nil, errors.New("another release was deployed meanwhile; give the command again") // I12
	}
	kept := systemfile.Leftovers // It goes by the numbers of files, which only a backup changes.
	if err := errors.Join(systemfile.RemoveAll(s.Head, kept), deployjobs.Check(s.Head)); err != nil {
		return nil, err
	}
	m.Listing, err = m.Directory(s.Head, m.Record, m.asked)
	if err != nil {
		return nil, err
	}
	return history, ledger.Rebase(s.Head, append(m.Files, kept.Name(), systemfile.DeployJobs.Name())...)
}

// Meter returns a function that counts bytes as the progress of a phase.
func Meter(phase string, total int64, report func(operator.Progress)) func(bytes int) {
	const stepBytes = 1 << 20
	progress := operator.Progress{Phase: phase, Total: total}
	report(progress)
	return func(bytes int) {
		before := progress.Done
		progress.Done += int64(bytes)
		if progress.Done/stepBytes > before/stepBytes || progress.Done == total {
			report(progress)
		}
	}
}

func (m *Moment) copyPresent(ctx context.Context, s *founding.Staged, progress func(operator.Progress)) error {
	meter := &operator.Meter{Progress: operator.Progress{Phase: "copying the state"}, Report: progress}
	m.Time = time.Now()
	apply := func(r io.Reader) error {
		return archive.Decompress(io.TeeReader(r, meter), func(r io.Reader) error { return archive.ApplyLeap(r, s.Volume) })
	}
	if err := m.Operator.ReadFromPrimary(ctx, m.Name, operator.MethodVolume, m.Record.ID.String(), apply); err != nil {
		return err
	}
	version, _, mark := s.Volume.Committed()
	_, moment, err := follow.ReadMark(mark)
	m.Version, m.Quiet = version, moment.Quiet
	return err
}
