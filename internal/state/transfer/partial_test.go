package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fed is a partial copy with its source.
type fed struct {
	*Partial
	source     *source
	disk       *crashdisk.Disk
	steps      *notify.Queue[Step]
	encoder    *patch.Encoder
	applier    *patch.Applier
	killSource func()
}

func newFed(t *testing.T, s *source, recent ...volume.Extent) *fed {
	f := &fed{
		source: s, disk: crashdisk.New(2), steps: notify.NewQueue[Step](MaxLagBytes),
		encoder: patch.NewEncoder(s.Volume, patch.Options{}),
	}
	check(f.encoder.BuildIndex(t.Context()))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx, cancel := context.WithCancel(t.Context())
	feed := Feed{Base: s.View(), Recent: recent, Next: f.steps.Take}
	dial := func(context.Context) (io.ReadWriteCloser, error) {
		near, far := net.Pipe()
		running.Go(func() {
			defer feed.Base.Close()
			_ = feed.Send(ctx, far) // The receiver's view is the one that counts.
		})
		return near, nil
	}
	f.Partial = must(OpenPartial(t.Context(), f.disk, "partial", volume.Options{MemoryBytes: mib}, dial))
	f.applier, f.killSource = patch.NewApplier(f.Volume.Volume), cancel
	running.Go(func() { _ = f.Run(t.Context(), s.dial, nil) }) // It ends only with an error.
	<-f.Warm()
	return f
}

// follow commits what the source has written, at both ends.
func (f *fed) follow(sendsAhead bool) {
	cut := must(f.source.head.Seal())
	if cut == nil {
		return
	}
	defer cut.Release()
	check(f.encoder.Encode(cut, func(part []byte, last bool) (err error) {
		step := Step{Data: part}
		step.Reads, step.Replaces, err = patch.Footprint(part)
		if !last {
			step.Replaces = nil
		}
		if !sendsAhead {
			step.Reads = nil
		}
		f.steps.Put(step, 1)
		return err
	}))
	check(f.source.Commit(cut.Version(), nil))
	for done := false; !done; {
		done = must(f.applier.Apply(must(f.Next(f.source.tb.Context()))))
	}
	check(f.Volume.Commit(cut.Version(), nil))
}

func (s *source) extent(first, count int64) volume.Extent {
	return volume.Extent{Inode: s.file, Range: volume.Range{First: first, Count: count}}
}

func readExtent(v *volume.View, e volume.Extent) []byte {
	data := make([]byte, e.Count*volume.BlockSize)
	check(v.ReadExtent(e, data))
	return data
}

// edit makes a random change, mostly of a kind that is encoded from older blocks.
func (s *source) edit(random *rand.Rand) {
	plain, steered := testkit.TwinBlocks()
	at := random.Int64N(s.blocks * volume.BlockSize)
	switch random.IntN(12) {
	case 0:
		must(s.head.WriteAt(s.file, s.random(mib+random.Int64N(mib/4)), at, 2))
	case 1:
		check(s.head.Fallocate(s.file, volume.FallocatePunchHole|volume.FallocateKeepSize, at, 10_000, 2))
	case 2, 3:
		must(s.head.WriteAt(s.file, [][]byte{plain, steered}[random.IntN(2)], 0, 2))
	case 4, 5, 6:
		must(s.head.WriteAt(s.file, readExtent(s.head, s.extent(random.Int64N(s.blocks), 3)), at, 2))
	default:
		must(s.head.WriteAt(s.file, s.random(20), at, 2))
	}
}

func TestAPartialCopyShowsExactlyEachVersion(t *testing.T) {
	for _, sendsAhead := range []bool{true, false} {
		s := newSource(t, crashdisk.New(1), 8*mib)
		_, steered := testkit.TwinBlocks()
		s.write(steered, 0)
		f, random := newFed(t, s), rand.New(s.noise)
		var views [][2]*volume.View
		for range 40 {
			s.edit(random)
			stalled := f.Volume.Stalled()
			f.follow(sendsAhead)
			if sendsAhead && notify.Closed(stalled) {
				t.Fatal("decoding had to wait for a block")
			}
			views = append(views, [2]*volume.View{s.View(), f.Volume.View()})
			pair := views[random.IntN(len(views))]
			for _, e := range []volume.Extent{s.extent(0, random.Int64N(2)), s.extent(random.Int64N(s.blocks), 70)} {
				if !bytes.Equal(readExtent(pair[0], e), readExtent(pair[1], e)) {
					t.Fatalf("%+v differs at version %d", e, pair[0].Version())
				}
			}
		}
		for _, pair := range [][2]*volume.View{views[len(views)-1], views[0]} {
			if must(pair[0].Digest(t.Context())) != must(pair[1].Digest(t.Context())) {
				t.Fatalf("version %d differs", pair[0].Version())
			}
		}
	}
}

func text(blocks int) []byte { return bytes.Repeat([]byte("a stall "), blocks*volume.BlockSize/8) }

func TestAPartialCopyFetchesWhatIsRecentOrCompressible(t *testing.T) {
	s := newSource(t, crashdisk.New(1), 4*mib)
	s.write(text(100), 300)
	for n := range int64(100) { // A page that holds media has a header and some padding too.
		must(s.head.WriteAt(s.file, make([]byte, 100), (500+n)*volume.BlockSize, 2))
	}
	s.commit()
	f := newFed(t, s, s.extent(7, 2))
	for _, e := range []volume.Extent{s.extent(7, 2), s.extent(300, 100)} {
		if _, lacked := f.Volume.Split(e); len(lacked) > 0 {
			t.Errorf("it lacks %v", lacked)
		}
	}
	if f.WireBytes() > mib/16 {
		t.Errorf("it took %d bytes", f.WireBytes())
	}
}

func TestAPartialCopyFetchesOnlyAPartOfAStateThatAllCompresses(t *testing.T) {
	s := newSource(t, crashdisk.New(1), 0)
	s.write(text(2048), 0)
	arrived, _ := newFed(t, s).Volume.Split(s.extent(0, 2048))
	if got := (request{extents: arrived}).bytes(); got != 2048*volume.BlockSize/hintedShare {
		t.Errorf("it fetched %d bytes", got)
	}
}

func TestAReadOfAnAbsentBlockFailsWhenTheSourceIsLost(t *testing.T) {
	s := newSource(t, crashdisk.New(1), 4*mib)
	f := newFed(t, s)
	f.killSource()
	_, err := f.Volume.View().Digest(t.Context())
	if !errors.Is(err, volume.ErrClosed) || !notify.Closed(f.Volume.Stalled()) {
		t.Errorf("the error is %v, and stalled is %v", err, notify.Closed(f.Volume.Stalled()))
	}
}

func TestAPartialCopyIsNoCopy(t *testing.T) {
	s := newSource(t, crashdisk.New(1), mib)
	f := newFed(t, s)
	_, checkpointErr := f.Volume.Checkpoint()
	_, headErr := f.Volume.Head()
	_, promotionErr := f.Volume.View().BecomeHead()
	manifestErr := f.Volume.View().Describe(nil)
	for i, err := range []error{checkpointErr, headErr, promotionErr, manifestErr} {
		if !errors.Is(err, volume.ErrPartial) {
			t.Errorf("error %d is %v", i, err)
		}
	}
	if err := f.Volume.Fill(s.extent(3, 1), text(1)); !errors.Is(err, volume.ErrDiverged) {
		t.Errorf("filling in a wrong block: %v", err)
	}
	if names := must(f.disk.List(".")); len(names) > 0 {
		t.Errorf("it has left %v", names)
	}
}

func TestAFullCopyTakesOnlyTheRightBlocksFromAPartialOne(t *testing.T) {
	plain, steered := testkit.TwinBlocks()
	s := newSource(t, crashdisk.New(1), 16*mib)
	s.write(steered, 0)
	f := newFed(t, s)
	readExtent(f.Volume.View(), s.extent(0, s.blocks/2))
	s.write(plain, 0)
	s.churn(10)
	v, p, err := s.copyTo(crashdisk.New(3), Options{Partial: func() *volume.Partial { return f.Volume }})
	if err != nil || p.DoneBytes != p.TotalBytes || p.WireBytes > 9*mib {
		t.Fatalf("%+v, %v", p, err)
	}
	if must(v.View().Digest(t.Context())) != must(s.head.Digest(t.Context())) {
		t.Error("the copy's digest differs")
	}
	check(f.Volume.Close())
	if _, _, err := s.copyTo(crashdisk.New(4), Options{Partial: func() *volume.Partial { return f.Volume }}); err != nil {
		t.Errorf("beside a partial copy that is closed: %v", err)
	}
}

func TestAPartialCopyThatEndsGivesBackItsShareOfThePace(t *testing.T) {
	released := make(chan struct{}, 2)
	pace, _ := Share(func(context.Context, int) (func(), error) { return func() { released <- struct{}{} }, nil })
	ctx, cancel := context.WithCancel(t.Context())
	arrived := must(pace(ctx, 1))
	cancel()
	<-released
	arrived()
	if len(released) > 0 {
		t.Error("it was given back twice")
	}
}

func noSteps(ctx context.Context) (Step, error) {
	<-ctx.Done()
	return Step{}, ctx.Err()
}

func FuzzFeed(f *testing.F) {
	s := compressibleSource(f)
	var asked bytes.Buffer
	check(writeMessage(&asked, new([]byte), askBlocks, request{extents: []volume.Extent{s.extent(0, 2)}}.encode()))
	check(writeMessage(&asked, new([]byte), tellHintsFetched, nil))
	f.Add(asked.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		feed := Feed{Base: s.View(), Next: noSteps}
		defer feed.Base.Close()
		_ = feed.Send(t.Context(), script{bytes.NewReader(input), io.Discard})
		if err := s.Err(); err != nil {
			t.Fatalf("a peer made the volume fail: %v", err)
		}
	})
}

func FuzzPartial(f *testing.F) {
	s := compressibleSource(f)
	var said bytes.Buffer
	feeder := &feeder{Feed: Feed{Base: s.View()}, stream: script{nil, &said}, writer: make(chan *sender, 1)}
	steps := []Step{{Data: []byte("step"), Reads: []volume.Extent{s.extent(0, 2)}}}
	feeder.Next = func(context.Context) (Step, error) {
		if len(steps) == 0 {
			return Step{}, io.EOF
		}
		defer func() { steps = slices.Delete(steps, 0, 1) }()
		return steps[0], nil
	}
	if err := feeder.sendSteps(f.Context()); !errors.Is(err, io.EOF) {
		f.Fatal(err)
	}
	check(feeder.sendHints(f.Context()))
	f.Add(said.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		dial := func(context.Context) (io.ReadWriteCloser, error) {
			return script{bytes.NewReader(input), io.Discard}, nil
		}
		p, err := OpenPartial(t.Context(), crashdisk.New(1), "partial", volume.Options{}, dial)
		if err == nil && (p.Run(t.Context(), dial, nil) == nil || !notify.Closed(p.Volume.Stalled())) {
			t.Fatal("it has outlived its feed")
		}
	})
}
