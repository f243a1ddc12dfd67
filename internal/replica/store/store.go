// Package store is a member's full copy while it is open: the volume, the follower
// that applies the log to it, the encoder, the reader, the standby mount and the release history.
//
// It keeps these invariants:
//
//   - The follower is used by one goroutine at a time, under the Store's lock. So a
//     primary starts and stops between two entries, never during one.
//   - The reader is shown only committed versions, and only with the release that
//     the version names (I12).
//   - Whatever makes the volume unusable is reported to [Config.Fail] (I5).
//
// The Store of a [volume.Partial] only follows and answers reads. Of its Config it
// uses Sandbox, OnReleases, OnPrepared and Fail.
//
// A Store owns the goroutines that take checkpoints, scrub the volume, build the
// encoder's index and fetch the reader's image. They have ended when Close returns.
package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// ErrClosed reports the use of a Store that has been closed.
var ErrClosed = errors.New("the copy has been closed")

// Config is what a Store works with.
type Config struct {
	Sandbox *sandbox.Sandbox
	// Log is the member's, and HasCopy asks the group whether it still counts this copy.
	Log     *wal.Log
	HasCopy func() bool
	// PublishedRelease is the newest that the catalog knows of.
	PublishedRelease id.Release
	// AwaitAwake reports whether the member was awake before ctx ended.
	AwaitAwake func(ctx context.Context) bool
	// Checkpointed is told the log's mark for each checkpoint.
	Checkpointed func(mark []byte)
	// OnReleases is told each new release history, with the Store locked.
	OnReleases func(*Releases)
	// Crowded is [capture.Options.Crowded] for a primary.
	Crowded func(stateBytes int64) bool
	// IsResumed says that the copy was only suspended. A client may be waiting, and many others may be woken with it.
	IsResumed bool
	// Index is set for a volume that has just been copied.
	Index *patch.CopyIndex
	// StandbyMemory is the node's.
	StandbyMemory *standby.Memory
	// Sole says that no other copy can lead. It then opens even if no node has its image, so that it can be exported and deployed to.
	Sole bool
	// OnPrepared is told why the current release's image or secrets cannot be had, or nil once they are here.
	OnPrepared func(error)
	// Fail is told why the copy cannot go on. It must not block.
	Fail func(error)
}

// Store is an open copy. It is safe for concurrent use.
type Store struct {
	Volume  *volume.Volume
	Encoder *patch.Encoder
	Reader  *reader.Reader
	Standby *standby.Keeper
	// ReadsAtPrimary counts the reads that primaries have answered on this copy, for comparison with the Reader's.
	ReadsAtPrimary struct{ Linearizable, Other atomic.Uint64 }

	cfg        Config
	ctx        context.Context // ends at Close
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	mu       sync.Mutex
	follower *follow.Follower
	applied  id.Index
	primary  *primary.Primary
	pins     map[string]*volume.View
	taps     []*Tap
	// unanswered is the committed version's mark of a write that got no whole answer, and unansweredAt when it came.
	unanswered   uint64
	unansweredAt time.Time
	// quietWanted has a channel for each call of QuietView that waits.
	quietWanted []chan quietView

	// version is the committed one.
	version           atomic.Uint64
	releases          atomic.Pointer[Releases]
	retired, indexing atomic.Bool
	// dozes is set while the head is mounted for an app that has no primary.
	dozes atomic.Bool
	// unsavedLogBytes counts the entries that have been applied since the last checkpoint began.
	unsavedLogBytes atomic.Int64
	// diskScrubbedAt is when the last scrub that went past the cache ended.
	diskScrubbedAt atomic.Pointer[time.Time]
	// committed is broadcast after each entry, and released when releases changes.
	committed, released notify.Signal
}

// New takes ownership of v, even if it fails. Fetching and checking an image takes
// too long to leave for a failover, so it returns only once this node has the image.
func New(ctx context.Context, cfg Config, v *volume.Volume) (*Store, error) {
	follower, err := follow.New(v)
	if err != nil {
		return nil, errors.Join(err, v.Close())
	}
	box := cfg.Sandbox
	readersDir := filepath.Join(box.Dir, "readers")
	if v.IsPartial() { // Its readers run beside the full copy's until those take over.
		readersDir += "-partial"
	}
	var s *Store
	machine := box.MachineOptions()
	keeper := standby.NewKeeper(standby.Config{
		Volume: v, Dir: box.Dir, Memory: cfg.StandbyMemory, Mount: box.Platform.Standby, Logger: box.Logger,
		IsOver: func(number id.Release) bool { return s.Releases().isOver(number) },
	})
	s = &Store{
		cfg: cfg, Standby: keeper, Volume: v, follower: follower, pins: map[string]*volume.View{},
		Encoder: patch.NewEncoder(v, patch.Options{Index: cfg.Index, Logger: box.Logger}),
		Reader: reader.New(reader.Config{
			Volume: v, Dir: readersDir, Reads: &keeper.Reads, Logger: box.Logger, OnEvent: box.Record,
			WriteLog: machine.WriteLog, AlwaysLog: machine.AlwaysLog,
		}),
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	// Any full copy may be the next primary, which must not start with a cold index.
	if !v.IsPartial() {
		follower.Warm(s.Encoder)
	}
	if err := s.publish(); err != nil {
		return nil, errors.Join(err, s.Close(false))
	}
	// The image of a release that the copy is about to leave behind may be gone for good.
	var prepared id.Release
	if cfg.PublishedRelease <= s.Releases().Current.Number {
		if prepared, err = s.prepareReader(ctx); err != nil && (!cfg.Sole || !cfg.Sandbox.Misses(s.Releases().Current.ImageDigest)) {
			return nil, errors.Join(err, s.Close(false))
		}
	}
	s.maintain(prepared)
	return s, nil
}

// Close ends all use of the volume. Without a checkpoint, the next Store must replay the log since the last.
func (s *Store) Close(checkpoint bool) (err error) {
	s.mu.Lock()
	s.cancel(ErrClosed)
	s.mu.Unlock()
	s.goroutines.Wait()
	if checkpoint {
		_, err = s.follower.Checkpoint()
	}
	s.Standby.Close()
	s.Reader.Close()
	s.follower.Reset()
	s.Encoder.Close()
	return errors.Join(err, s.Volume.Close())
}

// Apply applies the next committed entry, and returns its kind.
func (s *Store) Apply(committed driver.Entry) (entry.Kind, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return 0, ErrClosed
	}
	// Freeing the blocks that a large cut replaces takes a while, and its answers should not wait for that.
	defer s.Volume.View().Close()
	e, err := s.follower.Apply(committed.Term, committed.Data, committed.Mark)
	if err != nil {
		return 0, err
	}
	s.applied = committed.Index
	s.unsavedLogBytes.Add(int64(len(committed.Data)))
	for _, tap := range s.taps {
		tap.Entries.Put(committed, len(committed.Data)+len(committed.Mark))
	}
	switch e.Kind {
	case entry.Part, entry.Report:
		if !s.follower.MidCut() {
			if err := s.publish(); err != nil {
				return 0, err
			}
		}
		if s.primary != nil {
			s.primary.Committed(len(committed.Data), s.follower.Version())
		}
	case entry.Verify:
		s.pin(string(e.Payload))
	case entry.Tombstone:
		s.retired.Store(true)
	case entry.Barrier, entry.Date, entry.Plan, entry.Placement:
	}
	s.committed.Broadcast()
	return e.Kind, nil
}

// publish makes the committed version known to readers. The caller holds mu.
func (s *Store) publish() error {
	if err := s.loadReleases(); err != nil {
		return err
	}
	version, moment := s.follower.Version(), s.follower.Moment()
	s.noteUnanswered(moment.Locks)
	if moment.Quiet {
		s.giveQuietViews()
	}
	s.version.Store(uint64(version))
	s.Reader.Committed(version, moment.Quiet, moment.Locks)
	return nil
}

// Speculate decodes an entry before it commits. See [driver.Config].
func (s *Store) Speculate(previous []byte, e driver.Entry) (bool, error) {
	return s.follower.Speculate(previous, e.Data, e.Mark)
}

// RollBack drops all that a primary, which must have stopped, had not committed (I4).
func (s *Store) RollBack() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.primary = nil
	s.dozes.Store(false)
	if err := s.follower.RollBack(s.cfg.Log, s.applied, s.cfg.HasCopy); err != nil {
		s.cfg.Fail(fmt.Errorf("go back to the committed version: %w", err))
	}
}

// AwaitCommit returns nil once the committed version has changed.
func (s *Store) AwaitCommit(ctx context.Context) error {
	before := s.Version()
	return s.committed.Until(ctx, func() bool { return s.Version() != before })
}

// Version returns the committed version. No answer shows a later one.
func (s *Store) Version() id.Version { return id.Version(s.version.Load()) }

// Serve is [reader.Reader.Serve].
func (s *Store) Serve(ctx context.Context, req *exchange.Request, atLeast id.Version) (*exchange.Answer, error) {
	return s.Reader.Serve(ctx, req, atLeast)
}

// Retired reports whether the service's tombstone has been applied.
func (s *Store) Retired() bool { return s.retired.Load() }

// Indexing reports whether the encoder's index is being built.
func (s *Store) Indexing() bool { return s.indexing.Load() }

// Stats describes the volume.
func (s *Store) Stats() volume.Stats { return s.Volume.Stats() }

// Mark returns the log's mark of the last entry that the volume reflects.
func (s *Store) Mark() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.follower.Mark()
}

// Moment reports whether no write was running at the committed version, and whether a later cut is half applied.
func (s *Store) Moment() (quiet, midCut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.follower.Moment().Quiet, s.follower.MidCut()
}

// Plan returns the committed plan, or none if it cannot be read.
func (s *Store) Plan() (plan mover.Plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if json.Unmarshal(s.follower.Plan(), &plan) != nil {
		return mover.Plan{}
	}
	return plan
}

// Placement returns the planner's committed memory.
func (s *Store) Placement() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.follower.Placement()
}

// AtRest reports whether a checkpoint would hold all that the Store knows.
func (s *Store) AtRest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, deploying := s.Releases().History.Pending()
	return !deploying && !s.follower.MidCut() && !s.follower.Retired() && len(s.pins) == 0
}
