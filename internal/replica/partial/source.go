package partial

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

// Method opens a stream whose subject is a service, and which [Send] serves.
const Method = "replica.partial"

// A source keeps the old bytes of every block that is replaced while it feeds a partial copy. It stops
// once they take more than minPinnedBytes of its disk, and more than one part in pinnedShare of the state.
const minPinnedBytes, pinnedShare = 256 << 20, 4

var errPinsTooMuch = errors.New("keeping the partial copy's first version takes too much of the source's disk")

// Send feeds a partial copy from s, for as long as fit returns nil. It asks that before each entry.
func Send(ctx context.Context, s *store.Store, fit func() error, stream io.ReadWriteCloser) error {
	if err := fit(); err != nil {
		return err
	}
	return s.WithTap(ctx, transfer.MaxLagBytes, func(ctx context.Context, tap *store.Tap) error {
		if s.Retired() { // The base's mark does not say so.
			return store.ErrClosed
		}
		stats := s.Stats()
		maxSurplusBytes := surplusBytes(stats) + max(minPinnedBytes, stats.StateBytes/pinnedShare)
		next := func(ctx context.Context) (transfer.Step, error) {
			e, err := tap.Entries.Take(ctx)
			if err = errors.Join(err, fit()); err != nil {
				return transfer.Step{}, err
			}
			if surplusBytes(s.Stats()) > maxSurplusBytes {
				return transfer.Step{}, errPinsTooMuch
			}
			return stepOf(e)
		}
		recent := slices.Concat(s.Volume.Recent(blockset.MaxRecentBlocks), s.Standby.Reads.Extents())
		return transfer.Feed{Base: tap.Base, Recent: recent, Next: next}.Send(ctx, stream)
	})
}

func surplusBytes(s volume.Stats) int64 { return s.DiskBytes - s.StateBytes - s.SystemBytes }

func stepOf(committed driver.Entry) (step transfer.Step, err error) {
	step.Data = encodeEntry(committed)
	if committed.Data == nil {
		return step, nil
	}
	e, err := entry.Decode(committed.Data)
	if err != nil || e.Kind != entry.Part {
		return step, err
	}
	header, err := patch.Describe(e.Payload)
	if err != nil {
		return step, err
	}
	step.Reads, step.Replaces, err = patch.Footprint(e.Payload)
	if !header.Last { // The cut's later parts are also decoded from its parent.
		step.Replaces = nil
	}
	return step, err
}

func encodeEntry(e driver.Entry) []byte {
	var w wire.Writer
	w.Uint(uint64(e.Index))
	w.Uint(uint64(e.Term))
	w.Bytes(e.Mark)
	w.Bytes(e.Data)
	return w
}

func decodeEntry(data []byte) (driver.Entry, error) {
	r := wire.NewReader(data)
	e := driver.Entry{Index: id.Index(r.Uint()), Term: id.Term(r.Uint()), Mark: r.Bytes(), Data: r.Bytes()}
	if len(e.Data) == 0 {
		e.Data = nil
	}
	return e, r.Finish()
}
